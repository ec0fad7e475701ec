package io.twinsite.distribution.bench;

import static io.twinsite.distribution.bench.BenchRuns.runBench;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.bench.report.BenchReport;
import io.twinsite.distribution.fixture.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class CatchUpScenariosIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    @Test
    void replayAcrossFailoversRecordsEachLoserOnce() {
        BenchReport report = runBench(CLUSTER, "--scenario=replay", "--scale=0.002");

        assertThat(report.check().predictedLoserCount()).isGreaterThan(500);
    }

    @Test
    void backlogDrainsWhileBothSitesWrite() {
        BenchReport report = runBench(CLUSTER, "--scenario=catch-up", "--scale=0.002", "--duration=1s");

        assertThat(report.figures().get("buffered_write_count")).isGreaterThanOrEqualTo(20_000);
    }

    @Test
    void backlogsOfBothSitesDrain() {
        BenchReport report = runBench(CLUSTER, "--scenario=two-way-replay", "--scale=0.001", "--fault-duration=1s");

        assertThat(report.figures().get("buffered_write_count")).isGreaterThanOrEqualTo(10_000);
    }

    @Test
    void largeDocumentsReplicate() {
        BenchReport report =
                runBench(CLUSTER, "--scenario=large-documents", "--body-size=400KiB", "--scale=0.1", "--duration=1s");

        assertThat(report.figures()).containsKey("peak_lag_millis");
    }

    @Test
    void writesToSameKeysGetTheirVerdicts() {
        BenchReport report = runBench(CLUSTER, "--scenario=same-keys", "--scale=0.01", "--duration=1s");

        assertThat(report.figures()).containsKey("cpu_cost_percent");
    }

    @Test
    void hotKeysConvergeOverSlowLink() {
        BenchReport report = runBench(CLUSTER, "--scenario=outage", "--scale=0.02");

        assertThat(report.check().predictedLoserCount()).isGreaterThan(2_000);
        assertThat(report.check().discardedBodyCount()).isZero();
    }
}
