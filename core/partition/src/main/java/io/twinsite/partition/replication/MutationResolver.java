package io.twinsite.partition.replication;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.ConflictRecord.BodyState;
import io.twinsite.model.ConflictRecord.Reason;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Metadata;
import io.twinsite.model.Mutation;
import io.twinsite.model.MutationView;
import io.twinsite.model.Resolution;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.model.WinnerContent;
import io.twinsite.partition.backlog.MissingBodies;
import io.twinsite.partition.conflict.ConflictWriter;
import io.twinsite.partition.document.DocumentWriter;
import io.twinsite.partition.document.PartitionClock;
import io.twinsite.partition.expiry.DocumentExpirer;
import io.twinsite.partition.lock.QueuedMutationResolver;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.shard.StoreCounter;
import io.twinsite.partition.state.DocumentEffect;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.storage.PendingLoads;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gives the other site's stream entries their effects on documents and the conflict log (rules 3, 7 and 9). */
public final class MutationResolver implements QueuedMutationResolver {
    private final LeaderState state;
    private final DocumentWriter documents;
    private final PartitionClock clock;
    private final ConflictWriter conflicts;
    private final MergeState merge;
    private final MissingBodies missingBodies;
    private final MergeRules mergeRules;

    public MutationResolver(
            LeaderState state,
            DocumentWriter documents,
            PartitionClock clock,
            ConflictWriter conflicts,
            MergeState merge,
            Function<MutationResolver, MergeRules> mergeRulesFactory) {
        this.state = state;
        this.documents = documents;
        this.clock = clock;
        this.conflicts = conflicts;
        this.merge = merge;
        this.missingBodies = new MissingBodies(state, conflicts);
        this.mergeRules = mergeRulesFactory.apply(this);
    }

    @Override
    public boolean tryPrepareMutation(Mutation mutation, PendingLoads loads) {
        return !mutation.kind().isWrite()
                || !mayReadOwnRecord(mutation.key(), mutation.version())
                || loads.tryRead(
                                state.getContext().getStorage(),
                                () -> conflicts.getRecord(mutation.key(), mutation.version()))
                        != null;
    }

    @Override
    public void resolveMutation(Mutation mutation) {
        var current = documents.getMetadata(mutation.key());
        if (mutation.kind().isWrite()) {
            resolveDeferredWrite(mutation, current);
        } else if (mutation.kind() == Mutation.Kind.EXPIRY) {
            new DocumentExpirer(state, documents).applyMarker(mutation);
        } else if (mutation.kind() == Mutation.Kind.PURGE && !merge.isCopying()) {
            applyPurgeMarker(mutation, current);
        } else {
            mergeRules.resolveEntry(mutation, current);
        }
    }

    MergeRules getMergeRules() {
        return mergeRules;
    }

    MissingBodies getMissingBodies() {
        return missingBodies;
    }

    /** Returns false if {@code resolution} may copy the document's content, and that must wait. */
    boolean canApplyNow(Key key, Metadata current, Resolution resolution) {
        boolean mayLose =
                resolution == Resolution.LOST || (resolution == Resolution.DUPLICATE && merge.hasSourceRegressed());
        return mayLose ? conflicts.getWinners().canCopyNow(key, current.toMetadata()) : canDisplaceNow(key);
    }

    /**
     * Returns whether the resolution of a write may compare it with the conflict record of its version, which a source
     * that went backward may have issued twice. Only a queue's drain can wait for that record's load.
     */
    boolean mayReadOwnRecord(Key key, Version version) {
        return merge.isMerging() && merge.hasSourceRegressed() && conflicts.hasRecord(key, version);
    }

    /** Returns false if replacing the document may copy it into the outbound stream, and there is no memory for that. */
    boolean canDisplaceNow(Key key) {
        return !merge.isPeerStreamReplaced() || conflicts.getWinners().hasCapacityFor(key);
    }

    void registerArrival(MutationView mutation) {
        if (merge.isPeerStreamReplaced()) {
            mergeRules.registerArrival(mutation.toMutation());
        }
    }

    void applyResolution(MutationView write, Metadata current, Resolution resolution) {
        if ((merge.isMerging() || resolution == Resolution.DUPLICATE)
                && mergeRules.interceptWrite(write.toMutation(), current.toMetadata(), resolution)) {
            return;
        }
        switch (resolution) {
            case DUPLICATE -> state.getContext().countEvent(StoreCounter.DUPLICATES);
            case APPLIED -> storeWinner(write, current);
            case CONFLICT_WON -> {
                storeWinner(write, current);
                countConflictWon(write);
            }
            case LOST -> {
                documents.writeVector(write.getKey(), current, current.vector().withVersion(write.getVersion()));
                recordLoser(write.toMutation(), current.toMetadata(), Reason.OTHER_SITE);
            }
        }
    }

    private void resolveDeferredWrite(Mutation write, DocumentMetadata current) {
        var resolution = Resolution.resolveWrite(write.version(), write.vector(), current.version(), current.vector());
        if (write.kind() != Mutation.Kind.ELIDED) {
            applyResolution(MutationView.of(write), current, resolution);
        } else if (missingBodies.isBodyRetained(write)) {
            applyResolution(MutationView.of(write), current, resolution);
            missingBodies.removeDeferredWrite(write);
        } else {
            applyResolution(MutationView.of(write.withoutBody(Mutation.Kind.DISCARDED)), current, resolution);
        }
    }

    // A write without a body is applied through its successor, which wins too.
    private void storeWinner(MutationView write, Metadata current) {
        if (!write.getKind().isBodyOmitted()) {
            storeVersion(write, current, /* mergedVector= */ null);
        }
        state.getContext().countEvent(StoreCounter.REPLICATED_WRITES_APPLIED);
    }

    private void countConflictWon(MutationView write) {
        if (!write.getKind().isBodyOmitted()) {
            state.addValue(HeaderField.CONFLICTS_WON, 1);
            state.getContext().countEvent(StoreCounter.CONFLICTS_WON);
        }
    }

    /** Without {@code mergedVector}, only the vector entry of the version's site changes. */
    public void storeVersion(MutationView entry, Metadata current, @Nullable VersionVector mergedVector) {
        var key = entry.getKey();
        if (!clock.observeTimestamp(entry.getTimestamp())) {
            state.getContext().countEvent(StoreCounter.FUTURE_TIMESTAMPS);
        }
        var content = entry.getContent();
        if (entry.getKind().isTombstone()) {
            var version = entry.getVersion();
            var vector = mergedVector == null ? current.vector().withVersion(version) : mergedVector;
            documents.writeTombstone(key, current, version, vector, content.getExpiryMillis());
        } else if (mergedVector == null) {
            documents.writeSuccessor(key, current, entry.getTimestamp(), entry.getSite(), content);
        } else {
            documents.writeReplicated(key, current, entry.getVersion(), mergedVector, content);
        }

        if (entry.getKind() == Mutation.Kind.MERGE_LOST) {
            // Keeping an older version would answer reads with stale data.
            state.addEffect(DocumentEffect.CONTENT_LOSS, key, documents.getMetadata(key));
        }
    }

    /** Adds the conflict record of the other site's {@code write}, unless a replay has added it. */
    public void recordLoser(Mutation write, DocumentMetadata winner, Reason reason) {
        boolean mayHaveRecord = reason == Reason.RECOVERY
                || merge.hasSourceRegressed()
                || write.version().timestamp() <= state.getValue(HeaderField.REINSERTED_TIMESTAMP);
        if (mayHaveRecord && conflicts.hasRecord(write.key(), write.version())) {
            return;
        }
        BodyState bodyState = switch (write.kind()) {
            case ELIDED -> BodyState.PENDING;
            case DISCARDED, DISPLACED_LOST, MERGE_LOST -> BodyState.DISCARDED;
            default -> BodyState.PRESENT;
        };
        if (bodyState == BodyState.PENDING) {
            missingBodies.addLoser(write);
        }
        conflicts.addRecord(new ConflictRecord(
                write.key(),
                state.getContext().getSite(),
                state.getContext().getWallMillis(),
                write.version(),
                write.vector(),
                write.kind().isTombstone(),
                bodyState,
                write.content(),
                reason,
                winner.version(),
                winner.vector(),
                WinnerContent.NOT_RECORDED));
    }

    // The sender dropped its vector with the tombstone. Clearing its entry here keeps the sites' vectors identical.
    // A newer version from the sender can precede its marker only if the sender went backward, and keeps its entry.
    private void applyPurgeMarker(Mutation marker, DocumentMetadata current) {
        var sender = state.getContext().getSite().getPeer();
        if (current.version().equals(marker.version())) {
            documents.removeTombstone(marker.key(), current);
        } else if (current.vector().getEntry(sender) != 0 && current.version().site() != sender) {
            documents.writeVector(marker.key(), current, current.vector().withEntry(sender, 0));
        }
    }
}
