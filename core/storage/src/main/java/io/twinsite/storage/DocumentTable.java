package io.twinsite.storage;

import io.twinsite.model.Attributes;
import io.twinsite.model.Content;
import io.twinsite.model.ContentView;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.MetadataView;
import io.twinsite.model.RecordView;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A partition's documents and tombstones. */
public interface DocumentTable {
    /** The largest body of a document that is put with {@link Attributes#INHERITED}. */
    int MAX_INHERITING_BODY_BYTES = 1 << 20;

    @Nullable
    DocumentMetadata getMetadata(Key key);

    /**
     * Copies the metadata of {@code key} to {@code target} without reading a record, or returns false if it is absent or not
     * cached. The change sequence may be 0, and the local attributes {@link Attributes#INHERITED}. Only hashes may have
     * identified the key.
     */
    default boolean tryReadCachedMetadata(Key key, MetadataView target) {
        return false;
    }

    /** Like {@link #tryReadCachedMetadata}, even if the document's records are damaged. */
    default boolean tryReadVersionState(Key key, MetadataView target) {
        return false;
    }

    /** Loads the index slots of {@code key} into the processor's cache, and returns an arbitrary value. */
    default long loadIndexSlots(Key key) {
        return 0;
    }

    /** Returns true only if {@code key} has no local attribute other than {@code name}. Reads no record. */
    default boolean isOnlyLocalAttribute(Key key, String name) {
        return false;
    }

    @Nullable
    Document getDocument(Key key);

    /** Like {@link #getDocument}, with the content that {@link Content#omitBody} returns. */
    @Nullable
    Document getDocumentWithoutBody(Key key);

    /** Returns the {@link Content#encoding} of the document's body, without reading that. */
    default int getBodyEncoding(Key key) {
        Document document = getDocument(key);
        return document == null ? Content.RAW : document.content().encoding();
    }

    /** Like {@link #getDocument}, with metadata that may be that of {@link #tryReadCachedMetadata}. Usually reads one record. */
    default @Nullable Document getDocumentWithoutAttributes(Key key) {
        return getDocument(key);
    }

    /**
     * Like {@link #getDocumentWithoutAttributes}, but copies the metadata to {@code metadata}, and returns a view that is
     * valid until the shard's next read. Returns null, and reads nothing, unless the document is live and small.
     */
    default @Nullable ContentView viewContent(Key key, MetadataView metadata) {
        return null;
    }

    /** Returns at least the stored size of the body and the user attributes of {@code key}, or 0 if it is absent. */
    int estimateSizeBytes(Key key);

    /** Returns the expiry time of a live document, rounded up to a second, or 0 if it has none. Reads no record. */
    long getExpiryMillis(Key key);

    /** Returns the number of live documents that have an expiry time. Reads no record. */
    long countExpiringDocuments();

    /** Returns how many of those expire by {@code timeMillis}: exactly up to about 3,000 of them, and otherwise by a sample. */
    long estimateExpiredCount(long timeMillis);

    /**
     * Returns up to {@code maxCount} live documents that expire by {@code timeMillis}, and reads no other's record. A
     * search omits damaged documents. It may omit or repeat others if the partition changes between its pages.
     *
     * @param cursor {@link ExpiredKeys#START}, or a page's {@code nextCursor}
     */
    ExpiredKeys findExpiredKeys(long cursor, long timeMillis, int maxCount);

    /** With {@link Attributes#INHERITED}, keeps the local attributes, which are empty if the key was absent. */
    void putDocument(Document document);

    /** Replaces the metadata of {@code key} and keeps its content, which is empty if the key was absent. */
    void putMetadata(Key key, DocumentMetadata metadata);

    /** Like {@link #putDocument}, or like {@link #putMetadata} if {@code document} has no content. */
    default void putEncoded(RecordView document) {
        if (document.hasContent()) {
            putDocument(document.decodeDocument());
        } else {
            putMetadata(document.getKey(), document.decodeMetadata());
        }
    }

    /**
     * Like {@link #putEncoded}, for a record whose buffer starts with the payload of the partition's log entry {@code
     * logIndex}. The engine may refer to the log instead of copying the record.
     */
    default void putLogged(RecordView document, long logIndex) {
        putEncoded(document);
    }

    /** Removes {@code key} without leaving a tombstone. Does nothing if it is absent. */
    void removeDocument(Key key);

    /**
     * Returns the next documents in {@link ScanOrder}. The page ends at the first position boundary after either limit
     * is reached, or in {@link ShardStorage#readResident} before a document that is not in memory. A scan returns each key that exists
     * throughout it exactly once, whatever is written meanwhile.
     *
     * @param position {@link ScanOrder#START}, a page's {@code nextPosition}, or any other scan position
     */
    DocumentPage scanDocuments(long position, int maxCount, int maxBytes);

    /**
     * Like {@link #scanDocuments}, without decoding the records, and returns the next position. After an exception, the
     * visitor must discard what this call has passed to it.
     */
    default long visitRecords(long position, RecordVisitor visitor) {
        DocumentPage page = scanDocuments(position, 1, 1);
        page.documents().forEach(visitor::visitDocument);
        return page.nextPosition();
    }

    /** Like {@link #scanDocuments}, but reads no bodies: every returned document has empty content. */
    DocumentPage scanMetadata(long position, int maxCount);

    /** Captures all documents except {@code excludedKeys}, and reads no record. Far cheaper than {@link #scanDocuments} on uncached data. */
    RecordScan openRecordScan(Set<Key> excludedKeys);

    /**
     * Starts loading {@code key} into memory if reading it would wait for the disk. Reads are correct without it.
     *
     * @param includesContent false if only {@link #getMetadata} follows
     * @param onLoaded runs once, on a background thread, if and only if the result is true
     * @return false if the caller should read at once
     */
    boolean prefetchDocument(Key key, boolean includesContent, Runnable onLoaded);

    /** Like {@link #prefetchDocument}, if only {@link #getDocumentWithoutAttributes} follows. */
    default boolean prefetchContent(Key key, Runnable onLoaded) {
        return prefetchDocument(key, /* includesContent= */ true, onLoaded);
    }

    /** Removes and returns a position at which a read, the scrub or compaction found a damaged record. */
    default OptionalLong pollDamagedPosition() {
        return OptionalLong.empty();
    }

    /** Returns the number of positions that {@link #pollDamagedPosition} has yet to return. */
    default int countDamagedPositions() {
        return 0;
    }

    /** Returns what is intact of each document at {@code position}. Other reads throw {@link DamagedDocumentException}. */
    default List<StoredDocument> inspectPosition(long position) {
        return scanDocuments(position, 1, 1).documents().stream()
                .filter(document -> ScanOrder.getPosition(document.key()) == position)
                .map(document -> new StoredDocument(
                        computeFingerprint(document.key()),
                        document.metadata().hashCode(),
                        document.key(),
                        document.metadata(),
                        document.content(),
                        null))
                .toList();
    }

    /** Returns the hash by which this replica tells {@code key} from the other keys at its position. */
    default long computeFingerprint(Key key) {
        return key.hashCode();
    }
}
