package io.twinsite.raft;

/**
 * Sets how many bytes a shard may read back from its log per tick, beyond those that its leaders append. A late tick
 * means that the shard's thread is saturated, so the rate then falls, and a catch-up leaves time for current requests.
 */
final class ReadBackRate {
    static final int MAX_BYTES_PER_TICK = 2 << 20;
    static final int MIN_BYTES_PER_TICK = 192 << 10;
    private static final int INCREMENT_BYTES = 32 << 10;
    static final int LATE_TICK_MILLIS = 25;

    private int bytesPerTick = MAX_BYTES_PER_TICK;

    /** Returns the bytes for a tick that follows the previous one by {@code elapsedMillis}. */
    int adjustBytesPerTick(long elapsedMillis) {
        int adjustedBytes = elapsedMillis >= LATE_TICK_MILLIS ? bytesPerTick / 2 : bytesPerTick + INCREMENT_BYTES;
        bytesPerTick = Math.clamp(adjustedBytes, MIN_BYTES_PER_TICK, MAX_BYTES_PER_TICK);
        return bytesPerTick;
    }
}
