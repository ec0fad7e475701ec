package io.twinsite.shard.admission;

import java.util.concurrent.TimeUnit;

/**
 * Limits a queue by its expected delay, which is a position divided by the recent service rate. As in CoDel, a burst or a
 * pause may exceed the limit: it applies only to a queue that does not become empty.
 */
final class DelayLimit {
    static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Leaves room for other keys beside a hot one, at any service rate. */
    private static final int MIN_POSITION_LIMIT = 2 * FairQueue.MAX_ELEMENTS_PER_KEY_AND_ROUND;

    private long periodStartNanos;
    private long servedCount;
    private long positionLimit = MIN_POSITION_LIMIT;
    private long burstEndNanos;
    private long overloadEndNanos = Long.MIN_VALUE;

    void recordService() {
        servedCount++;
    }

    /** Updates the service rate once per target delay, and returns whether it did. */
    boolean tryEndPeriod(long nowNanos) {
        long periodNanos = nowNanos - periodStartNanos;
        if (periodNanos < TARGET_DELAY_NANOS) {
            return false;
        }
        long servedPerTargetDelay = servedCount * TARGET_DELAY_NANOS / periodNanos;
        positionLimit = Math.max(MIN_POSITION_LIMIT, (positionLimit + servedPerTargetDelay) / 2);
        periodStartNanos = nowNanos;
        servedCount = 0;
        return true;
    }

    /** Notes an arrival that found the queue empty. That starts a burst, unless an overload has only just ended. */
    void recordEmptyQueue(long nowNanos) {
        if (nowNanos >= overloadEndNanos) {
            burstEndNanos = nowNanos + BURST_NANOS;
        }
    }

    /** Returns whether an arrival was refused lately. */
    boolean isOverloaded(long nowNanos) {
        return nowNanos < overloadEndNanos;
    }

    /** Returns whether an arrival may wait at {@code position}. */
    boolean tryAdmit(long position, long nowNanos) {
        if (position < positionLimit || nowNanos < burstEndNanos) {
            return true;
        }
        overloadEndNanos = nowNanos + BURST_NANOS;
        return false;
    }
}
