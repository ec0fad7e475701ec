package io.twinsite.shard.space;

import io.twinsite.storage.ShardStorage;

/**
 * Limits what the followers of a {@link SpaceLevel#CRITICAL} node take in a catch-up between two measurements of the disk.
 * Garbage collection then has time to free the data that the catch-up replaces.
 */
public final class CatchUpRate {
    /** With a measurement every {@link DiskMonitor#POLL_INTERVAL}, this admits a quarter of the headroom per second. */
    private static final int HEADROOM_DIVISOR = 40;

    private final ShardStorage storage;
    private final int shardCount;
    private long maxTotalChangeBytes = Long.MAX_VALUE;

    public CatchUpRate(ShardStorage storage, int shardCount) {
        this.storage = storage;
        this.shardCount = shardCount;
    }

    public void recordHeadroom(long headroomBytes) {
        maxTotalChangeBytes = storage.getTotalChangeBytes() + headroomBytes / HEADROOM_DIVISOR / shardCount;
    }

    boolean hasBudget() {
        return storage.getTotalChangeBytes() < maxTotalChangeBytes;
    }
}
