package io.twinsite.server.buffer;

import io.twinsite.scheduler.MemoryBudget;
import java.util.function.LongSupplier;

/**
 * The root of a node's memory budgets, which divides the heap (journal/resource-model.md). Every path must hold a few
 * documents of the maximum size, so the minimums of a small heap's budgets add up to more than that heap.
 */
public final class NodeMemory {
    /** The largest index of retained log entries takes this fraction of the heap. */
    private static final int LOG_INDEX_DIVISOR = 8;

    /** Covers the minimums of the ports' pools. */
    private static final long BASE_PORT_BYTES = 1L << 30;

    private static final int PORT_DIVISOR = 4;

    /** A running flush, and the next three that cause backpressure. */
    private static final int FLUSHES_PER_SHARD = 4;

    private static final long MIN_SHARD_BYTES = 640L << 20;

    /** Longer queues would add only latency. */
    private static final long MAX_SHARD_BYTES = 2L << 30;

    private final MemoryBudget root;
    private final MemoryBudget ports;
    private final long shardBytes;

    /** {@code flushBytes} starts a flush of one shard, and {@code unflushedBytes} is the engine's use over all shards. */
    public NodeMemory(long heapBytes, int shardCount, long flushBytes, LongSupplier unflushedBytes) {
        long portBytes = BASE_PORT_BYTES + heapBytes / PORT_DIVISOR;
        long engineBytes = FLUSHES_PER_SHARD * flushBytes * shardCount;
        long otherBytes = portBytes + engineBytes + heapBytes / LOG_INDEX_DIVISOR;
        shardBytes = Math.clamp((heapBytes - otherBytes) / shardCount, MIN_SHARD_BYTES, MAX_SHARD_BYTES);
        root = MemoryBudget.createRoot("", Math.max(heapBytes, otherBytes + shardCount * shardBytes));
        ports = root.createChildWithLimit("ports", portBytes);
        root.addSharedChild("unflushed", engineBytes, unflushedBytes);
        root.createChildWithLimit("log_index", heapBytes / LOG_INDEX_DIVISOR);
        // Each shard divides its part on its own thread.
        root.createChildWithLimit("shard", shardCount * shardBytes);
    }

    public MemoryBudget getRoot() {
        return root;
    }

    /** Returns the parent of the pools that serve requests outside the shards' threads. */
    public MemoryBudget getPorts() {
        return ports;
    }

    public long getShardBytes() {
        return shardBytes;
    }
}
