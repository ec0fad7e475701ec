package io.twinsite.partition.document;

import io.twinsite.model.Attributes;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Content;
import io.twinsite.model.ContentView;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.HybridClock;
import io.twinsite.model.Key;
import io.twinsite.model.Metadata;
import io.twinsite.model.MetadataView;
import io.twinsite.model.Site;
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
 * import also accept that of {@link #tryReadCachedMetadata}. A returned {@link Metadata} is valid until the next write.
 */
public final class DocumentWriter {
    /** Also the most that {@link #mapArrivalTimestamp} adds to the floor, in nanoseconds: about 32 s. */
    private static final long MAX_ORDERED_DISTANCE_MILLIS = TimeUnit.DAYS.toMillis(366);

    private final LeaderState state;
    private final BooleanSupplier mayHaveLostCasValues;
    private final RestoreGap restoreGap;
    private final ContentView emptyContent = new ContentView();
    private final MetadataView written = new MetadataView();
    private final ContentView tombstoneContent = new ContentView();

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
     * Reads the newest metadata of a document or tombstone as {@link DocumentTable#tryReadCachedMetadata} does. It may
     * only let a write succeed: a refusal, a duplicate or a loss needs {@link #getMetadata}, which compares the key.
     */
    public boolean tryReadCachedMetadata(Key key, MetadataView target) {
        return state.tryReadCachedMetadata(key, target) && !restoreGap.needsChangeSequence(target);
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
    boolean isContentWithin(Key key, Metadata current, int maxBytes) {
        // A cached attribute size makes the caller's exact check cheaper than the estimate.
        boolean mayEstimate =
                isCommitted(current) || (!state.hasPendingContent(key) && findAttributeSize(key, current) == null);
        return mayEstimate && getCommittedDocuments().estimateSizeBytes(key) <= maxBytes;
    }

    /** Returns at least the stored size of the body and the user attributes. Reads no record. */
    int estimateContentBytes(Key key, Metadata current) {
        var pendingContent = isCommitted(current) ? null : state.findPendingContent(key);
        return pendingContent == null ? getCommittedDocuments().estimateSizeBytes(key) : pendingContent.getSizeBytes();
    }

    int getUserAttributeBytes(Key key, Metadata current) {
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

    private @Nullable AttributeSize findAttributeSize(Key key, Metadata current) {
        var size = lastAttributeSize;
        return size != null && size.key().equals(key) && size.version().equals(current.version()) ? size : null;
    }

    BaseDocument getBase(Key key) {
        return getBase(key, getMetadata(key));
    }

    BaseDocument getBase(Key key, Metadata current) {
        return new BaseDocument(current.toMetadata(), () -> state.getContent(key));
    }

    /** Returns the timestamp that the next local write to the document must exceed (rule 1). */
    public long getTimestampFloor(Metadata current) {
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
    long issueReplayTimestamp(Metadata current, long arrivalTimestamp) {
        long timestamp = Math.max(arrivalTimestamp, getStoredTimestampFloor(current) + 1);
        restoreGap.recordReplay(timestamp);
        return timestamp;
    }

    /**
     * Returns the timestamp for a write that arrived at {@code arrivalTimestamp}, unless the document's floor is higher.
     * Above a purge floor that is in the future, the result still rises with the arrival time, by 1 per millisecond, so
     * that the later of two sites' writes wins.
     */
    public long mapArrivalTimestamp(Metadata current, long arrivalTimestamp) {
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

    long getStoredTimestampFloor(Metadata current) {
        long timestamp = current.timestamp();
        return timestamp == Version.NONE.timestamp() ? state.getValue(HeaderField.PURGE_FLOOR) : timestamp;
    }

    long getNextCas(Metadata current, long timestamp) {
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
    public Metadata writeLocal(
            Key key, Metadata current, long timestamp, @Nullable ContentView content, Attributes localAttributes) {
        written.setSuccessorVersion(current, timestamp, state.getContext().getSite());
        completeMetadata(current, content == null, localAttributes);
        restoreGap.recordLocalWrite(written);
        state.addLocalWrite(key, written, content == null ? emptyContent : content);
        return written;
    }

    /** Stores a version from the other site with {@code vector}. */
    public void writeReplicated(Key key, Metadata current, Version version, VersionVector vector, ContentView content) {
        setVersion(version, vector);
        storeReplicated(key, current, /* isDelete= */ false, content);
    }

    /** Like {@link #writeReplicated}, for a write that changes only its own site's vector entry (rule 3). */
    public void writeSuccessor(Key key, Metadata current, long timestamp, Site site, ContentView content) {
        written.setSuccessorVersion(current, timestamp, site);
        storeReplicated(key, current, /* isDelete= */ false, content);
    }

    /**
     * Stores a tombstone that is not streamed: the other site's, or that of an expired document, which keeps its
     * {@code expiryMillis}. Schedules its purge if the version is the other site's (rules 7 and 11).
     */
    public void writeTombstone(Key key, Metadata current, Version version, VersionVector vector, long expiryMillis) {
        storeTombstone(key, current, version, vector, expiryMillis);
        if (version.site() != state.getContext().getSite()) {
            new TombstoneRow(key, version).putRow(state, TimeUnit.MILLISECONDS.toNanos(expiryMillis));
        }
    }

    private void storeTombstone(Key key, Metadata current, Version version, VersionVector vector, long expiryMillis) {
        setVersion(version, vector);
        tombstoneContent.setExpiryMillis(expiryMillis);
        storeReplicated(key, current, /* isDelete= */ true, tombstoneContent);
    }

    private void setVersion(Version version, VersionVector vector) {
        written.setVersion(version.timestamp(), version.site());
        written.setVector(vector.east(), vector.west());
    }

    // The body is copied once, into the entry, with its checksum if it has one.
    private void storeReplicated(Key key, Metadata current, boolean isDelete, ContentView content) {
        restoreGap.recordReplicatedWrite(written);
        completeMetadata(current, isDelete, current.localAttributes());
        state.addReplicatedWrite(key, written, content);
    }

    /** Changes the local attributes and the CAS, and nothing that is replicated (rule 6). */
    Metadata writeImport(Key key, Metadata current, long cas, Attributes localAttributes) {
        written.setLocalAttributes(localAttributes);
        return storeImport(key, current, cas);
    }

    /** Like {@link #writeImport}, with a result of {@link Attributes#writeWithAttribute}. */
    Metadata writeEncodedImport(Key key, Metadata current, long cas, ByteWriter localAttributes) {
        written.wrapLocalAttributes(localAttributes);
        return storeImport(key, current, cas);
    }

    private Metadata storeImport(Key key, Metadata current, long cas) {
        written.setVersion(current.timestamp(), current.site());
        written.setVector(current.getVectorEntry(Site.EAST), current.getVectorEntry(Site.WEST));
        written.setState(/* newIsDeleted= */ false, cas, state.incrementSequence(HeaderField.CHANGE_SEQUENCE));
        state.addEffect(DocumentEffect.IMPORT, key, written);
        return written;
    }

    public void writeVector(Key key, Metadata current, VersionVector vector) {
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
    public void removeTombstone(Key key, Metadata current) {
        var tombstone = removeDocument(key, current);
        state.raiseValue(HeaderField.PURGE_FLOOR, tombstone.version().timestamp());
        state.getContext().countEvent(StoreCounter.TOMBSTONES_PURGED);
    }

    /**
     * Removes a document or tombstone that exists, and returns the removed tombstone. A document first becomes a
     * tombstone of the same version, so that the change feed reports a delete.
     */
    public DocumentMetadata removeDocument(Key key, Metadata current) {
        var tombstone = current.toMetadata();
        if (!current.deleted()) {
            storeTombstone(key, current, current.version(), current.vector(), state.getExpiryMillis(key));
            tombstone = getMetadata(key);
        }
        state.raiseValue(HeaderField.CAS_FLOOR, tombstone.cas());
        state.addValue(HeaderField.TOMBSTONE_COUNT, -1);
        state.addEffect(DocumentEffect.REMOVAL, key, tombstone.withLocalAttributes(Attributes.EMPTY));
        return tombstone;
    }

    public static @Nullable ContentView viewContent(@Nullable Content content) {
        return content == null ? null : new ContentView().wrap(content);
    }

    /** Sets the fields of {@link #written} other than the version and the vector. */
    private void completeMetadata(Metadata current, boolean isDelete, Attributes localAttributes) {
        if (current.cas() != DocumentMetadata.ABSENT.cas()) {
            state.addValue(getCountField(current.deleted()), -1);
        }
        state.addValue(getCountField(isDelete), 1);
        written.setState(
                isDelete,
                getNextCas(current, written.timestamp()),
                state.incrementSequence(HeaderField.CHANGE_SEQUENCE));
        written.setLocalAttributes(localAttributes);
    }

    // Invariant: every change of a document's content takes a new change sequence.
    private boolean isCommitted(Metadata current) {
        return current.changeSequence() <= state.getCommitted().getHeader().getValue(HeaderField.CHANGE_SEQUENCE);
    }

    private DocumentTable getCommittedDocuments() {
        return state.getCommitted().getStorage().getDocuments();
    }

    private static HeaderField.Counter getCountField(boolean isDeleted) {
        return isDeleted ? HeaderField.TOMBSTONE_COUNT : HeaderField.DOCUMENT_COUNT;
    }
}
