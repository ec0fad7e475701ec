package io.twinsite.server;

import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.protocol.config.Member;
import io.twinsite.protocol.config.NodeConfig;
import io.twinsite.protocol.config.Tuning;
import io.twinsite.raft.Membership;
import io.twinsite.raft.RaftSettings;
import io.twinsite.replicator.api.ReplicatorSettings;
import io.twinsite.server.peer.ClusterMembers;
import io.twinsite.shard.ShardSettings;
import io.twinsite.shard.placement.InitialPlacement;
import io.twinsite.shard.space.RetentionPolicy;
import java.util.List;
import java.util.TreeMap;

/** Translates the configuration file into the settings of the I/O-free cores. */
final class ShardSettingsFactory {
    private static final int WAL_GROWTH_FACTOR_DURING_CATCH_UP = 2;

    /** The index of the retained entries then takes between a sixteenth and an eighth of the heap. */
    private static final int HEAP_BYTES_PER_LOG_ENTRY = 128;

    private ShardSettingsFactory() {}

    static ShardSettings createSettings(NodeConfig config, long diskBytes, long shardMemoryBytes) {
        Tuning tuning = config.tuning();
        return new ShardSettings(
                ClusterMembers.toNodeId(config.name()),
                config.partitionCount(),
                config.shardCount(),
                new RetentionPolicy(
                        tuning.walSize().bytes() * WAL_GROWTH_FACTOR_DURING_CATCH_UP,
                        Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_LOG_ENTRY / config.shardCount()),
                RaftSettings.createDefault(config.partitionCount())
                        .withElectionTimeoutMillis(
                                Math.toIntExact(tuning.electionTimeout().toMillis())),
                StoreSettings.DEFAULTS
                        .withShardMemory(shardMemoryBytes)
                        .withRetentions(tuning.tombstoneRetention(), tuning.conflictRetention())
                        .withBacklogBudget(tuning.computeBacklogBudgetBytes(diskBytes))
                        .withClockSkewBound(tuning.clockSkewBound()),
                ReplicatorSettings.DEFAULTS);
    }

    static List<Membership> computeInitialMemberships(NodeConfig config) {
        var racksByNode = new TreeMap<Integer, String>();
        for (Member member : config.getMembers(config.name().site())) {
            if (member.initial()) {
                racksByNode.put(member.name().number(), member.rack());
            }
        }
        return InitialPlacement.computeMemberships(
                racksByNode, config.partitionCount(), config.getInitialReplicaLayout());
    }
}
