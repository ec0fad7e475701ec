package io.twinsite.server.node;

import io.twinsite.model.ClusterVersion;
import io.twinsite.protocol.config.NodeConfig;

/** Selects the shard count of a node whose configuration sets none (journal/shard-count.md). */
final class ShardCounts {
    /** The default of releases 0.1.0 and 0.1.1, which refuse a peer that has another count. */
    private static final int VERSION_1_COUNT = 2;

    private static final int MAX_AUTOMATIC_COUNT = 8;
    private static final int CPUS_PER_SHARD = 2;
    private static final long HEAP_BYTES_PER_SHARD = 512 << 20;

    private ShardCounts() {}

    static NodeConfig resolveShardCount(NodeConfig config, ClusterVersion storedVersion) {
        if (config.shardCount() != NodeConfig.AUTOMATIC_SHARD_COUNT) {
            return config;
        }
        // Earlier releases do not start with a configuration that names a layout.
        boolean areAllNodesUpgraded =
                storedVersion.isActive(ClusterVersion.V2) || config.initialReplicaLayout() != null;
        Runtime runtime = Runtime.getRuntime();
        return config.withShardCount(
                areAllNodesUpgraded
                        ? computeShardCount(runtime.availableProcessors(), runtime.maxMemory(), config.partitionCount())
                        : VERSION_1_COUNT);
    }

    /** Returns a power of two, so that a shard overlaps few shards of a different machine. */
    static int computeShardCount(int cpuCount, long heapBytes, int partitionCount) {
        long limit = Math.min(cpuCount / CPUS_PER_SHARD, heapBytes / HEAP_BYTES_PER_SHARD);
        return Integer.highestOneBit(Math.clamp(limit, 1, Math.min(MAX_AUTOMATIC_COUNT, partitionCount)));
    }
}
