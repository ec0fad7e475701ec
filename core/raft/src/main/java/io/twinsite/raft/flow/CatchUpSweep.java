package io.twinsite.raft.flow;

/**
 * Keeps the groups that catch up on one peer close together in the log store, where their entries are interleaved. The
 * store is then read once and in order, and caches only a short range of it (journal/returning-node.md).
 */
public final class CatchUpSweep {
    private static final long NO_OFFSET = Long.MAX_VALUE;

    private final long maxLeadBytes;

    /** The lowest offset that a group requested in the previous tick. Every group that is behind asks in every tick. */
    private long lowestOffset = NO_OFFSET;

    private long nextLowestOffset = NO_OFFSET;
    private long lastAdvanceMillis;

    public CatchUpSweep(long maxLeadBytes) {
        this.maxLeadBytes = maxLeadBytes;
    }

    /** Notes that a group needs the entry at {@code storeOffset}, and returns whether it may read that entry now. */
    public boolean requestOffset(long storeOffset) {
        nextLowestOffset = Math.min(nextLowestOffset, storeOffset);
        return storeOffset - Math.min(lowestOffset, nextLowestOffset) <= maxLeadBytes;
    }

    /** Returns when the slowest group last advanced. The groups that wait for it have made progress at that time. */
    public long getLastAdvanceMillis() {
        return lastAdvanceMillis;
    }

    public void startTick(long nowMillis) {
        if (nextLowestOffset > lowestOffset) {
            lastAdvanceMillis = nowMillis;
        }
        lowestOffset = nextLowestOffset;
        nextLowestOffset = NO_OFFSET;
    }
}
