package io.twinsite.scheduler;

import java.util.concurrent.TimeUnit;

/**
 * The periods in which a paced shard runs one round each. They follow the wall clock, so the rounds of a site start
 * together, and one sync per node serves them all. Times are monotonic. One thread sets the clock, and any may read.
 */
final class RoundPeriods {
    /** About 4.2 ms. A multiple of the kernel's tick would bias every profiler and CPU account that samples on it. */
    static final long PERIOD_NANOS = 1L << 22;

    /** The entries of other nodes' rounds have arrived this long after the start of a period. */
    private static final long SYNC_PHASE_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    /** A smaller change of the offset is the time between the readings of the two clocks. */
    private static final long MIN_CLOCK_STEP_NANOS = TimeUnit.MICROSECONDS.toNanos(20);

    private volatile long wallOffsetNanos;

    void setWallOffset(long offsetNanos) {
        if (Math.abs(offsetNanos - wallOffsetNanos) >= MIN_CLOCK_STEP_NANOS) {
            wallOffsetNanos = offsetNanos;
        }
    }

    long getPeriodNumber(long nowNanos) {
        return Math.floorDiv(nowNanos + wallOffsetNanos, PERIOD_NANOS);
    }

    long getPhaseNanos(long nowNanos) {
        return Math.floorMod(nowNanos + wallOffsetNanos, PERIOD_NANOS);
    }

    long getNextStartNanos(long nowNanos) {
        return nowNanos - getPhaseNanos(nowNanos) + PERIOD_NANOS;
    }

    /** Returns whether the period's rounds have normally committed, and the next ones are not imminent. */
    boolean isBetweenRounds(long nowNanos) {
        long phaseNanos = getPhaseNanos(nowNanos);
        return phaseNanos >= PERIOD_NANOS * 3 / 8 && phaseNanos < PERIOD_NANOS * 7 / 8;
    }

    long getSyncDelayNanos(long nowNanos) {
        return Math.max(0, SYNC_PHASE_NANOS - getPhaseNanos(nowNanos));
    }
}
