package io.twinsite.partition.replication;

import io.twinsite.model.Attributes;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Metadata;
import io.twinsite.model.Mutation;
import io.twinsite.model.MutationView;
import io.twinsite.model.Resolution;
import io.twinsite.model.StreamPosition;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.RecoveryState;
import io.twinsite.partition.backlog.MissingBodies;
import io.twinsite.partition.dictionary.PartitionDictionaries;
import io.twinsite.partition.document.DocumentWriter;
import io.twinsite.partition.lock.DamageCheck;
import io.twinsite.partition.lock.LockManager;
import io.twinsite.partition.proposal.CommitListener;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.shard.MergeSpace;
import io.twinsite.partition.shard.StoreCounter;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.storage.DocumentTable;
import io.twinsite.storage.NotResidentException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The operations through which the replicator commits the other site's mutations (rules 3 and 4).
 *
 * <p>Mutations must be passed in stream order. Each one advances the checkpoint in the entry that holds its outcome,
 * and one at or below the checkpoint is ignored. Calls with no client request or flush between them share one entry.
 */
public final class InboundStream {
    private static final DocumentMetadata LOCKED =
            new DocumentMetadata(Version.NONE, VersionVector.EMPTY, true, Condition.LOCK_SENTINEL, 0, Attributes.EMPTY);

    private final LeaderState state;
    private final DocumentWriter documents;
    private final DamageCheck damageCheck;
    private final MutationResolver resolver;
    private final MergeRules mergeRules;
    private final LockManager locks;
    private final PartitionDictionaries dictionaries;
    private final MergeState merge;
    private long sourceBranchId = StreamPosition.NO_BRANCH;

    @SuppressWarnings("UnusedVariable") // Keeps the JIT compiler from removing the loads.
    private long cacheLoadSink;

    public InboundStream(
            LeaderState state,
            DocumentWriter documents,
            DamageCheck damageCheck,
            MutationResolver resolver,
            LockManager locks,
            PartitionDictionaries dictionaries) {
        this.state = state;
        this.documents = documents;
        this.damageCheck = damageCheck;
        this.resolver = resolver;
        this.mergeRules = resolver.getMergeRules();
        this.locks = locks;
        this.dictionaries = dictionaries;
        this.merge = new MergeState(state);
    }

    /** Signals that a handshake has accepted a source that sends on {@code branchId}. */
    public void startSession(long branchId) {
        sourceBranchId = branchId;
        getMissingBodies().resetScanPosition();
    }

    /** Stores the branch on which the source of the open stream continues. */
    public void storeSourceBranch(long branchId) {
        sourceBranchId = branchId;
        if (state.getValue(HeaderField.INBOUND_BRANCH_ID) != branchId) {
            state.setValue(HeaderField.INBOUND_BRANCH_ID, branchId);
        }
    }

    public MissingBodies getMissingBodies() {
        return resolver.getMissingBodies();
    }

    public boolean isTransferringLeadership() {
        return state.getLog().isTransferringLeadership();
    }

    /** Returns the memory of the shard's uncommitted entries. */
    public long getPendingBytes() {
        return state.getContext().getResourceLimits().getPendingBytes();
    }

    /** Runs {@code action} when the changes so far have committed or were abandoned, without making their entry urgent. */
    public void runAfterDeferrableCommit(Runnable action) {
        state.addDeferrableCommitListener(CommitListener.ofEitherOutcome(action));
    }

    public boolean isStorageNearOverload() {
        return state.getContext().getStorage().isNearPressure();
    }

    /** Call it for a message that waits if the result is true. */
    public boolean isStorageOverloaded() {
        boolean isOverloaded = state.getContext().getStorage().isUnderPressure()
                || !state.getContext().getResourceLimits().hasRoomForReplication();
        if (isOverloaded) {
            state.getContext().getFollowerPriority().recordStreamWait();
        }
        return isOverloaded;
    }

    /** Returns whether the disks are full, but have room to log that this side already holds the other site's documents. */
    public boolean isComparingScanOnFullDisk() {
        return state.getValue(HeaderField.RECOVERY_STATE) == RecoveryState.ASSISTING
                && state.getContext().getMergeSpace(state.getCommitted().getPartition()) == MergeSpace.SCARCE;
    }

    /** Returns false only if {@code mutation} would now store no document. */
    public boolean mayNeedDiskSpace(MutationView mutation) {
        return switch (mutation.getKind()) {
            case MERGE_CONTROL, DICTIONARY -> false;
            case MERGE_DOCUMENT, MERGE_TOMBSTONE, MERGE_LOST ->
                !isComparingScanOnFullDisk() || mayStore(mutation.toMutation());
            default -> true;
        };
    }

    /** Returns the checkpoint that may be acknowledged to the source. */
    public long getCommittedCheckpoint() {
        return state.getCommitted().getHeader().getValue(HeaderField.CHECKPOINT);
    }

    /** Returns the last sequence accepted, committed or not. */
    public long getAcceptedSequence() {
        return state.getValue(HeaderField.CHECKPOINT);
    }

    /** Looks up the keys of {@code mutations}, and returns the number of loads that this starts. */
    public int prefetchMetadata(List<MutationView> mutations, Runnable onLoaded) {
        var table = state.getCommitted().getStorage().getDocuments();
        // No branch depends on these loads, so the processor overlaps their cache misses.
        for (int index = 0; index < mutations.size(); index++) {
            cacheLoadSink += table.loadIndexSlots(mutations.get(index).getKey());
        }
        state.getContext().beginBatch();
        try {
            int loadCount = 0;
            for (int index = 0; index < mutations.size(); index++) {
                loadCount += tryStartLoad(mutations.get(index), onLoaded) ? 1 : 0;
            }
            return loadCount;
        } finally {
            state.getContext().endBatch();
        }
    }

    private boolean tryStartLoad(MutationView mutation, Runnable onLoaded) {
        var key = mutation.getKey();
        var cached = findCachedMetadata(mutation);
        var resolution = cached == null ? null : mutation.resolveAgainst(cached);
        if (resolution != null && !needsRead(mutation, resolution)) {
            return false;
        }
        return state.getCommitted()
                .getStorage()
                .getDocuments()
                .prefetchDocument(
                        key, /* includesContent= */ merge.isMerging() || resolution == Resolution.LOST, onLoaded);
    }

    /**
     * Returns metadata of which only the version, the vector and the CAS are valid. The CAS is 0 for an absent document,
     * and {@link Condition#LOCK_SENTINEL} for one that is locked, damaged or has a queue. In both cases the rest is empty.
     */
    public Metadata readMetadata(MutationView write) {
        state.getContext().countEvent(StoreCounter.METADATA_READS);
        var current = locks.isBlocked(write.getKey()) ? null : findMetadata(write, /* needsRead= */ false);
        return current == null ? LOCKED : current;
    }

    /**
     * Commits {@code resolution}, or returns false if the CAS has changed, the document is locked, damaged or has a queue,
     * or the decision needs data that cannot be read or copied now.
     */
    public boolean compareAndSwap(MutationView mutation, long expectedCas, Resolution resolution) {
        if (isReplayed(mutation.getSequence())) {
            return true;
        }
        var current = findMetadata(mutation, needsRead(mutation, resolution));
        if (current == null || current.cas() != expectedCas || locks.isBlocked(mutation.getKey())) {
            state.getContext().countEvent(StoreCounter.SWAP_FAILURES);
            return false;
        }
        if (!resolver.canApplyNow(mutation.getKey(), current, resolution)
                || (resolution == Resolution.DUPLICATE
                        && resolver.mayReadOwnRecord(mutation.getKey(), mutation.getVersion()))) {
            return false;
        }
        advanceCheckpoint(mutation);
        resolver.applyResolution(mutation, current, resolution);
        return true;
    }

    /** Appends the mutation to its document's durable queue, from which the store resolves it. */
    public void deferMutation(Mutation mutation) {
        if (!isReplayed(mutation.sequence())) {
            advanceCheckpoint(MutationView.of(mutation));
            if (mutation.kind() == Mutation.Kind.ELIDED) {
                getMissingBodies().addDeferredWrite(mutation);
            }
            locks.deferMutation(mutation);
        }
    }

    /** Resolves or defers a mutation on which the replicator makes no decision, such as a purge marker. */
    public void applyMutation(Mutation mutation) {
        if (mutation.isSessionDictionary()) {
            dictionaries.receiveDictionary(mutation);
            return;
        }
        if (isReplayed(mutation.sequence())) {
            return;
        }
        advanceCheckpoint(MutationView.of(mutation));
        if (mutation.kind() == Mutation.Kind.MERGE_CONTROL) {
            mergeRules.handleControl(mutation);
        } else if (mutation.kind() == Mutation.Kind.DICTIONARY) {
            dictionaries.receiveDictionary(mutation);
        } else if (mustDefer(mutation)) {
            locks.deferMutation(mutation);
        } else {
            resolver.resolveMutation(mutation);
        }
    }

    // A refusal lasts until the disk has room, so a locked document's copy may wait in its queue instead.
    private boolean mayStore(Mutation scanEntry) {
        var current = damageCheck.findResolvableMetadata(scanEntry.key());
        return current == null || mergeRules.isNewer(scanEntry, current) || mergeRules.mayRecord(scanEntry, current);
    }

    private boolean mustDefer(Mutation entry) {
        var current = locks.isBlocked(entry.key()) ? null : damageCheck.findResolvableMetadata(entry.key());
        return current == null
                || !resolver.canDisplaceNow(entry.key())
                || (mergeRules.mayRecord(entry, current)
                        && !resolver.canApplyNow(entry.key(), current, Resolution.LOST));
    }

    /** Returns null for a document that is damaged or not in memory. */
    private @Nullable Metadata findMetadata(MutationView write, boolean needsRead) {
        var cached = needsRead ? null : findCachedMetadata(write);
        return cached != null ? cached : findResidentMetadata(write.getKey());
    }

    // A mutation that would have won at its prefetch has had no load, and a local write may have overtaken it since.
    private @Nullable DocumentMetadata findResidentMetadata(Key key) {
        try {
            return state.getContext()
                    .getStorage()
                    .readResident(() -> Optional.ofNullable(damageCheck.findResolvableMetadata(key)))
                    .orElse(null);
        } catch (NotResidentException _) {
            return null;
        }
    }

    private @Nullable Metadata findCachedMetadata(MutationView mutation) {
        if (merge.isMerging()) {
            return null;
        }
        var lookup = mutation.getTargetLookup();
        var metadata = lookup.findMetadata(this);
        if (metadata != null && state.isUnchangedSince(mutation.getKey(), lookup.getChangeNumber())) {
            return metadata;
        }
        if (documents.tryReadCachedMetadata(mutation.getKey(), lookup.startLookup())) {
            lookup.setResult(this, state.getNextEffectNumber());
        }
        return lookup.findMetadata(this);
    }

    private static boolean needsRead(MutationView mutation, Resolution resolution) {
        return !(mutation.getKind() == Mutation.Kind.PUT || mutation.getKind().isBodyOmitted())
                || !(resolution == Resolution.APPLIED || resolution == Resolution.CONFLICT_WON)
                || mutation.getContent().getBodyBytes() > DocumentTable.MAX_INHERITING_BODY_BYTES;
    }

    private void advanceCheckpoint(MutationView mutation) {
        resolver.registerArrival(mutation);
        state.setValue(HeaderField.CHECKPOINT, mutation.getSequence());
        state.setValue(HeaderField.INBOUND_BRANCH_ID, sourceBranchId);
        state.setValue(HeaderField.RECEIVED_STREAM_ID, state.getValue(HeaderField.INBOUND_STREAM_ID));
    }

    private boolean isReplayed(long sequence) {
        long checkpoint = getAcceptedSequence();
        if (sequence > checkpoint + 1) {
            throw new IllegalArgumentException("mutations must arrive in stream order: sequence=%d, checkpoint=%d"
                    .formatted(sequence, checkpoint));
        }
        if (sequence <= checkpoint) {
            state.getContext().countEvent(StoreCounter.DUPLICATES);
            return true;
        }
        return false;
    }
}
