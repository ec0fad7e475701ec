package io.twinsite.distribution.bench;

import static io.twinsite.distribution.bench.BenchRuns.runBench;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.bench.report.BenchReport;
import io.twinsite.distribution.fixture.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class LockScenariosIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    @Test
    void appliesDeferredWritesDespiteRelockingAndFailover() {
        BenchReport report = runBench(CLUSTER, "--scenario=locks", "--duration=6s");

        assertThat(report.check().predictedLoserCount()).isPositive();
    }

    @Test
    void longQueueOfOneKeyDrains() {
        BenchReport report = runBench(CLUSTER, "--scenario=lock-queue", "--lock-duration=30s");

        assertThat(report.figures()).containsEntry("acknowledged_writes_to_locked_key", 1_000L);
    }
}
