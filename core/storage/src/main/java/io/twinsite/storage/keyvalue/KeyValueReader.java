package io.twinsite.storage.keyvalue;

import io.twinsite.storage.TableRecord;
import org.jspecify.annotations.Nullable;

/**
 * Reads an ordered map whose keys were built by {@link KeySpace}. A read that meets damage throws {@link
 * io.twinsite.storage.DamagedPartitionException}.
 */
public interface KeyValueReader {
    byte @Nullable [] getValue(byte[] key);

    /** Opens a cursor over [fromKey, toKey), which must lie within one key space. */
    Cursor openCursor(byte[] fromKey, byte[] toKey);

    /** Iterates over records in ascending key order. */
    @FunctionalInterface
    interface Cursor extends AutoCloseable {
        /** Returns the next record, or null after the last. */
        @Nullable
        TableRecord readNext();

        @Override
        default void close() {}
    }
}
