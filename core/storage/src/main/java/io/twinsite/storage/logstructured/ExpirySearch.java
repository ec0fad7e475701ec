package io.twinsite.storage.logstructured;

import io.twinsite.model.Key;
import io.twinsite.storage.DamagedDocumentException;
import io.twinsite.storage.ExpiredKeys;
import io.twinsite.storage.NotResidentException;
import io.twinsite.storage.index.IndexEntry;
import io.twinsite.storage.index.PartitionIndex;
import java.util.ArrayList;
import java.util.List;

/** Finds expired documents in the index, and reads their keys from the heads of their records. */
record ExpirySearch(PartitionIndex index, DocumentReader reader, DocumentLoader loader) {
    /** See {@link io.twinsite.storage.DocumentTable#findExpiredKeys}. */
    ExpiredKeys findKeys(long cursor, long timeMillis, int maxCount) {
        var entries = new ArrayList<IndexEntry>();
        long nextCursor = index.collectExpiredEntries(cursor, timeMillis, maxCount, entries);
        requireEntries(entries);
        var keys = new ArrayList<Key>();
        for (IndexEntry entry : entries) {
            try {
                keys.add(reader.readKey(entry));
            } catch (DamagedDocumentException _) {
                // The read has requested a repair, and a later search finds the document again.
            }
        }
        return new ExpiredKeys(keys, nextCursor);
    }

    /** Starts all the loads before it throws, so that they overlap. */
    private void requireEntries(List<IndexEntry> entries) {
        NotResidentException lastMiss = null;
        for (IndexEntry entry : entries) {
            try {
                loader.requireEntry(entry, /* includesContent= */ false);
            } catch (NotResidentException miss) {
                lastMiss = miss;
            }
        }
        if (lastMiss != null) {
            throw lastMiss;
        }
    }
}
