package io.twinsite.partition.state;

import io.twinsite.model.NodeClock;
import io.twinsite.partition.shard.RemoteClocks;
import io.twinsite.partition.shard.ShardContext;

/**
 * One replica's lower bound on its partition's elapsed-time clock, which each leader continues from its predecessor.
 *
 * <p>Monotonic readings mean nothing on another machine and wall clocks step, so locks expire and mutations age on this
 * clock. Invariant: it is never ahead of the clock of the leader that logged the last reading, so it never shortens a lock.
 */
public final class ReplicaClock {
    private final ShardContext context;
    private final PartitionHeader header;
    private long readingNanos;
    private long readingIndex;
    private long leaderOffsetNanos;
    private long offsetNanos;
    private boolean isReadingRecovered;

    ReplicaClock(ShardContext context, PartitionHeader header) {
        this.context = context;
        this.header = header;
    }

    public long getNanos() {
        return context.getMonotonicNanos() + offsetNanos;
    }

    /** Returns this clock minus the node's monotonic clock. */
    public long getOffsetNanos() {
        return offsetNanos;
    }

    /** Counts the time since this process started, if the last reading was in the log up to {@code recoveredIndex}. */
    public void addProcessUptime(long recoveredIndex) {
        isReadingRecovered = readingIndex <= recoveredIndex;
        if (isReadingRecovered) {
            offsetNanos = Math.max(offsetNanos, readingNanos - context.getProcessStartNanos());
        }
    }

    /** Returns whether the last reading predates this process, as of the last {@link #addProcessUptime}. */
    public boolean isReadingRecovered() {
        return isReadingRecovered;
    }

    /** Follows the header after the entry at {@code index} was applied. */
    void applyReading(long index) {
        long intervalNanos = header.getValue(HeaderField.ELAPSED_CLOCK) - readingNanos;
        if (intervalNanos == 0) {
            return;
        }
        boolean isSameLeaderClock =
                readingNanos > 0 && header.getValue(HeaderField.ELAPSED_CLOCK_OFFSET) == leaderOffsetNanos;
        long earlierBoundNanos = offsetNanos - intervalNanos / RemoteClocks.MAX_DRIFT_DIVISOR;
        resetReading(index);
        // A reading that waited for an election is a worse bound than the one before it.
        if (isSameLeaderClock) {
            offsetNanos = Math.max(offsetNanos, earlierBoundNanos);
        }
    }

    /** Continues from the header's reading, which was logged at or before {@code index}. */
    void resetReading(long index) {
        readingNanos = header.getValue(HeaderField.ELAPSED_CLOCK);
        readingIndex = index;
        leaderOffsetNanos = header.getValue(HeaderField.ELAPSED_CLOCK_OFFSET);
        offsetNanos = readingNanos - context.getMonotonicNanos();
        long leaderBootId = header.getValue(HeaderField.ELAPSED_CLOCK_BOOT_ID);
        if (leaderBootId != NodeClock.UNKNOWN_BOOT_ID && leaderBootId == context.getBootId()) {
            offsetNanos = Math.max(offsetNanos, leaderOffsetNanos);
        }
    }
}
