package io.twinsite.recovery.resync;

import io.twinsite.model.ConflictRecord.BodyState;
import io.twinsite.model.ConflictRecord.Reason;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Mutation;
import io.twinsite.model.MutationView;
import io.twinsite.model.Resolution;
import io.twinsite.partition.conflict.ConflictWriter;
import io.twinsite.partition.document.DocumentWriter;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.replication.MergeRules;
import io.twinsite.partition.replication.MergeState;
import io.twinsite.partition.replication.MutationResolver;
import io.twinsite.partition.state.HeaderField;
import java.util.function.Consumer;

/** Gives the entries of a merge, and the writes of a site that went backward, their effects. */
public final class MergeResolver implements MergeRules {
    private final LeaderState state;
    private final MergeState merge;
    private final DocumentWriter documents;
    private final ConflictWriter conflicts;
    private final MutationResolver resolver;
    private final Consumer<Mutation> controlHandler;
    private final DocumentMerger merger;
    private final DisplacedVersions displacedVersions;

    public MergeResolver(
            LeaderState state,
            DocumentWriter documents,
            ConflictWriter conflicts,
            MutationResolver resolver,
            Consumer<Mutation> controlHandler) {
        this.state = state;
        this.merge = new MergeState(state);
        this.documents = documents;
        this.conflicts = conflicts;
        this.resolver = resolver;
        this.controlHandler = controlHandler;
        this.merger = new DocumentMerger(
                state,
                merge,
                documents,
                (entry, current, vector) -> resolver.storeVersion(MutationView.of(entry), current, vector));
        this.displacedVersions = new DisplacedVersions(state, merge);
    }

    @Override
    public void handleControl(Mutation entry) {
        controlHandler.accept(entry);
    }

    @Override
    public void resolveEntry(Mutation entry, DocumentMetadata current) {
        if (entry.kind().isDisplaced()) {
            recordDisplacedVersion(entry, current);
        } else if (entry.kind() == Mutation.Kind.VECTOR_EXCHANGE) {
            // A rebuild copies whole vectors.
            if (!merge.isRebuilding()) {
                new VectorExchange(state, documents).handleEntry(entry, current);
            }
        } else if (merge.isCopying()) {
            merger.copyDocument(entry, current);
        } else {
            if (merger.isUnseenLoser(entry, current)) {
                resolver.recordLoser(entry, current, Reason.RECOVERY);
            }
            merger.mergeDocument(entry, current);
        }
    }

    @Override
    public boolean interceptWrite(Mutation write, DocumentMetadata current, Resolution resolution) {
        if (merge.isCopying()) {
            merger.copyDocument(write, current);
            return true;
        }
        boolean isWinner = resolution == Resolution.APPLIED || resolution == Resolution.CONFLICT_WON;
        if (isWinner && displacedVersions.isFromIncompletePeer(write)) {
            if (merger.mayRevivePurgedDocument(write, current)) {
                resolver.recordLoser(write, current, Reason.RECOVERY);
                return true;
            }
            displacedVersions.sendIfUnseen(write, current);
        }
        return resolution == Resolution.DUPLICATE && tryRecordDuplicate(write, current);
    }

    @Override
    public void registerArrival(Mutation entry) {
        displacedVersions.registerArrival(entry);
    }

    @Override
    public boolean isNewer(Mutation entry, DocumentMetadata current) {
        return merger.isNewer(entry, current);
    }

    @Override
    public boolean mayRecord(Mutation entry, DocumentMetadata current) {
        return entry.kind().isDisplaced() || merger.isUnseenLoser(entry, current);
    }

    // After the source went backward, a vector entry from a write that it forgot may cover a write that is new.
    private boolean tryRecordDuplicate(Mutation write, DocumentMetadata current) {
        boolean isNew = merge.hasSourceRegressed() && !merger.isIdentical(write, current);
        if (isNew) {
            if (displacedVersions.isFromIncompletePeer(write)) {
                handleReissuedVersion(write, current);
            }
            resolver.recordLoser(write, current, Reason.RECOVERY);
        }
        return isNew;
    }

    // A log holds one record per version. If two writes that share one both lose, their source records the second.
    private void handleReissuedVersion(Mutation write, DocumentMetadata current) {
        if (write.version().equals(current.version())) {
            if (!write.kind().isBodyOmitted() || isAheadOfClock(write)) {
                // The forgotten write then counts as unseen if a later write displaces it.
                displacedVersions.unregisterArrival(write);
            }
        } else if (conflicts.hasRecord(write.key(), write.version()) && isOtherLoser(write)) {
            displacedVersions.unregisterArrival(write);
            displacedVersions.sendBack(write);
        }
    }

    private boolean isOtherLoser(Mutation write) {
        var conflict = conflicts.getRecord(write.key(), write.version());
        if (write.kind().isBodyOmitted() || conflict.bodyState() != BodyState.PRESENT) {
            return isAheadOfClock(write);
        }
        return !merger.isSameWrite(write, conflict.loserDeleted(), conflict.loserContent());
    }

    // Without bodies to compare, an equal version means a replay of the same write, unless it has counted upward.
    private boolean isAheadOfClock(Mutation write) {
        return write.version().timestamp()
                > Math.max(
                        state.getValue(HeaderField.HYBRID_CLOCK),
                        state.getContext().getWallNanos());
    }

    // A write of this site has seen the earlier ones that its history retains.
    private void recordDisplacedVersion(Mutation entry, DocumentMetadata current) {
        var version = entry.version();
        boolean hasSuccessor = current.version().isNewerThan(version);
        boolean wasSeen = hasSuccessor && merge.isRetainedVersion(version);
        if (!wasSeen) {
            resolver.recordLoser(entry, hasSuccessor ? current : DocumentMetadata.ABSENT, Reason.RECOVERY);
        }
    }
}
