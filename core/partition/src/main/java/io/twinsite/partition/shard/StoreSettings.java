package io.twinsite.partition.shard;

import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The tuning of one shard's partitions.
 *
 * @param tombstoneRetention the age at which a received tombstone is purged
 * @param conflictRetention the age at which a conflict record is purged; null keeps records until an operator purges them
 * @param clockSkewBound how far ahead of the wall clock a remote timestamp may move the hybrid clock
 * @param memoryBytes the shard's share of the heap, which is the root of its budgets
 * @param maxPendingBytes the memory for uncommitted entries and unanswered requests, beyond which requests are refused
 * @param maxDeferredReplies the number of clients' writes that may wait for a lock
 * @param changeFeedBytes the limit on one partition's retained changes
 * @param backlogBudgetBytes the size of the mutation logs of all the node's shards above which replaced bodies are discarded
 * @param entryFragmentBytes the size above which an entry is split into several Raft entries. By default a fragment stays below half of G1's smallest region, or it would occupy a whole one
 */
public record StoreSettings(
        Duration tombstoneRetention,
        @Nullable Duration conflictRetention,
        Duration clockSkewBound,
        long memoryBytes,
        long maxPendingBytes,
        int maxDeferredReplies,
        int changeFeedBytes,
        long backlogBudgetBytes,
        int entryFragmentBytes) {
    private static final int UNCOMMITTED_DIVISOR = 16;

    public static final StoreSettings DEFAULTS = new StoreSettings(
            Duration.ofDays(3), null, Duration.ofSeconds(5), 1L << 30, 64 << 20, 500_000, 1 << 30, 4L << 30, 511 << 10);

    public StoreSettings withRetentions(Duration newTombstoneRetention, @Nullable Duration newConflictRetention) {
        return createCopy(copy -> {
            copy.tombstoneRetention = newTombstoneRetention;
            copy.conflictRetention = newConflictRetention;
        });
    }

    public StoreSettings withClockSkewBound(Duration newBound) {
        return createCopy(copy -> copy.clockSkewBound = newBound);
    }

    public StoreSettings withMemoryBudgets(long newMaxPendingBytes, int newChangeFeedBytes) {
        return createCopy(copy -> {
            copy.maxPendingBytes = newMaxPendingBytes;
            copy.changeFeedBytes = newChangeFeedBytes;
        });
    }

    /** The default for uncommitted entries holds three bodies of the maximum size, so less memory does not lower it. */
    public StoreSettings withShardMemory(long newMemoryBytes) {
        return createCopy(copy -> {
            copy.memoryBytes = newMemoryBytes;
            copy.maxPendingBytes = Math.max(DEFAULTS.maxPendingBytes, newMemoryBytes / UNCOMMITTED_DIVISOR);
        });
    }

    public StoreSettings withBacklogBudget(long newBudgetBytes) {
        return createCopy(copy -> copy.backlogBudgetBytes = newBudgetBytes);
    }

    public StoreSettings withEntryFragmentBytes(int newFragmentBytes) {
        return createCopy(copy -> copy.entryFragmentBytes = newFragmentBytes);
    }

    private StoreSettings createCopy(Consumer<MutableCopy> modifier) {
        var copy = new MutableCopy();
        modifier.accept(copy);
        return new StoreSettings(
                copy.tombstoneRetention,
                copy.conflictRetention,
                copy.clockSkewBound,
                copy.memoryBytes,
                copy.maxPendingBytes,
                maxDeferredReplies,
                copy.changeFeedBytes,
                copy.backlogBudgetBytes,
                copy.entryFragmentBytes);
    }

    private final class MutableCopy {
        Duration tombstoneRetention = tombstoneRetention();

        @Nullable
        Duration conflictRetention = conflictRetention();

        Duration clockSkewBound = clockSkewBound();
        long memoryBytes = memoryBytes();
        long maxPendingBytes = maxPendingBytes();
        int changeFeedBytes = changeFeedBytes();
        long backlogBudgetBytes = backlogBudgetBytes();
        int entryFragmentBytes = entryFragmentBytes();
    }
}
