package io.twinsite.server.node;

import io.twinsite.protocol.config.NodeConfig;

/** Selects the shard count of a node whose configuration sets none (journal/shard-count.md). */
final class ShardCounts {

    private static final int MAX_AUTOMATIC_COUNT = 8;
    private static final int CPUS_PER_SHARD = 2;
    private static final long HEAP_BYTES_PER_SHARD = 512 << 20;

    private ShardCounts() {}

    static NodeConfig resolveShardCount(NodeConfig config) {
        if (config.shardCount() != NodeConfig.AUTOMATIC_SHARD_COUNT) {
            return config;
        }
        Runtime runtime = Runtime.getRuntime();
        return config.withShardCount(
                computeShardCount(runtime.availableProcessors(), runtime.maxMemory(), config.partitionCount()));
    }

    /** Returns a power of two, so that a shard overlaps few shards of a different machine. */
    static int computeShardCount(int cpuCount, long heapBytes, int partitionCount) {
        long limit = Math.min(cpuCount / CPUS_PER_SHARD, heapBytes / HEAP_BYTES_PER_SHARD);
        return Integer.highestOneBit(Math.clamp(limit, 1, Math.min(MAX_AUTOMATIC_COUNT, partitionCount)));
    }
}
