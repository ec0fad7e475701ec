package io.twinsite.partition.api;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.model.Version;
import io.twinsite.partition.compression.BodyDecoder;
import io.twinsite.partition.compression.BodyDictionary;
import io.twinsite.storage.DocumentPage;
import io.twinsite.storage.NotResidentException;
import io.twinsite.storage.RecordScan;
import io.twinsite.storage.RecordVisitor;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Synchronous, bounded reads of one replica's committed state, called on its shard thread. They work on any replica;
 * a follower may lag.
 */
public interface PartitionQueries {
    /**
     * Returns matching conflict records: in key order if the filter has a key or key prefix, otherwise by time.
     *
     * @param cursor null for the first page; otherwise a position from any partition's page for the same filter
     */
    ConflictPage listConflicts(ConflictFilter filter, byte @Nullable [] cursor, int limit);

    /** Returns the conflict records after {@code cursor} in commit order. A null cursor stands for the current end. */
    default ConflictFeedPage readConflictFeed(@Nullable ChangeCursor cursor, int limit) {
        return readConflictFeed(cursor, limit, /* mayBeStale= */ true);
    }

    /** See {@link #readChanges(ChangeCursor, int, boolean)}. */
    ConflictFeedPage readConflictFeed(@Nullable ChangeCursor cursor, int limit, boolean mayBeStale);

    @Nullable
    ConflictRecord findConflict(Key key, Version loserVersion);

    /** Returns the time ranges from which conflict records were purged, oldest first. */
    List<PurgedRange> listPurgedRanges();

    /**
     * Returns the verdict on a write that the other site acknowledged.
     *
     * @param sourceSequence the source's {@link PartitionStatus#lastSequence} at any time after the acknowledgement
     */
    Verdict findVerdict(Key key, Version version, long sourceSequence);

    /** Returns what this site knows of its own write; {@link Verdict#PENDING} leaves the verdict to the other site. */
    Verdict findLocalVerdict(Key key, Version version);

    /** Returns whether the document or a retained change proves that this site stored {@code version}. */
    boolean isVersionRetained(Key key, Version version);

    /** Returns the cursor after the latest change, from which there is nothing to read. */
    ChangeCursor getEndCursor();

    /** Returns the change cursor that this history issues for the position of {@code cursor}. Any other has expired. */
    ChangeCursor stampCursor(ChangeCursor cursor);

    /** Returns the latest change's sequence, and runs {@code listener} once, during the next change. It replaces any other. */
    long watchChanges(Runnable listener);

    /** Like {@link #readChanges}, but returns null if {@code cursor} needs a scan, or is not one that this replica issues. */
    @Nullable
    ChangePage readRetainedChanges(ChangeCursor cursor, int limit);

    /** Returns the changes after {@code cursor}, or the current documents that changed if those are not retained. */
    default ChangePage readChanges(ChangeCursor cursor, int limit) {
        return readChanges(cursor, limit, /* mayBeStale= */ true);
    }

    /** A cursor beyond the feed's end has expired, unless this replica {@code mayBeStale}: it then gets an empty page. */
    ChangePage readChanges(ChangeCursor cursor, int limit, boolean mayBeStale);

    FailoverLog getFailoverLog();

    /** Restarts the retention period of the changes from {@code sequence} on. */
    void extendChangeRetention(long sequence);

    /** Returns the document or tombstone, with empty content if it has changed after {@code changeSequence}. */
    @Nullable
    Document readChangedDocument(Key key, long changeSequence);

    /** Starts to load the documents of {@code keys}, and returns a miss that also waits for them. */
    NotResidentException prefetchDocuments(List<Key> keys, NotResidentException miss);

    /** See {@link io.twinsite.storage.DocumentTable#scanMetadata}. Throws at a lost document. */
    DocumentPage scanMetadata(long position, int limit);

    LockStatus getLockStatus(Key key);

    /** Returns documents and tombstones from {@code position} in {@link io.twinsite.storage.ScanOrder}. */
    default ScanPage scanDocuments(long position, int limit) {
        return scanDocuments(position, limit, _ -> true);
    }

    /** Like {@link #scanDocuments(long, int)}, but a document that fails {@code needsContent} has empty content. */
    ScanPage scanDocuments(long position, int limit, Predicate<Document> needsContent);

    /** See {@link io.twinsite.storage.DocumentTable#visitRecords}. Throws at a lost document, unlike {@link #scanDocuments}. */
    long visitRecords(long position, RecordVisitor visitor);

    /** See {@link io.twinsite.storage.DocumentTable#openRecordScan}. Returns null if the replica has applied nothing. */
    @Nullable
    RecordScan openRecordScan();

    /** Returns the dictionaries that this replica's bodies may use. Any thread may use them. */
    List<BodyDictionary> loadDictionaries();

    /** Returns the decoder of this replica's stored bodies. */
    BodyDecoder getBodyDecoder();

    PartitionStatus getStatus();

    /**
     * Returns the wall time up to which conflict records may be lost because the partition went backward: 0 if it never
     * did, and {@link Long#MAX_VALUE} while it has yet to learn that from the other site.
     */
    long getConflictLogLossMillis();
}
