package io.twinsite.simulation;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.partition.api.Response;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.raft.RaftSettings;
import io.twinsite.simulation.cluster.NodeDisks;
import io.twinsite.simulation.cluster.Scheduler;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import io.twinsite.simulation.cluster.SimulatedVolume;
import io.twinsite.testing.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** East recovers from west, whose disks are full. */
class FullSiteMergeTest {
    private static final int PARTITION_COUNT = 32;

    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(
            StoreSettings.DEFAULTS.withMemoryBudgets(128 << 10, 4096), RaftSettings.createDefault(PARTITION_COUNT));

    private final SimulatedCluster cluster = scenario.getCluster();
    private final Scheduler scheduler = cluster.getScheduler();

    // A copy of 600 documents exceeds the reserve.
    @ParameterizedTest
    @CsvSource({"95, 600", "48, 20"})
    void rebuildsEmptiedSite(int freeReservePercent, int documentCount) {
        fillWest(freeReservePercent, documentCount);

        cluster.getNodes(EAST).forEach(node -> node.replaceDisks(NodeDisks.createEmpty(cluster.getSettings())));
        cluster.getNodes(EAST).forEach(SimulatedNode::startProcess);

        assertRecovery(documentCount);
    }

    @Test
    void mergesWithSiteThatTakesWritesAfterForcedRecovery() {
        recoverEastBesideFullWest(95, 21);
    }

    @Test
    void mergesAfterForcedRecoveryBelowHalfOfReserve() {
        recoverEastBesideFullWest(48, 20);
    }

    /** The merge's request follows a write for which west has no room. */
    @Test
    @ExpectedFailure(messagePattern = "(?s).*RECOVERING.*")
    void mergesWithUnshippedWriteBelowHalfOfReserve() {
        recoverEastBesideFullWest(48, 21);
    }

    private void recoverEastBesideFullWest(int freeReservePercent, int documentCount) {
        fillWest(freeReservePercent, 20);
        for (int index = 20; index < documentCount; index++) {
            scenario.putDocument(EAST, index);
        }
        scheduler.runFor(Duration.ofSeconds(1));

        scenario.forceRecovery(EAST);

        assertRecovery(documentCount);
    }

    private void fillWest(int freeReservePercent, int documentCount) {
        for (int index = 0; index < documentCount; index++) {
            scenario.putDocument(EAST, index);
        }
        scenario.waitUntilQuiescent();
        long freeBytes = SimulatedVolume.RESERVE.reserveBytes() * freeReservePercent / 100;
        cluster.getNodes(WEST).forEach(node -> node.getVolume().limitFreeSpace(freeBytes));
        scheduler.runFor(Duration.ofSeconds(5));
    }

    private void assertRecovery(int documentCount) {
        scheduler.runFor(Duration.ofSeconds(5));
        scenario.waitUntilQuiescent();
        for (int index = 0; index < documentCount; index++) {
            assertThat(scenario.getDocument(EAST, index)).isInstanceOf(Response.Found.class);
        }
        assertThat(scheduler.getCoverage()).doesNotContainKey("disk.exhausted");
    }
}
