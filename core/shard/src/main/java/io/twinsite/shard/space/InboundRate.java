package io.twinsite.shard.space;

import io.twinsite.model.NodeClock;
import io.twinsite.model.ShardId;
import io.twinsite.raft.MultiRaft;
import java.util.concurrent.TimeUnit;

/**
 * Limits the rate of a shard's inbound streams to a share of the replicas' free space per second. Their measurements lag
 * behind flushes and reports, so a fast link would otherwise take a whole reserve before any level showed that.
 *
 * <p>A message that exceeds the share by itself must pass too. The shards of a site take such messages in different time
 * slots, so that each is measured before the next.
 */
public final class InboundRate {
    private static final double DECAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A node stores the streams of about this many nodes' leaders. */
    private static final int LEADER_NODE_COUNT = 3;

    /** A message is stored once in the log and once in the engine. */
    private static final int DISK_BYTES_PER_COST_BYTE = 2 * LEADER_NODE_COUNT;

    /**
     * The leaders can take their shares within one measurement. The other half of the headroom covers the message with
     * which each passes its share, the log's spare segments, the index and the retained changes.
     */
    private static final int HEADROOM_DIVISOR = 2;

    /** A shard takes messages in the first third of its slot. The rest covers their commit, measurement and report. */
    private static final long SLOT_NANOS = TimeUnit.MILLISECONDS.toNanos(450);

    /** Keeps the wait short beside a disk that has no headroom by an outdated report. */
    private static final long MIN_RECENT_BYTES = 4 << 10;

    private final SiteSpace site;
    private final MultiRaft raft;
    private final NodeClock clock;
    private final int shardCount;
    private final int slotIndex;

    /** The cost of the last second's messages, as an exponentially decaying sum. */
    private double recentBytes;

    private long decayNanos;

    public InboundRate(SiteSpace site, MultiRaft raft, NodeClock clock, int nodeNumber, ShardId shard) {
        this.site = site;
        this.raft = raft;
        this.clock = clock;
        this.shardCount = shard.count();
        this.slotIndex = nodeNumber % LEADER_NODE_COUNT * shard.count() + shard.index();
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
                return recentBytes >= MIN_RECENT_BYTES && !hasHeadroom(partition, recentBytes);
            }

            @Override
            public boolean mustDelayMessage(long sizeBytes) {
                return !hasHeadroom(partition, recentBytes + (double) sizeBytes) && !isOwnSlot();
            }

            @Override
            public void recordCost(long costBytes) {
                recentBytes += (double) Math.max(0, costBytes);
            }
        };
    }

    private boolean isOwnSlot() {
        long cycleNanos = SLOT_NANOS * LEADER_NODE_COUNT * shardCount;
        return Math.floorMod(clock.getWallNanos() - slotIndex * SLOT_NANOS, cycleNanos) < SLOT_NANOS / 3;
    }

    /** Returns whether a quorum of {@code partition} has room if each shard of its nodes takes {@code costBytes}. */
    public boolean hasHeadroom(int partition, double costBytes) {
        long requiredBytes = (long) (costBytes * DISK_BYTES_PER_COST_BYTE * HEADROOM_DIVISOR * shardCount);
        return site.getMinHeadroomBytes() >= requiredBytes
                || raft.hasReachableQuorum(partition, node -> site.getHeadroomBytes(node) >= requiredBytes);
    }
}
