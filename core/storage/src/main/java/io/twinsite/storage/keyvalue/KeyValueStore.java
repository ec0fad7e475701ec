package io.twinsite.storage.keyvalue;

import io.twinsite.storage.KeyRange;
import io.twinsite.storage.ScrubProgress;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A thread-safe, durable, ordered map. */
public interface KeyValueStore extends KeyValueReader, AutoCloseable {
    /** Applies the changes of {@code batchWriter} atomically, and returns once they are durable. */
    void commitBatch(Consumer<Batch> batchWriter);

    /** Returns a point-in-time view of at least the key spaces of {@code partition}. */
    Snapshot openSnapshot(int partition);

    /** Returns the damage that no read of a shard has reported. */
    PartitionDamage getDamage();

    /**
     * Lists the ranges from which {@code partition} may lack records, or returns null until the extent of some damage is
     * known. Their reads fail until they are deleted. In a backlog, each begins right after the last intact key.
     */
    @Nullable
    List<KeyRange> listLostRanges(int partition);

    /** Returns whether a file is known to be damaged, and its partitions are not yet. */
    default boolean hasUnlocatedDamage() {
        return false;
    }

    /** Returns whether more conflict records would soon stall all commits. Never blocks. */
    default boolean isConflictLogBehind() {
        return false;
    }

    /** Throws {@link io.twinsite.storage.StorageException} if background work failed. */
    default void throwIfFailed() {}

    default ScrubProgress getScrubProgress() {
        return ScrubProgress.NOT_STARTED;
    }

    long getDiskBytes();

    /** While {@code isScarce}, the store frees the space of deleted records soon. One thread may call it. */
    default void setSpaceScarce(boolean isScarce) {}

    @Override
    void close();

    /** Collects changes, which take effect in call order. */
    interface Batch {
        void putValue(byte[] key, byte[] value);

        void deleteValue(byte[] key);

        /** Deletes [fromKey, toKey), which must lie within one key space. */
        void deleteRange(byte[] fromKey, byte[] toKey);

        /** Makes the lost {@code range} readable without its missing records. */
        void acceptLoss(KeyRange range);
    }

    /** A view that later commits do not change. */
    interface Snapshot extends KeyValueReader, AutoCloseable {
        @Override
        void close();
    }
}
