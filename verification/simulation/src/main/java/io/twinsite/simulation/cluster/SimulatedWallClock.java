package io.twinsite.simulation.cluster;

/** One machine's wall clock, and the history of its errors. */
public final class SimulatedWallClock {
    private static final long START_WALL_NANOS = 1_800_000_000_000_000_000L;

    private final Scheduler scheduler;
    private long offsetNanos;
    private long maxOffsetNanos;
    private long lastStepNanos;

    SimulatedWallClock(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Returns the reading of a correct wall clock at the scheduler's time {@code schedulerNanos}. */
    public static long toTrueWallNanos(long schedulerNanos) {
        return START_WALL_NANOS + schedulerNanos;
    }

    public long getMaxOffsetNanos() {
        return maxOffsetNanos;
    }

    /** Returns the scheduler's latest time at which this clock was wrong, or 0. */
    public long getLastErrorNanos() {
        return offsetNanos == 0 ? lastStepNanos : scheduler.getNowNanos();
    }

    long getNanos() {
        return toTrueWallNanos(scheduler.getNowNanos()) + offsetNanos;
    }

    void addOffset(long stepNanos) {
        offsetNanos += stepNanos;
        maxOffsetNanos = Math.max(maxOffsetNanos, offsetNanos);
        lastStepNanos = scheduler.getNowNanos();
    }
}
