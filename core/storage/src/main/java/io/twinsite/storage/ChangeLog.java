package io.twinsite.storage;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.CollectionName;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One replica's recent changes, which have consecutive sequences. A disk fault can remove the older ones early, but
 * never alters one. Only the owning shard's thread may use it.
 */
public interface ChangeLog {
    /**
     * Consecutive changes.
     *
     * @param records the input of a {@link io.twinsite.storage.changes.ChangeView}
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Slice(int count, byte[] records) {}

    /** Appends the change after {@link #getLastSequence}. The kinds are constants of {@code ChangeView}. */
    void appendChange(
            int kind,
            CollectionName collection,
            byte[] keyBuffer,
            int keyOffset,
            int keyLength,
            long timestamp,
            Site site,
            long cas);

    /** Returns the lowest retained sequence, or one more than {@link #getLastSequence} if there is none. */
    long getFirstSequence();

    long getLastSequence();

    /**
     * Returns 1 to {@code maxCount} changes from {@code sequence} on, or null unless that change is retained.
     *
     * @throws NotResidentException within {@link ShardStorage#readResident}
     */
    @Nullable
    Slice readChanges(long sequence, int maxCount);

    /** Restarts the retention period of the changes from {@code sequence} on. */
    void extendRetention(long sequence);

    /**
     * Returns whether a retained put or delete gave {@code key} that {@code version}.
     *
     * @throws NotResidentException within {@link ShardStorage#readResident}
     */
    boolean containsVersion(Key key, Version version);

    /** Identifies the present changes, for the partition's header. They are durable when that header is. */
    void writeReference(ByteWriter writer);

    /**
     * Replaces the changes with those stored or imported ones that the remainder of {@code reference} identifies.
     *
     * @return whether they were converted from an earlier format, so that the header must be stored again
     */
    boolean restoreChanges(long lastSequence, ByteReader reference);

    /** Returns the source of the present changes for a snapshot. It ends with null, and may throw like a read. */
    Supplier<byte @Nullable []> exportBlocks();

    /** Stores an item of {@link #exportBlocks} for {@link #restoreChanges}. Ignores one that is not intact. */
    void importBlock(byte[] item);
}
