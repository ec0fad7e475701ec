package io.twinsite.raft.flow;

import java.util.concurrent.TimeUnit;

/** The time that one node takes to make this shard's urgent entries durable. It selects the prompt followers. */
public final class ReplicaLatency {
    /** A spare follower is measured this often, so that it becomes the prompt one if it is faster. */
    private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Covers the jitter of a fast node, for which a multiple of the average would be too short. */
    private static final long LATENESS_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** One stall counts for at most this, so that the average recovers from it within seconds. */
    private static final long MAX_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** The weight of a sample in the average is the inverse of this. */
    private static final int SMOOTHING_SAMPLE_COUNT = 8;

    private static final long NEVER = Long.MIN_VALUE;

    private long averageNanos;

    /** Follows the average in steps of an eighth, so that the shard's groups change their choice rarely and together. */
    private long rankNanos;

    private long sampleStartNanos = NEVER;
    private long lateNanos = NEVER;

    /** Ignores all but the first sample of a round. */
    public void recordSample(long startNanos, long endNanos) {
        if (startNanos <= sampleStartNanos) {
            return;
        }
        long sampleNanos = Math.min(endNanos - startNanos, MAX_SAMPLE_NANOS);
        averageNanos += (sampleNanos - averageNanos) / (sampleStartNanos == NEVER ? 1 : SMOOTHING_SAMPLE_COUNT);
        if (Math.abs(averageNanos - rankNanos) > rankNanos / 8) {
            rankNanos = averageNanos;
        }
        sampleStartNanos = startNanos;
        lateNanos = NEVER;
    }

    /** Ranks this node last until its next sample. */
    public void recordLateness(long nowNanos) {
        lateNanos = nowNanos;
    }

    public boolean needsSample(long nowNanos) {
        return sampleStartNanos <= nowNanos - SAMPLE_INTERVAL_NANOS;
    }

    public long getAverageNanos() {
        return averageNanos;
    }

    /** Returns the time after which an answer is late. */
    public long getLatenessNanos() {
        return 2 * averageNanos + LATENESS_MARGIN_NANOS;
    }

    /** Returns whether this node usually answers only when {@code other} would be late. */
    public boolean isMuchSlowerThan(ReplicaLatency other) {
        return averageNanos > other.getLatenessNanos();
    }

    /** Returns a negative number if this node is expected to answer before {@code other}. */
    public int compareRank(ReplicaLatency other) {
        return lateNanos != other.lateNanos
                ? Long.compare(lateNanos, other.lateNanos)
                : Long.compare(rankNanos, other.rankNanos);
    }
}
