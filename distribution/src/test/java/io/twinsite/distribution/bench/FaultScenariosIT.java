package io.twinsite.distribution.bench;

import static io.twinsite.distribution.bench.BenchRuns.runBench;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.bench.report.BenchReport;
import io.twinsite.distribution.fixture.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class FaultScenariosIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    @Test
    void promisesHoldUnderSeededFaults() {
        BenchReport report = runBench(CLUSTER, "--faults", "--seed=1", "--duration=15s");

        assertThat(report.load().total().acknowledgedCount()).isPositive();
    }

    @Test
    void nodeWithSlowSyncHandsOverItsLeaderships() {
        BenchReport report = runBench(
                CLUSTER,
                "--scenario=node-fault",
                "--fault=slow-sync",
                "--fault-at=2s",
                "--fault-duration=10s",
                "--duration=12s");

        assertThat(report.getFaultSummary().handoverMillis()).isNotNull();
        assertThat(report.getFaultSummary().settled().acknowledgedCount()).isPositive();
    }

    @Test
    void serviceRecoversFromOverload() {
        BenchReport report = runBench(CLUSTER, "--scenario=overload", "--warmup=1s", "--scale=0.02");

        assertThat(report.load().total().acknowledgedCount()).isPositive();
    }
}
