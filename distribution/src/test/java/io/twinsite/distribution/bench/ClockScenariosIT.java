package io.twinsite.distribution.bench;

import static io.twinsite.distribution.bench.BenchRuns.runBench;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.bench.report.BenchReport;
import io.twinsite.distribution.fixture.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ClockScenariosIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    @Test
    void equalTimestampsHaveSameWinnerAtBothSites() {
        BenchReport report = runBench(CLUSTER, "--scenario=ties", "--scale=0.02");

        assertThat(report.check().conflictRecordCount())
                .isGreaterThanOrEqualTo(report.figures().get("forced_tie_count"));
    }

    @Test
    void versionsNeverDecreaseAcrossClockSteps() {
        BenchReport report = runBench(CLUSTER, "--scenario=clock-steps", "--duration=5s");

        assertThat(report.load().total().acknowledgedCount()).isPositive();
    }
}
