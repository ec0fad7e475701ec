package io.twinsite.storage.engine;

import io.twinsite.model.Key;
import io.twinsite.model.RecordView;
import io.twinsite.storage.DocumentTable;
import io.twinsite.storage.keyvalue.FrozenChanges;
import io.twinsite.storage.keyvalue.KeyValueReader;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/** Stores the documents of one shard. This is the part in which engines differ. */
@FunctionalInterface
public interface DocumentBackend {
    Documents openDocuments(int partition, KeyValueReader store, UnflushedBytes unflushedBytes);

    /** Called at the start of each tick of the shard. */
    default void tick() {}

    /** Returns the threads that read the scans of snapshots. */
    default Executor getScanExecutor() {
        return Runnable::run;
    }

    /** Returns whether the backend's background work waits for a flush. Throws if that work failed. */
    default boolean isFlushAwaited() {
        return false;
    }

    /** See {@link io.twinsite.storage.ShardStorage#getCleanerDebtSegmentCount}. */
    default int getCleanerDebtSegmentCount() {
        return 0;
    }

    /** See {@link io.twinsite.storage.FreeSpace#isScarce}. Flushes are then urgent, because the WAL grows until one completes. */
    default boolean isSpaceScarce() {
        return false;
    }

    /** Like {@link io.twinsite.storage.ShardStorage#estimateUnreportedDamageCount}, for all shards together. */
    default int estimateUnreportedDamageCount() {
        return 0;
    }

    /** Called before the first partition is frozen into {@code flush}. Writes continue between the partitions. */
    default void beginFlush(List<FrozenChanges> flush) {}

    /**
     * Adds the work that spans partitions to {@code flush}, after the last partition is frozen.
     *
     * @param isUrgent tells the flush thread whether anything waits for this flush, or soon will
     */
    default void freezeChanges(List<FrozenChanges> flush, BooleanSupplier isUrgent) {}

    /** The documents of one partition. */
    interface Documents extends DocumentTable, BufferedComponent {
        /** Like {@link #putEncoded}, for a record that a staged snapshot has written at {@code location}. */
        default void putStored(RecordView record, long location) {
            putEncoded(record);
        }

        /** Prepares an empty partition for {@code documentCount} puts. */
        default void reserveDocuments(long documentCount) {}

        /** Makes {@code key}, which must be absent, exist with a record that reads as damaged. */
        void putDamagedRecord(Key key);

        /** Returns whether memory holds everything that these documents keep in the store. */
        default boolean canRewriteIndex() {
            return false;
        }

        /** Writes all of that again with the next flush. Requires {@link #canRewriteIndex}. */
        default void rewriteIndex() {}
    }
}
