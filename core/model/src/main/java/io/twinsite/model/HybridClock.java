package io.twinsite.model;

/** The arithmetic of hybrid timestamps: epoch nanoseconds whose low 16 bits are a counter. */
public final class HybridClock {
    /** The most by which a backdated write's timestamp precedes its arrival: 10 minutes. */
    static final long MAX_BACKDATING_NANOS = 600_000_000_000L;

    private static final long COUNTER_MASK = 0xFFFF;
    private static final long BACKDATING_DIVISOR = 1024;
    private static final long NANOS_PER_MILLI = 1_000_000;

    /** A time in the year 2253. Later readings count as this one, so that no timestamp or CAS reaches the lock tokens. */
    private static final long MAX_WALL_NANOS = 0x7C00_0000_0000_0000L;

    private HybridClock() {}

    /** Returns a timestamp above {@code lastTimestamp}: the wall time if that is later. */
    public static long getNextTimestamp(long lastTimestamp, long wallNanos) {
        return Math.max(lastTimestamp + 1, Math.min(wallNanos, MAX_WALL_NANOS) & ~COUNTER_MASK);
    }

    /**
     * Returns a timestamp in ({@code floor}, {@code timestamp}] that is about {@code maxNanos} below {@code timestamp}, or
     * just above {@code floor} if that is later. It rises with {@code timestamp}, so a forgotten write's is not reissued.
     * Its counter is the highest, which marks it as backdated.
     */
    public static long backdateTimestamp(long timestamp, long floor, long maxNanos) {
        long lowestTimestamp = Math.max(
                floor + 1 + (timestamp - floor) / BACKDATING_DIVISOR,
                timestamp - Math.min(maxNanos, MAX_BACKDATING_NANOS));
        return Math.min(timestamp, lowestTimestamp | COUNTER_MASK);
    }

    /** Also true of the rare timestamp whose counter has counted up to its maximum. */
    static boolean mayBeBackdated(long timestamp) {
        return (timestamp & COUNTER_MASK) == COUNTER_MASK;
    }

    /** Returns whether {@code timestamp} is too far in the future for a clock to follow it (rule 8). */
    public static boolean isBeyondBound(long timestamp, long wallNanos, long boundNanos) {
        return timestamp - wallNanos > boundNanos;
    }

    public static long toEpochMillis(long timestamp) {
        return timestamp / NANOS_PER_MILLI;
    }
}
