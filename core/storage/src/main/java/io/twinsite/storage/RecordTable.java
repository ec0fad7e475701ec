package io.twinsite.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A map of byte strings, ordered by key as unsigned bytes. Reads of flushed records may go to disk. */
public interface RecordTable {
    byte @Nullable [] getRecord(byte[] key);

    /** Returns those of {@code keys} that exist, in the same order, ending with the one that reaches {@code maxBytes}. */
    List<TableRecord> getRecords(List<byte[]> keys, int maxBytes);

    void putRecord(byte[] key, byte[] value);

    void deleteRecord(byte[] key);

    /** Deletes the records in [fromKey, toKey) without reading them. Each such range slows reads until a compaction. */
    void deleteRange(byte[] fromKey, byte[] toKey);

    /**
     * Returns records in ascending order, ending with the one that reaches {@code maxCount} or {@code maxBytes}.
     *
     * @param fromKey inclusive lower bound; zero bytes for none
     * @param toKey exclusive upper bound; null for none
     */
    List<TableRecord> scanRecords(byte[] fromKey, byte @Nullable [] toKey, int maxCount, int maxBytes);
}
