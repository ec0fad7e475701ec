package io.twinsite.shard.space;

import io.twinsite.model.NodeClock;
import io.twinsite.raft.MultiRaft;
import java.util.concurrent.TimeUnit;

/**
 * Limits the rate of a shard's inbound streams to a share of the replicas' free space per second. Their measurements lag
 * behind flushes and reports, so a fast link would otherwise take a whole reserve before any level showed that.
 */
public final class InboundRate {
    private static final double DECAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A node stores the streams of about three nodes' leaders, once in its log and once in its engine. */
    private static final int DISK_BYTES_PER_COST_BYTE = 6;

    /** Keeps the wait short beside a disk that has no headroom by an outdated report. */
    private static final long MIN_RECENT_BYTES = 4 << 10;

    private final SiteSpace site;
    private final MultiRaft raft;
    private final NodeClock clock;
    private final int shardCount;

    /** The cost of the last second's messages, as an exponentially decaying sum. */
    private double recentBytes;

    private long decayNanos;

    public InboundRate(SiteSpace site, MultiRaft raft, NodeClock clock, int shardCount) {
        this.site = site;
        this.raft = raft;
        this.clock = clock;
        this.shardCount = shardCount;
        this.decayNanos = clock.getMonotonicNanos();
    }

    public void tick() {
        long nowNanos = clock.getMonotonicNanos();
        recentBytes *= Math.exp((double) (decayNanos - nowNanos) / DECAY_NANOS);
        decayNanos = nowNanos;
    }

    public InboundThrottle createThrottle(int partition) {
        return new InboundThrottle() {
            @Override
            public boolean mustWait() {
                return !hasHeadroom(partition);
            }

            @Override
            public void recordCost(long costBytes) {
                recentBytes += (double) Math.max(0, costBytes);
            }
        };
    }

    private boolean hasHeadroom(int partition) {
        long requiredBytes = (long) (recentBytes * DISK_BYTES_PER_COST_BYTE * shardCount);
        return recentBytes < MIN_RECENT_BYTES
                || site.getMinHeadroomBytes() >= requiredBytes
                || raft.hasReachableQuorum(partition, node -> site.getHeadroomBytes(node) >= requiredBytes);
    }
}
