package io.twinsite.simulation;

import io.twinsite.model.Site;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.raft.RaftSettings;
import io.twinsite.shard.health.HealthReason;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import io.twinsite.simulation.fault.Degradation;
import io.twinsite.simulation.fault.DegradationFaults;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** With its entry cache full, a leader applies an entry only after its own sync. */
class SlowDiskHandoverTest {
    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(StoreSettings.DEFAULTS, createSettingsWithoutCache());

    @Test
    void handsOverAlthoughSyncOutlastsTransferTimeout() {
        SimulatedCluster cluster = scenario.getCluster();
        SimulatedNode node = cluster.getNode(new NodeId(Site.EAST, 3));
        cluster.getScheduler().runFor(DegradationTrial.PREPARATION_TIME);
        NodeHealthTest.writeContinuously(scenario, 0);

        var trial = new DegradationTrial(cluster, cluster.getScheduler()::runFor, node, HealthReason.SLOW_DISK);

        trial.checkReaction(new DegradationFaults(cluster).injectFault(Degradation.SLOW_SYNC, node));
    }

    private static RaftSettings createSettingsWithoutCache() {
        var defaults = RaftSettings.createDefault(ScenarioCluster.PARTITION_COUNT);
        return new RaftSettings(
                defaults.groupIdLimit(),
                defaults.electionTimeoutMillis(),
                defaults.peerWindowBytes(),
                /* entryCacheBytes= */ 0,
                defaults.snapshotChunkBytes(),
                defaults.maxConcurrentSnapshots());
    }
}
