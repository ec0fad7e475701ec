package io.twinsite.recovery.repair;

import io.twinsite.model.Content;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Version;
import io.twinsite.partition.state.AppliedState;
import io.twinsite.raft.ReplicatedLog;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.DocumentTable;
import io.twinsite.storage.ScanOrder;
import io.twinsite.storage.ShardStorage;
import io.twinsite.storage.StoredDocument;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One replica's document records, as the source and the target of repairs. A repair needs no leader and no entry. */
public final class ReplicaRecords {
    private final AppliedState state;
    private final ReplicatedLog log;
    private final DocumentTable documents;
    private final Map<Long, RecordRepair> repairByPosition = new HashMap<>();
    private int unflushedCopyCount;
    private LongConsumer waitListener = _ -> {};
    private LongConsumer outcomeListener = _ -> {};
    private @Nullable Consumer<Key> importLossListener;
    private LossVerifier lossVerifier = (_, _, onRefused) -> onRefused.accept("no other node can be asked for a copy");

    public ReplicaRecords(AppliedState state, ReplicatedLog log) {
        this.state = state;
        this.log = log;
        this.documents = state.getStorage().getDocuments();
    }

    /** {@code listener} receives each position for whose repair a request starts to wait. */
    public void setWaitListener(LongConsumer listener) {
        waitListener = listener;
    }

    public void setLossVerifier(LossVerifier verifier) {
        lossVerifier = verifier;
    }

    /** See {@link LossVerifier#verifyLoss}. Also refuses while this replica's backlog may hold the document. */
    void verifyLoss(Key key, Runnable onConfirmed, Consumer<String> onRefused) {
        RecordRepair repair = repairByPosition.get(ScanOrder.getPosition(key));
        if (repair != null && repair.mayBacklogHoldCopy()) {
            onRefused.accept("the backlog for the other site may hold an intact copy; retry once it has drained");
        } else {
            lossVerifier.verifyLoss(key, onConfirmed, onRefused);
        }
    }

    ShardStorage getShardStorage() {
        return state.getContext().getStorage();
    }

    public DamagedState getDamagedState() {
        return new DamagedState(state);
    }

    /** Returns the number of repairs that a crash would undo. */
    public int getUnflushedCopyCount() {
        return unflushedCopyCount;
    }

    /** See {@link DocumentTable#pollDamagedPosition}. */
    public OptionalLong pollDamagedPosition() {
        return documents.pollDamagedPosition();
    }

    /** See {@link DocumentTable#countDamagedPositions}. */
    public int countDamagedPositions() {
        return documents.countDamagedPositions();
    }

    /** Returns the repair of {@code position}, which the caller must continue until it ends. */
    public RecordRepair startRepair(long position) {
        return repairByPosition.computeIfAbsent(position, _ -> new RecordRepair(this, state.getStorage(), position));
    }

    /** Returns the lost documents of which no replica has a copy that the snapshot which starts now could overwrite. */
    public Set<Key> listKeysLostAtSite() {
        return repairByPosition.values().stream()
                .filter(RecordRepair::tryReleaseToSnapshot)
                .map(RecordRepair::getKey)
                .filter(Objects::nonNull)
                .collect(Collectors.toSet());
    }

    public MetadataCopy readMetadataCopy(long position) {
        var metadataByKey = new TreeMap<Key, DocumentMetadata>();
        var expiryMillisByTombstone = new TreeMap<Key, Long>();
        for (StoredDocument document : documents.inspectPosition(position)) {
            if (document.key() != null && document.metadata() != null) {
                metadataByKey.put(document.key(), document.metadata());
                if (document.metadata().deleted()
                        && document.content() != null
                        && document.content().hasExpiry()) {
                    expiryMillisByTombstone.put(
                            document.key(), document.content().expiryMillis());
                }
            }
        }
        return new MetadataCopy(getRecoveryEpoch(), getTrustedIndex(), metadataByKey, expiryMillisByTombstone);
    }

    /**
     * Returns the content of exactly {@code version}, or null if this replica has no intact copy. A replica that waits
     * for a snapshot supplies its records too. An expired tombstone has the version, but not its content.
     *
     * @param decodesBody true for the other site, which may lack the body's dictionary
     */
    public @Nullable Content readContentCopy(Key key, Version version, boolean decodesBody) {
        for (StoredDocument document : documents.inspectPosition(ScanOrder.getPosition(key))) {
            if (Objects.equals(key, document.key())
                    && document.metadata() != null
                    && document.metadata().version().equals(version)
                    && document.content() != null
                    && !(document.metadata().deleted() && document.content().hasExpiry())) {
                return decodesBody ? decodeIfPossible(document.content()) : decodeIfRetired(document.content());
            }
        }
        return null;
    }

    // The target may be further ahead, and have encoded this version again and removed the dictionary.
    private Content decodeIfRetired(Content content) {
        try {
            var decoder = state.getBodyDecoder();
            return decoder.usesRetiredDictionary(content, state.getContext().getWallNanos())
                    ? decoder.decodeContent(content)
                    : content;
        } catch (CorruptionException _) {
            return content;
        }
    }

    // A damaged replica or an unfinished snapshot import may hold a document without its dictionary.
    private @Nullable Content decodeIfPossible(Content content) {
        try {
            return state.getBodyDecoder().decodeContent(content);
        } catch (CorruptionException _) {
            return null;
        }
    }

    /** Returns the highest timestamp that any other node has reported for the lost document {@code key}, or 0. */
    long getHighestCopyTimestamp(Key key) {
        RecordRepair repair = repairByPosition.get(ScanOrder.getPosition(key));
        return repair == null ? 0 : repair.getHighestCopyTimestamp();
    }

    /** {@code listener} receives each position whose repair ends, or whose document counts as lost from now on. */
    void setOutcomeListener(LongConsumer listener) {
        outcomeListener = listener;
    }

    /** {@code listener} receives each key whose local attributes a repair has dropped. Only a leader has one. */
    void setImportLossListener(@Nullable Consumer<Key> listener) {
        importLossListener = listener;
    }

    boolean isLeader() {
        return importLossListener != null;
    }

    void onImportDropped(Key key) {
        Objects.requireNonNull(importLossListener).accept(key);
    }

    void flushCopy() {
        unflushedCopyCount++;
        state.getStorage().requestFlush(() -> unflushedCopyCount--);
    }

    public boolean hasDamage(long position) {
        return documents.inspectPosition(position).stream().anyMatch(StoredDocument::isDamaged);
    }

    void requestRepair(long position) {
        waitListener.accept(position);
    }

    /** Tells the repair of {@code key} its name, which the damage may have taken. */
    void nameKey(Key key) {
        RecordRepair repair = repairByPosition.get(ScanOrder.getPosition(key));
        if (repair != null) {
            repair.nameKey(key);
        }
    }

    void onRepairEnded(long position) {
        repairByPosition.remove(position);
        removeLoss(position);
        outcomeListener.accept(position);
    }

    void removeLoss(long position) {
        state.getLostDocuments().removeLoss(position);
    }

    void onDocumentLost(long position, RecordRepair repair) {
        state.getLostDocuments().addLoss(position, repair);
        outcomeListener.accept(position);
    }

    long getRecoveryEpoch() {
        return log.getRecoveryEpoch();
    }

    /** Returns the applied index, or 0 for a damaged replica, which may have applied a part of the next entry. */
    long getTrustedIndex() {
        return log.isDamaged() ? 0 : state.getStorage().getAppliedIndex();
    }
}
