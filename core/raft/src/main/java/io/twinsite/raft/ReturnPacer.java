package io.twinsite.raft;

/**
 * Paces the return of leaderships to their preferred leader while a shard is under load. A restarted node leads more
 * slowly until its code is compiled, and would stall its clients if it took its whole share at once
 * (journal/returning-node.md).
 */
final class ReturnPacer {
    /** A loaded shard starts one return per interval, and measures its load over the same time. */
    static final int INTERVAL_MILLIS = 100;

    static final int MIN_LOADED_ENTRIES_PER_INTERVAL = 200;
    static final int DECLINE_MILLIS = 500;

    private long intervalEndMillis;
    private int entryCount;
    private int tickCount;
    private boolean isLoaded;
    private boolean isSaturated;
    private long nextStartMillis;
    private long declineEndMillis;

    void startTick(long nowMillis) {
        tickCount++;
        if (nowMillis >= intervalEndMillis) {
            intervalEndMillis = nowMillis + INTERVAL_MILLIS;
            isLoaded = entryCount >= MIN_LOADED_ENTRIES_PER_INTERVAL;
            isSaturated = isLoaded && tickCount <= INTERVAL_MILLIS / ReadBackRate.LATE_TICK_MILLIS;
            entryCount = 0;
            tickCount = 0;
        }
    }

    void recordAppendedEntry() {
        entryCount++;
    }

    boolean canStartReturn(long nowMillis) {
        return nowMillis >= nextStartMillis;
    }

    void recordStartedReturn(long nowMillis) {
        if (isLoaded) {
            nextStartMillis = nowMillis + INTERVAL_MILLIS;
        }
    }

    void recordReceivedReturn(long nowMillis) {
        if (isSaturated) {
            declineEndMillis = nowMillis + DECLINE_MILLIS;
        }
    }

    /** Returns whether this shard recently received a leadership while its thread was saturated. */
    boolean isDeclining(long nowMillis) {
        return nowMillis < declineEndMillis;
    }
}
