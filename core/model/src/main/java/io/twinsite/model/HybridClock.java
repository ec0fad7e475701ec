package io.twinsite.model;

/** The arithmetic of hybrid timestamps: epoch nanoseconds whose low 16 bits are a counter. */
public final class HybridClock {
    private static final long COUNTER_MASK = 0xFFFF;
    private static final long NANOS_PER_MILLI = 1_000_000;

    /** A time in the year 2253. Later readings count as this one, so that no timestamp or CAS reaches the lock tokens. */
    private static final long MAX_WALL_NANOS = 0x7C00_0000_0000_0000L;

    private HybridClock() {}

    /** Returns a timestamp above {@code lastTimestamp}: the wall time if that is later. */
    public static long getNextTimestamp(long lastTimestamp, long wallNanos) {
        return Math.max(lastTimestamp + 1, Math.min(wallNanos, MAX_WALL_NANOS) & ~COUNTER_MASK);
    }

    /** Returns whether {@code timestamp} is too far in the future for a clock to follow it (rule 8). */
    public static boolean isBeyondBound(long timestamp, long wallNanos, long boundNanos) {
        return timestamp - wallNanos > boundNanos;
    }

    public static long toEpochMillis(long timestamp) {
        return timestamp / NANOS_PER_MILLI;
    }
}
