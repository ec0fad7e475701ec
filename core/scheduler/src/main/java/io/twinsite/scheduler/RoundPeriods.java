package io.twinsite.scheduler;

import java.util.concurrent.TimeUnit;

/**
 * The periods in which a paced shard runs one round each. They follow the wall clock, so the rounds of a site start
 * together, and one sync per node serves them all. Times are monotonic. One thread writes, and any may read.
 */
final class RoundPeriods {
    /** About 4.2 ms. A multiple of the kernel's tick would bias every profiler and CPU account that samples on it. */
    static final long PERIOD_NANOS = 1L << 22;

    // A period's sync waits for other nodes' rounds, for a time within these limits.
    private static final long MIN_SYNC_PHASE_NANOS = TimeUnit.MICROSECONDS.toNanos(400);
    private static final long MAX_SYNC_PHASE_NANOS = TimeUnit.MICROSECONDS.toNanos(1_600);

    // In this ratio, the phase settles where one in eight of those rounds arrives after it.
    private static final long PHASE_DECREMENT_NANOS = TimeUnit.MICROSECONDS.toNanos(2);
    private static final long PHASE_INCREMENT_NANOS = 7 * PHASE_DECREMENT_NANOS;

    /** A smaller change of the offset is the time between the readings of the two clocks. */
    private static final long MIN_CLOCK_STEP_NANOS = TimeUnit.MICROSECONDS.toNanos(20);

    /** The weight of a round in the average latency is the inverse of this. */
    private static final int SMOOTHING_ROUND_COUNT = 64;

    private volatile long wallOffsetNanos;
    private volatile long followerLatencyNanos;
    private volatile long syncPhaseNanos = MIN_SYNC_PHASE_NANOS;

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

    /** Adapts the sync's phase to the network's delay and the clocks' offsets. It ignores rounds that it cannot wait for. */
    void recordArrival(long nowNanos) {
        long phaseNanos = getPhaseNanos(nowNanos);
        if (phaseNanos <= MAX_SYNC_PHASE_NANOS) {
            long stepNanos = phaseNanos > syncPhaseNanos ? PHASE_INCREMENT_NANOS : -PHASE_DECREMENT_NANOS;
            syncPhaseNanos = Math.clamp(syncPhaseNanos + stepNanos, MIN_SYNC_PHASE_NANOS, MAX_SYNC_PHASE_NANOS);
        }
    }

    void recordFollowerLatency(long latencyNanos) {
        long averageNanos = followerLatencyNanos;
        followerLatencyNanos = averageNanos + (latencyNanos - averageNanos) / SMOOTHING_ROUND_COUNT;
    }

    /**
     * Where a commit takes longer than a period, rounds arrive at any phase. Syncs are then spaced by half the excess, up
     * to one period, which adds at most a sixth to the average commit.
     */
    long getSyncDelayNanos(long nowNanos, long elapsedNanos) {
        long intervalNanos = Math.clamp((followerLatencyNanos - PERIOD_NANOS) / 2, 0, PERIOD_NANOS);
        return Math.max(0, Math.max(syncPhaseNanos - getPhaseNanos(nowNanos), intervalNanos - elapsedNanos));
    }
}
