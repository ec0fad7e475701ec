package io.twinsite.partition.shard;

import io.twinsite.storage.MutationLog;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Asks a shard's leaders to discard replaced bodies while the mutation logs of the whole node exceed their budget. */
public final class BacklogBudget {
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A stream whose target takes mutations trims them well within this time. */
    private static final long OVERDUE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final long budgetBytes;
    private final Map<Integer, TrackedLog> logsByPartition = new TreeMap<>();
    private final Map<Integer, Runnable> discardActionsByPartition = new TreeMap<>();
    private AtomicLong nodeUsedBytes = new AtomicLong();
    private long nextCheckNanos;
    private long usedBytes;
    private boolean isOverdue;

    /** Measures how long a log takes to trim the entries that it held at one time. */
    private static final class TrackedLog {
        final MutationLog log;
        private long awaitedSequence;
        private long awaitedSinceNanos;

        TrackedLog(MutationLog log) {
            this.log = log;
        }

        long measureDelayNanos(long nowNanos) {
            if (log.getFirstSequence() > awaitedSequence || log.getLastSequence() < awaitedSequence) {
                awaitedSequence = log.getLastSequence();
                awaitedSinceNanos = nowNanos;
            }
            return nowNanos - awaitedSinceNanos;
        }
    }

    BacklogBudget(long budgetBytes) {
        this.budgetBytes = budgetBytes;
    }

    /** Sets the sum of {@link #getUsedBytes} that all shards of the node maintain. Call it before the first tick. */
    public void setNodeUsedBytes(AtomicLong nodeUsedBytes) {
        this.nodeUsedBytes = nodeUsedBytes;
    }

    public void trackLog(int partition, MutationLog log) {
        logsByPartition.put(partition, new TrackedLog(log));
    }

    public void addLeader(int partition, Runnable discardAction) {
        discardActionsByPartition.put(partition, discardAction);
    }

    public void removeLeader(int partition) {
        discardActionsByPartition.remove(partition);
    }

    /** Returns the size of all the shard's mutation logs, followers' included, as of the last second. */
    public long getUsedBytes() {
        return usedBytes;
    }

    /** Returns whether one of the shard's logs has waited several seconds for the other site, as of the last second. */
    public boolean isOverdue() {
        return isOverdue;
    }

    void checkIfDue(long nowNanos) {
        if (nowNanos < nextCheckNanos) {
            return;
        }
        nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
        long previousBytes = usedBytes;
        usedBytes = 0;
        isOverdue = false;
        for (var tracked : logsByPartition.values()) {
            usedBytes += tracked.log.getSizeBytes();
            isOverdue |= tracked.measureDelayNanos(nowNanos) >= OVERDUE_NANOS;
        }
        if (nodeUsedBytes.addAndGet(usedBytes - previousBytes) > budgetBytes) {
            discardActionsByPartition.values().forEach(Runnable::run);
        }
    }
}
