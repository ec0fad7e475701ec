package io.twinsite.recovery.repair;

import io.twinsite.model.Attributes;
import io.twinsite.model.Content;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.MetadataView;
import io.twinsite.model.Mutation;
import io.twinsite.model.Version;
import io.twinsite.partition.dictionary.RawCopies;
import io.twinsite.partition.loss.LostDocuments;
import io.twinsite.storage.DamagedPartitionException;
import io.twinsite.storage.DocumentTable;
import io.twinsite.storage.MutationLog;
import io.twinsite.storage.PartitionStorage;
import io.twinsite.storage.PendingLoads;
import io.twinsite.storage.StoredDocument;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the damaged records at one scan position with identical copies: first the metadata, then the content.
 *
 * <p>A version identifies its content at both sites. Damaged metadata has no version, so the log identifies it: every
 * entry that changes a document replaces its record, so a record that was current at two applied indexes equals that of
 * any replica of the same history at an index between them. The same holds for the local attributes in a record
 * from which later writes inherit them.
 *
 * <p>A replica that is behind may be unable to catch up before the repair, because a snapshot needs the record. Its copy
 * is completed from the version state that the index holds: with the same CAS it lacks at most a vector change, and
 * with only the same version it lacks an import.
 */
public final class RecordRepair implements LostDocuments.Loss {
    private static final int BACKLOG_BYTES_PER_ROUND = 1 << 20;

    /** Lets the first report of a loss name a key from the backlog's first page, unless the disk is slow. */
    private static final int MAX_LOAD_ROUNDS_BEFORE_LOSS = 4;

    private final ReplicaRecords records;
    private final PartitionStorage storage;
    private final DocumentTable documents;
    private final long position;
    private final PendingLoads backlogLoads = new PendingLoads();
    private final Map<Integer, Long> appliedIndexByLaggingNode = new HashMap<>();
    private @Nullable StoredDocument damaged;
    /** The first applied index at which {@link #damaged} was seen. */
    private long firstIndex;
    /** A copy from a replica that was ahead of this one. */
    private @Nullable MetadataCopy earlyCopy;
    /** The current metadata without the local attributes, from a replica that lacks an import of this version. */
    private @Nullable DocumentMetadata copyBeforeImport;
    /** Whether a snapshot has waited for {@link #copyBeforeImport} since the last round ended. */
    private boolean isSnapshotWaiting;

    private @Nullable Key key;
    private boolean isLost;
    private boolean isLostAtSite;
    /** Whether a replica of this site offered metadata for the key since the last round ended, and in that round. */
    private boolean wasMetadataOffered;

    private boolean hasPossibleCopy;
    private boolean hasProgressed;

    /** The end of the backlog when {@link #damaged} was first seen. No later mutation can hold its version. */
    private long lastBacklogSequence;

    private long highestCopyTimestamp;
    private boolean hasStoredCopy;
    private long nextBacklogSequence;
    private boolean isLoadingBacklog;
    private int loadRoundCount;

    RecordRepair(ReplicaRecords records, PartitionStorage storage, long position) {
        this.records = records;
        this.storage = storage;
        this.documents = storage.getDocuments();
        this.position = position;
    }

    /** Returns whether damage remains, and otherwise ends the repair. A write or a snapshot may have replaced it. */
    public boolean refreshDamage() {
        inspectPosition();
        if (damaged != null && earlyCopy != null && earlyCopy.appliedIndex() <= records.getTrustedIndex()) {
            storeMetadata(damaged, earlyCopy);
            earlyCopy = null;
            inspectPosition();
        }
        restoreTombstoneContent();
        if (damaged == null) {
            records.onRepairEnded(position);
        }
        return damaged != null;
    }

    /** Returns null while the key is damaged and unknown. */
    @Override
    public @Nullable Key getKey() {
        return key;
    }

    /** Returns the version whose content is damaged, or null if the metadata is damaged. */
    public @Nullable Version getVersion() {
        return damaged == null || damaged.metadata() == null
                ? null
                : damaged.metadata().version();
    }

    /** Returns whether a copy has replaced a record. */
    public boolean hasStoredCopy() {
        return hasStoredCopy;
    }

    public boolean isLost() {
        return isLost;
    }

    /** Notes the applied index of a replica of the same history, whose metadata is of no use until it has caught up. */
    public void recordAppliedIndex(int nodeNumber, long appliedIndex) {
        if (getVersion() == null
                && appliedIndex < firstIndex
                && appliedIndex > appliedIndexByLaggingNode.getOrDefault(nodeNumber, 0L)) {
            appliedIndexByLaggingNode.put(nodeNumber, appliedIndex);
            hasProgressed = true;
        }
    }

    /**
     * Returns whether the answers since the last call are no evidence of a loss: they concerned another record or part,
     * or a replica that is catching up, or their copy waits for this replica to catch up.
     */
    public boolean pollProgress() {
        boolean result = hasProgressed || earlyCopy != null;
        hasProgressed = false;
        return result;
    }

    /** Returns whether the other site may have yet to receive the damaged version from the backlog. */
    boolean mayBacklogHoldCopy() {
        return storage.getMutationLog().getFirstSequence() <= lastBacklogSequence;
    }

    /**
     * Keeps an intact write whose inherited attributes no replica has, and returns whether it did. That write would have
     * dropped them too, had it read them. Requires that every other replica of this site answered the last round.
     */
    public boolean tryDropLostAttributes() {
        inspectPosition();
        DocumentMetadata partial = damaged == null ? null : damaged.partialMetadata();
        if (partial == null || key == null || wasMetadataOffered) {
            return false;
        }
        documents.putMetadata(key, partial.withLocalAttributes(Attributes.EMPTY));
        markStored();
        return true;
    }

    /**
     * Keeps the document without its local attributes if only a replica that lacks their import holds it, and a snapshot
     * is due that would overwrite that copy. Returns whether it did. Requires that every other replica of this site
     * answered the last round.
     */
    public boolean tryDropLostImport() {
        inspectPosition();
        boolean isDue = isSnapshotWaiting && records.isLeader();
        isSnapshotWaiting = false;
        if (!isDue || key == null || copyBeforeImport == null) {
            return false;
        }
        documents.putMetadata(key, copyBeforeImport);
        copyBeforeImport = null;
        markStored();
        records.onImportDropped(key);
        return true;
    }

    /** Returns whether a snapshot may carry the document as lost. Otherwise it waits for the repair. */
    boolean tryReleaseToSnapshot() {
        isSnapshotWaiting = copyBeforeImport != null;
        return isLostAtSite && !isSnapshotWaiting;
    }

    /**
     * Fails the requests for the document from now on, instead of delaying them. The repair may still succeed.
     *
     * @param haveAllReplicasAnswered whether every other replica of this site answered the last round
     */
    public void markLost(boolean haveAllReplicasAnswered) {
        if (key == null) {
            searchBacklogForKey();
        }
        if (!isLost && isLoadingBacklog() && loadRoundCount++ < MAX_LOAD_ROUNDS_BEFORE_LOSS) {
            return;
        }
        isLost = true;
        isLostAtSite = haveAllReplicasAnswered;
        hasPossibleCopy = wasMetadataOffered || !haveAllReplicasAnswered;
        wasMetadataOffered = false;
        records.onDocumentLost(position, this);
    }

    /** Returns whether {@link #markLost} should soon be called again, to search a part of the backlog that it loads. */
    public boolean isLoadingBacklog() {
        return isLoadingBacklog && key == null;
    }

    long getHighestCopyTimestamp() {
        return highestCopyTimestamp;
    }

    @Override
    public boolean hasPossibleCopy() {
        return hasPossibleCopy;
    }

    /** Returns whether the document is lost, and every other replica of this site answered the last round. */
    public boolean isLostAtSite() {
        return isLostAtSite;
    }

    /** Takes a copy for the next {@link #refreshDamage}. One from another history or site can only name the key. */
    public void offerMetadata(MetadataCopy copy, boolean isSameHistory) {
        copy.metadataByKey().keySet().forEach(this::nameKey);
        copy.metadataByKey()
                .values()
                .forEach(metadata -> highestCopyTimestamp =
                        Math.max(highestCopyTimestamp, metadata.version().timestamp()));
        wasMetadataOffered |=
                isSameHistory && key != null && copy.metadataByKey().containsKey(key);
        DocumentMetadata offered = key == null ? null : copy.metadataByKey().get(key);
        if (key == null
                || offered == null
                || !isSameHistory
                || copy.recoveryEpoch() != records.getRecoveryEpoch()
                || firstIndex == 0) {
            return;
        }
        if (copy.appliedIndex() >= firstIndex) {
            keepIfEarliest(copy);
        } else {
            offerOlderMetadata(key, offered, copy);
        }
    }

    /** Stores {@code content} if that version of the document is still current and damaged. */
    public void offerContent(Key copyKey, Version version, Content content) {
        inspectPosition();
        DocumentMetadata metadata = damaged == null ? null : damaged.metadata();
        if (metadata != null
                && Objects.equals(copyKey, key)
                && !metadata.deleted()
                && metadata.version().equals(version)) {
            var copy = new Document(copyKey, metadata, content);
            new RawCopies(storage).recordCopy(copy);
            documents.putDocument(copy);
            markStored();
        }
    }

    void nameKey(Key candidate) {
        if (damaged != null && documents.computeFingerprint(candidate) == damaged.fingerprint()) {
            key = candidate;
        }
    }

    private void keepIfEarliest(MetadataCopy copy) {
        if (earlyCopy == null || copy.appliedIndex() < earlyCopy.appliedIndex()) {
            earlyCopy = copy;
        }
    }

    // Every change of a document, except that of its vector, raises its CAS.
    private void offerOlderMetadata(Key copyKey, DocumentMetadata older, MetadataCopy copy) {
        var indexed = new MetadataView();
        if (!documents.tryReadVersionState(copyKey, indexed)
                || !indexed.version().equals(older.version())
                || indexed.deleted() != older.deleted()) {
            return;
        }
        var completed = new DocumentMetadata(
                older.version(),
                indexed.vector(),
                older.deleted(),
                indexed.cas(),
                older.changeSequence(),
                older.localAttributes());
        if (indexed.cas() == older.cas()) {
            keepIfEarliest(new MetadataCopy(
                    copy.recoveryEpoch(),
                    copy.appliedIndex(),
                    Map.of(copyKey, completed),
                    copy.expiryMillisByTombstone()));
        } else if (!older.deleted() && getVersion() == null) {
            copyBeforeImport = completed.withLocalAttributes(Attributes.EMPTY);
        }
    }

    // The other site cannot name a document that it has not received.
    private void searchBacklogForKey() {
        MutationLog backlog = storage.getMutationLog();
        isLoadingBacklog = false;
        try {
            List<Mutation> page = backlogLoads.tryRead(
                    records.getShardStorage(),
                    () -> backlog.readMutations(nextBacklogSequence, BACKLOG_BYTES_PER_ROUND));
            isLoadingBacklog = page == null;
            for (Mutation mutation : Objects.requireNonNullElse(page, List.<Mutation>of())) {
                nameKey(mutation.key());
                nextBacklogSequence = mutation.sequence() + 1;
            }
        } catch (DamagedPartitionException _) {
            // The storage reports the damage, and the next round reads again.
        }
    }

    private void inspectPosition() {
        StoredDocument current = documents.inspectPosition(position).stream()
                .filter(StoredDocument::isDamaged)
                .findFirst()
                .orElse(null);
        boolean isSameRecord = current != null && damaged != null && current.recordId() == damaged.recordId();
        if (!isSameRecord || firstIndex == 0) {
            firstIndex = records.getTrustedIndex();
            earlyCopy = null;
        }
        if (!isSameRecord || (current != null && current.metadata() != null)) {
            copyBeforeImport = null;
        }
        if (current != null && (!isSameRecord || current.key() != null)) {
            key = current.key();
        }
        Version previousVersion = getVersion();
        boolean isFirstInspection = damaged == null;
        damaged = current;
        if (current != null
                && (!Objects.equals(previousVersion, getVersion()) || (previousVersion == null && !isSameRecord))) {
            hasProgressed = !isFirstInspection;
            lastBacklogSequence = storage.getMutationLog().getLastSequence();
            clearLoss();
        }
    }

    // No source has been asked for the record or part that is damaged now.
    private void clearLoss() {
        isLost = false;
        isLostAtSite = false;
        wasMetadataOffered = false;
        records.removeLoss(position);
    }

    private void storeMetadata(StoredDocument target, MetadataCopy copy) {
        DocumentMetadata metadata = key == null ? null : copy.metadataByKey().get(key);
        if (target.metadata() == null && key != null && metadata != null) {
            DocumentMetadata partial = target.partialMetadata();
            Long expiryMillis = copy.expiryMillisByTombstone().get(key);
            if (partial == null && expiryMillis != null) {
                documents.putDocument(new Document(key, metadata, Content.EMPTY.withExpiry(expiryMillis)));
            } else {
                documents.putMetadata(key, partial == null ? metadata : partial.withAttributesOf(metadata));
            }
            markStored();
        }
    }

    // An expiry time is in the record's head, so it was intact or has been copied with the metadata.
    private void restoreTombstoneContent() {
        DocumentMetadata metadata = damaged == null ? null : damaged.metadata();
        if (key != null && metadata != null && metadata.deleted()) {
            documents.putDocument(new Document(key, metadata, Content.EMPTY));
            markStored();
            inspectPosition();
        }
    }

    // Until the flush, a crash brings the damage back.
    private void markStored() {
        hasStoredCopy = true;
        if (storage.getAppliedIndex() > 0) {
            storage.markApplied(storage.getAppliedIndex());
            records.flushCopy();
        }
    }
}
