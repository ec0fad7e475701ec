package io.twinsite.partition.document;

import io.twinsite.model.Attributes;
import io.twinsite.model.Content;
import io.twinsite.model.ContentView;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.HybridClock;
import io.twinsite.model.Key;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.shard.StoreCounter;
import io.twinsite.partition.state.DocumentEffect;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.storage.DocumentTable;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns decided writes into effects, and maintains the vector, the CAS, the change sequence and the document counts.
 *
 * <p>Each {@code current} parameter is the result of {@link #getMetadata} for the same key. A put and an
 * import also accept that of {@link #findCachedMetadata}.
 */
public final class DocumentWriter {
    /** Also the most that {@link #mapArrivalTimestamp} adds to the floor, in nanoseconds: about 32 s. */
    private static final long MAX_ORDERED_DISTANCE_MILLIS = TimeUnit.DAYS.toMillis(366);

    private final LeaderState state;
    private final BooleanSupplier mayHaveLostCasValues;
    private final RestoreGap restoreGap;
    private final ContentView emptyContent = new ContentView();

    /** Reading user attributes reads the body too, which consecutive imports of one document must not repeat. */
    private @Nullable AttributeSize lastAttributeSize;

    private record AttributeSize(Key key, Version version, int sizeBytes) {}

    /** {@code mayHaveLostCasValues} tests whether clients may have seen CAS values that the partition has forgotten. */
    public DocumentWriter(LeaderState state, BooleanSupplier mayHaveLostCasValues) {
        this.state = state;
        this.mayHaveLostCasValues = mayHaveLostCasValues;
        this.restoreGap = new RestoreGap(state, mayHaveLostCasValues);
    }

    /** Returns the newest metadata. An absent key reads as deleted, with {@link Version#NONE} and CAS 0. */
    public DocumentMetadata getMetadata(Key key) {
        var metadata = state.getMetadata(key);
        return metadata == null ? DocumentMetadata.ABSENT : metadata;
    }

    /**
     * Returns the newest metadata of a live document as {@link DocumentTable#findCachedMetadata} does, or null. It may
     * only let a write succeed: a refusal, a duplicate or a loss needs {@link #getMetadata}, which compares the key.
     */
    public @Nullable DocumentMetadata findCachedMetadata(Key key) {
        var metadata = state.findCachedMetadata(key);
        return metadata == null || metadata.deleted() || restoreGap.needsChangeSequence(metadata) ? null : metadata;
    }

    /** Returns whether no committed record holds content of {@code key}, which is normally absent then. Reads no record. */
    boolean lacksStoredContent(Key key) {
        return getCommittedDocuments().estimateSizeBytes(key) == 0;
    }

    /** Requires that the newest metadata of {@code key} inherits its attributes. */
    boolean isOnlyLocalAttribute(Key key, String name) {
        return getCommittedDocuments().isOnlyLocalAttribute(key, name);
    }

    /** Returns true only if the body and the user attributes take at most {@code maxBytes}. Reads no record. */
    boolean isContentWithin(Key key, DocumentMetadata current, int maxBytes) {
        // A cached attribute size makes the caller's exact check cheaper than the estimate.
        boolean mayEstimate =
                isCommitted(current) || (!state.hasPendingContent(key) && findAttributeSize(key, current) == null);
        return mayEstimate && getCommittedDocuments().estimateSizeBytes(key) <= maxBytes;
    }

    /** Returns at least the stored size of the body and the user attributes. Reads no record. */
    int estimateContentBytes(Key key, DocumentMetadata current) {
        var pendingContent = isCommitted(current) ? null : state.findPendingContent(key);
        return pendingContent == null ? getCommittedDocuments().estimateSizeBytes(key) : pendingContent.getSizeBytes();
    }

    int getUserAttributeBytes(Key key, DocumentMetadata current) {
        var pendingContent = state.findPendingContent(key);
        if (pendingContent != null) {
            return pendingContent.getUserAttributeBytes();
        }
        var size = findAttributeSize(key, current);
        if (size == null) {
            var document = getCommittedDocuments().getDocumentWithoutBody(key);
            var content = document == null ? Content.EMPTY : document.content();
            size = new AttributeSize(
                    key, current.version(), content.userAttributes().getSizeBytes());
            lastAttributeSize = size;
        }
        return size.sizeBytes();
    }

    private @Nullable AttributeSize findAttributeSize(Key key, DocumentMetadata current) {
        var size = lastAttributeSize;
        return size != null && size.key().equals(key) && size.version().equals(current.version()) ? size : null;
    }

    BaseDocument getBase(Key key) {
        return getBase(key, getMetadata(key));
    }

    BaseDocument getBase(Key key, DocumentMetadata current) {
        return new BaseDocument(current, () -> state.getContent(key));
    }

    /** Returns the timestamp that the next local write to the document must exceed (rule 1). */
    public long getTimestampFloor(DocumentMetadata current) {
        return restoreGap.raiseTimestampFloor(
                current,
                getStoredTimestampFloor(current),
                mapArrivalTimestamp(
                        current,
                        HybridClock.getNextTimestamp(
                                state.getValue(HeaderField.HYBRID_CLOCK),
                                state.getContext().getWallNanos())));
    }

    /**
     * Returns the timestamp of a write that an earlier leadership queued. It skips no gap, because it must stay below a
     * lock holder's write that a restore has forgotten.
     */
    long issueReplayTimestamp(DocumentMetadata current, long arrivalTimestamp) {
        long timestamp = Math.max(arrivalTimestamp, getStoredTimestampFloor(current) + 1);
        restoreGap.recordReplay(timestamp);
        return timestamp;
    }

    /**
     * Returns the timestamp for a write that arrived at {@code arrivalTimestamp}, unless the document's floor is higher.
     * Above a purge floor that is in the future, the result still rises with the arrival time, by 1 per millisecond, so
     * that the later of two sites' writes wins.
     */
    public long mapArrivalTimestamp(DocumentMetadata current, long arrivalTimestamp) {
        long purgeFloor = state.getValue(HeaderField.PURGE_FLOOR);
        long boundNanos = state.getContext().getSettings().clockSkewBound().toNanos();
        // A floor that has only overtaken a queued write is not in the future.
        if (!HybridClock.isBeyondBound(purgeFloor, arrivalTimestamp, boundNanos)
                || !HybridClock.isBeyondBound(purgeFloor, state.getContext().getWallNanos(), boundNanos)
                || getStoredTimestampFloor(current) < purgeFloor) {
            return arrivalTimestamp;
        }
        long distanceMillis = TimeUnit.NANOSECONDS.toMillis(purgeFloor - arrivalTimestamp);
        return purgeFloor + Math.max(0, MAX_ORDERED_DISTANCE_MILLIS - distanceMillis);
    }

    private long getStoredTimestampFloor(DocumentMetadata current) {
        long timestamp = current.version().timestamp();
        return timestamp == Version.NONE.timestamp() ? state.getValue(HeaderField.PURGE_FLOOR) : timestamp;
    }

    long getNextCas(DocumentMetadata current, long timestamp) {
        long floor = Math.max(state.getValue(HeaderField.CAS_FLOOR), state.getValue(HeaderField.PURGE_FLOOR));
        if (mayHaveLostCasValues.getAsBoolean()) {
            // A forgotten CAS came from the hybrid clock, or counted up from a timestamp that was ahead of that clock.
            var context = state.getContext();
            long boundNanos = context.getSettings().clockSkewBound().toNanos();
            floor = Math.max(floor, HybridClock.getNextTimestamp(timestamp, context.getWallNanos()) + boundNanos);
        }
        floor = Math.max(current.cas(), floor);
        // A timestamp that counts upward from the floor may be a forgotten CAS too.
        return timestamp > floor + 1 ? timestamp : restoreGap.raiseCasFloor(current, floor) + 1;
    }

    /** Gives a live document a new CAS, as an import that changes no attribute would. */
    public void advanceCas(Key key) {
        var current = getMetadata(key);
        writeImport(key, current, getNextCas(current, current.cas()), current.localAttributes());
    }

    /** Stores a local write and streams it. Null {@code content} writes a tombstone. */
    DocumentMetadata writeLocal(
            Key key,
            DocumentMetadata current,
            Version version,
            @Nullable ContentView content,
            Attributes localAttributes) {
        var metadata = createMetadata(
                current, version, current.vector().withVersion(version), content == null, localAttributes);
        restoreGap.recordLocalWrite(metadata);
        state.addLocalWrite(key, metadata, content == null ? emptyContent : content);
        return metadata;
    }

    /** Stores a write from the other site. Null {@code content} writes a tombstone. */
    public void writeReplicated(
            Key key, DocumentMetadata current, Version version, VersionVector vector, @Nullable Content content) {
        writeReplicatedView(key, current, version, vector, viewContent(content));
    }

    /** Like {@link #writeReplicated}. The body is copied once, into the entry, with its checksum if it has one. */
    public void writeReplicatedView(
            Key key, DocumentMetadata current, Version version, VersionVector vector, @Nullable ContentView content) {
        restoreGap.recordReplicatedWrite(version, vector);
        var metadata = createMetadata(current, version, vector, content == null, current.localAttributes());
        state.addReplicatedWrite(key, metadata, content == null ? emptyContent : content);
    }

    /** Changes the local attributes and the CAS, and nothing that is replicated (rule 6). */
    DocumentMetadata writeImport(Key key, DocumentMetadata current, long cas, Attributes localAttributes) {
        long changeSequence = state.incrementSequence(HeaderField.CHANGE_SEQUENCE);
        var metadata =
                new DocumentMetadata(current.version(), current.vector(), false, cas, changeSequence, localAttributes);
        state.addEffect(DocumentEffect.IMPORT, key, metadata);
        return metadata;
    }

    public void writeVector(Key key, DocumentMetadata current, VersionVector vector) {
        var metadata = new DocumentMetadata(
                current.version(),
                vector,
                current.deleted(),
                current.cas(),
                current.changeSequence(),
                current.localAttributes());
        state.addEffect(DocumentEffect.METADATA_UPDATE, key, metadata);
    }

    /**
     * Removes a tombstone. Two floors keep the version and the CAS of a re-created document above it (rule 7). They are
     * separate so that a CAS from the future dates no write.
     */
    public void removeTombstone(Key key, DocumentMetadata current) {
        var tombstone = removeDocument(key, current);
        state.raiseValue(HeaderField.PURGE_FLOOR, tombstone.version().timestamp());
        state.getContext().countEvent(StoreCounter.TOMBSTONES_PURGED);
    }

    /**
     * Removes a document or tombstone that exists, and returns the removed tombstone. A document first becomes a
     * tombstone of the same version, so that the change feed reports a delete.
     */
    public DocumentMetadata removeDocument(Key key, DocumentMetadata current) {
        var tombstone = current;
        if (!current.deleted()) {
            writeReplicated(key, current, current.version(), current.vector(), null);
            tombstone = getMetadata(key);
        }
        state.raiseValue(HeaderField.CAS_FLOOR, tombstone.cas());
        state.addValue(HeaderField.TOMBSTONE_COUNT, -1);
        state.addEffect(DocumentEffect.REMOVAL, key, tombstone.withLocalAttributes(Attributes.EMPTY));
        return tombstone;
    }

    static @Nullable ContentView viewContent(@Nullable Content content) {
        return content == null ? null : new ContentView().wrap(content);
    }

    private DocumentMetadata createMetadata(
            DocumentMetadata current,
            Version version,
            VersionVector vector,
            boolean isDelete,
            Attributes localAttributes) {
        if (current.cas() != DocumentMetadata.ABSENT.cas()) {
            state.addValue(getCountField(current.deleted()), -1);
        }
        state.addValue(getCountField(isDelete), 1);
        return new DocumentMetadata(
                version,
                vector,
                isDelete,
                getNextCas(current, version.timestamp()),
                state.incrementSequence(HeaderField.CHANGE_SEQUENCE),
                localAttributes);
    }

    // Invariant: every change of a document's content takes a new change sequence.
    private boolean isCommitted(DocumentMetadata current) {
        return current.changeSequence() <= state.getCommitted().getHeader().getValue(HeaderField.CHANGE_SEQUENCE);
    }

    private DocumentTable getCommittedDocuments() {
        return state.getCommitted().getStorage().getDocuments();
    }

    private static HeaderField.Counter getCountField(boolean isDeleted) {
        return isDeleted ? HeaderField.TOMBSTONE_COUNT : HeaderField.DOCUMENT_COUNT;
    }
}
