package io.twinsite.shard.admission;

import java.util.concurrent.TimeUnit;

/**
 * Limits a queue by its expected delay, which is a position divided by the recent service rate. As in CoDel, a burst or a
 * pause may exceed the limit: it applies only to a queue that does not become empty. From its first refusal on, it sets
 * the {@link FairShare} that keeps the queue at a fraction of the limit.
 */
final class DelayLimit {
    static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Leaves room for other keys beside a hot one, at any service rate. */
    private static final int MIN_POSITION_LIMIT = 2 * FairQueue.MAX_ELEMENTS_PER_KEY_AND_ROUND;

    /** The share aims at a queue of this fraction of the limit, which keeps the shard busy between two batches. */
    private static final double TARGET_QUEUE_FRACTION = 0.4;

    /** The fraction of the queue's deviation that one period corrects. More oscillates, because it acts a period late. */
    private static final double QUEUE_GAIN = 0.5;

    /** Bounds the change of the share in one period, so that a pause does not close the ports. */
    private static final double MAX_SHARE_FACTOR = 2;

    /** After this many periods that end without a queue, the share grows by {@link #MAX_SHARE_FACTOR} in each. */
    private static final int IDLE_PERIOD_COUNT = 3;

    private final FairShare share = new FairShare();
    private long periodStartNanos;
    private long servedCount;
    private long arrivalCount;
    private boolean hasRefusedAllKeys;
    private long idlePeriodCount;
    private long positionLimit = MIN_POSITION_LIMIT;
    private long burstEndNanos;
    private long overloadEndNanos = Long.MIN_VALUE;

    FairShare getShare() {
        return share;
    }

    void recordService() {
        servedCount++;
    }

    /** Counts a request that starts without waiting. */
    void recordDirectArrival() {
        arrivalCount++;
    }

    /** Updates the service rate and the share once per target delay, and returns whether it did. */
    boolean tryEndPeriod(int roundLength, long nowNanos) {
        long periodNanos = nowNanos - periodStartNanos;
        if (periodNanos < TARGET_DELAY_NANOS) {
            return false;
        }
        long servedPerTargetDelay = servedCount * TARGET_DELAY_NANOS / periodNanos;
        positionLimit = Math.max(MIN_POSITION_LIMIT, (positionLimit + servedPerTargetDelay) / 2);
        updateShare(roundLength, periodNanos);
        periodStartNanos = nowNanos;
        servedCount = 0;
        arrivalCount = 0;
        hasRefusedAllKeys = false;
        return true;
    }

    /** Notes an arrival that found the queue empty. That starts a burst, unless an overload has only just ended. */
    void recordEmptyQueue(long nowNanos) {
        if (nowNanos >= overloadEndNanos) {
            burstEndNanos = nowNanos + BURST_NANOS;
        }
    }

    /** Returns whether the shard or a port has refused an arrival lately. */
    boolean isOverloaded(long nowNanos) {
        return nowNanos < overloadEndNanos || share.getIntervalNanos() != FairShare.UNLIMITED;
    }

    /**
     * Returns whether an arrival may wait at {@code position}.
     *
     * @param roundLength the position of a key that has no backlog. A hot key's excess does not lower the share, which
     *     would refuse other keys
     */
    boolean tryAdmit(long position, int roundLength, long nowNanos) {
        arrivalCount += position == roundLength ? 1 : 0;
        if (position < positionLimit || nowNanos < burstEndNanos) {
            return true;
        }
        hasRefusedAllKeys |= position == roundLength;
        overloadEndNanos = nowNanos + BURST_NANOS;
        return false;
    }

    private void updateShare(int roundLength, long periodNanos) {
        long intervalNanos = share.getIntervalNanos();
        double correction = QUEUE_GAIN * (TARGET_QUEUE_FRACTION * (double) positionLimit - roundLength);
        double acceptableCount =
                Math.max(1, Math.max((double) servedCount + correction, (double) servedCount / MAX_SHARE_FACTOR));
        idlePeriodCount = roundLength == 0 ? idlePeriodCount + 1 : 0;
        if (intervalNanos == FairShare.UNLIMITED) {
            if (hasRefusedAllKeys) {
                share.setIntervalNanos((double) periodNanos / Math.max(acceptableCount, MIN_POSITION_LIMIT));
            }
        } else if (correction > 0
                && MAX_SHARE_FACTOR * (double) (arrivalCount * intervalNanos) < (double) periodNanos) {
            // All connections together stay well below the rate of one.
            share.removeLimit();
        } else if (idlePeriodCount >= IDLE_PERIOD_COUNT) {
            share.setIntervalNanos((double) intervalNanos / MAX_SHARE_FACTOR);
        } else {
            share.setIntervalNanos(intervalNanos
                    * Math.clamp((double) arrivalCount / acceptableCount, 1 / MAX_SHARE_FACTOR, MAX_SHARE_FACTOR));
        }
    }
}
