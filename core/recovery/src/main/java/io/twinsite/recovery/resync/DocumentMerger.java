package io.twinsite.recovery.resync;

import io.twinsite.model.Content;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Mutation;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.api.RecoveryState;
import io.twinsite.partition.conflict.VerdictFloors;
import io.twinsite.partition.document.DocumentWriter;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.replication.MergeState;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.MergeStep;

/** Combines a document from the other site's scan with the local one. */
public final class DocumentMerger {
    private final LeaderState state;
    private final MergeState merge;
    private final DocumentWriter documents;
    private final VersionWriter versionWriter;
    private final DisplacedVersions displacedVersions;

    /** Stores the version and content of an inbound entry. */
    @FunctionalInterface
    public interface VersionWriter {
        void storeVersion(Mutation entry, DocumentMetadata current, VersionVector vector);
    }

    public DocumentMerger(LeaderState state, MergeState merge, DocumentWriter documents, VersionWriter versionWriter) {
        this.state = state;
        this.merge = merge;
        this.documents = documents;
        this.versionWriter = versionWriter;
        this.displacedVersions = new DisplacedVersions(state, merge);
    }

    /** Keeps the higher version and the entry-wise maximum of the vectors. */
    public void mergeDocument(Mutation entry, DocumentMetadata current) {
        if (!merge.isMerging() || merge.getReceiveStep() == MergeStep.WAITING) {
            // The entry belongs to an abandoned scan, and a complete one follows.
            return;
        }
        raiseVerdictFloor(entry);
        raiseReturnedTimestamp(entry, current);
        if (wasPurged(entry, current)) {
            if (merge.mayHaveForked()) {
                // After this merge the fork counts as an ancestor, and the same copy may be restored again.
                state.raiseValue(
                        HeaderField.UNPROVEN_PURGE_TIMESTAMP, entry.version().timestamp());
            }
            if (mayHaveLost(entry)) {
                displacedVersions.sendBack(entry);
            }
            state.appendMutation(Mutation.Kind.PURGE, entry.key(), entry.version(), entry.vector(), Content.EMPTY);
            return;
        }
        var vector = new VersionVector(
                Math.max(current.vector().east(), entry.vector().east()),
                Math.max(current.vector().west(), entry.vector().west()));
        if (entry.version().isNewerThan(current.version())
                || isReissuedVersion(entry, current)
                || isExpiredCopy(entry, current)) {
            if (merge.isPeerStreamReplaced()
                    && entry.version().isNewerThan(current.version())
                    && !isOwnSuccessor(entry, current)) {
                displacedVersions.sendIfUnseen(entry, current);
            }
            versionWriter.storeVersion(entry, current, vector);
            return;
        }
        if (!vector.equals(current.vector())) {
            documents.writeVector(entry.key(), current, vector);
        }
        if (merge.isIncomplete() && !current.deleted()) {
            documents.advanceCas(entry.key());
        }
    }

    /** Returns whether {@code entry} has a higher version than the document or its purged tombstone. */
    public boolean isNewer(Mutation entry, DocumentMetadata current) {
        return entry.version().isNewerThan(current.version()) && !wasPurged(entry, current);
    }

    /**
     * Returns whether the scan's {@code entry} loses to a document that has not seen it. Merging it raises that document's
     * vector, so the other site could no longer tell.
     */
    public boolean isUnseenLoser(Mutation entry, DocumentMetadata current) {
        return merge.isIncomplete()
                && merge.isPeerStreamReplaced()
                && merge.getReceiveStep() != MergeStep.WAITING
                && current.version().isNewerThan(entry.version())
                && !current.vector().coversVersion(entry.version());
    }

    /** Applies an entry during a rebuild. The sender has resolved every local write, so the entry is its whole state. */
    public void copyDocument(Mutation entry, DocumentMetadata current) {
        raiseVerdictFloor(entry);
        raiseReturnedTimestamp(entry, current);
        if (entry.kind() == Mutation.Kind.PURGE) {
            state.raiseValue(HeaderField.PURGE_FLOOR, entry.version().timestamp());
            if (!current.version().equals(Version.NONE)) {
                documents.removeTombstone(entry.key(), current);
            }
        } else if (!entry.kind().isBodyOmitted()) {
            versionWriter.storeVersion(restoreContent(entry, current), current, entry.vector());
        }
    }

    // This side may hold the last copy of the content that the sender has lost.
    private Mutation restoreContent(Mutation entry, DocumentMetadata current) {
        boolean isSameLostVersion = entry.kind() == Mutation.Kind.MERGE_LOST
                && entry.version().equals(current.version())
                && !current.deleted();
        Content content = isSameLostVersion ? state.findContent(entry.key()) : null;
        return content == null
                ? entry
                : new Mutation(
                        entry.sequence(),
                        Mutation.Kind.MERGE_DOCUMENT,
                        entry.key(),
                        entry.version(),
                        entry.vector(),
                        content,
                        entry.createdMillis());
    }

    /**
     * Returns whether {@code write} may be the replay of a write whose document was since deleted and purged. Replays apply
     * before this side's scan begins, and so before the peer's scan, whose entry for the key then removes it there.
     */
    public boolean mayRevivePurgedDocument(Mutation write, DocumentMetadata current) {
        boolean precedesPeerScan = merge.isIntactSide()
                ? merge.getSendStep() == MergeStep.WAITING || merge.getSendStep() == MergeStep.DRAINING
                : merge.getReceiveStep() == MergeStep.WAITING;
        return precedesPeerScan && wasPurged(write, current);
    }

    /** Returns whether {@code entry} holds the document's present version, from the same write. */
    public boolean isIdentical(Mutation entry, DocumentMetadata current) {
        if (!entry.version().equals(current.version())) {
            return false;
        }
        Content content = state.findContent(entry.key());
        return content != null && isSameWrite(entry, current.deleted(), content);
    }

    /** Compares {@code entry} with another copy of its version. Only one of them may have expired (rule 11). */
    public boolean isSameWrite(Mutation entry, boolean isDeleted, Content content) {
        return entry.kind().isTombstone() == isDeleted
                ? isDeleted || state.getBodyDecoder().isSameContent(entry.content(), content)
                : content.hasExpiry()
                        && content.expiryMillis() == entry.content().expiryMillis();
    }

    // The lost history may have held the conflict record of any write that the vector covers, even one from the future.
    private void raiseVerdictFloor(Mutation entry) {
        if (!merge.hasRecoveryState(RecoveryState.ASSISTING)) {
            var peer = state.getContext().getSite().getPeer();
            VerdictFloors.raiseFloor(
                    state, entry.key(), new Version(entry.vector().getEntry(peer), peer));
        }
    }

    private void raiseReturnedTimestamp(Mutation entry, DocumentMetadata current) {
        var site = state.getContext().getSite();
        if (entry.vector().getEntry(site) > current.vector().getEntry(site) && !merge.isIntactSide()) {
            state.raiseValue(HeaderField.RETURNED_TIMESTAMP, entry.vector().getEntry(site));
        }
    }

    // A side that did not go backward has seen every version that the other holds, so only a purge explains an absence.
    // One that did has seen those up to the purge floor that it had then, but defers to a peer that is intact.
    private boolean wasPurged(Mutation entry, DocumentMetadata current) {
        var floor = merge.isIntactSide() ? HeaderField.PURGE_FLOOR : HeaderField.RETAINED_PURGE_FLOOR;
        return (merge.isIntactSide() || merge.isPeerStreamReplaced())
                && current.version().equals(Version.NONE)
                && entry.version().timestamp() <= state.getValue(floor);
    }

    /** Returns whether this side may lack {@code entry} because of a recovery or a fork, and not because of a delete. */
    private boolean mayHaveLost(Mutation entry) {
        return (!merge.hasRecoveryState(RecoveryState.ASSISTING)
                        && state.getValue(HeaderField.HISTORY_LOSS_MILLIS) != 0)
                || entry.version().timestamp() <= state.getValue(HeaderField.UNPROVEN_PURGE_TIMESTAMP);
    }

    // A write that this site has forgotten followed its earlier ones that the restored history retains.
    private boolean isOwnSuccessor(Mutation entry, DocumentMetadata current) {
        return entry.version().site() == state.getContext().getSite() && merge.isRetainedVersion(current.version());
    }

    // The sender may have forgotten the marker of an early expiry.
    private boolean isExpiredCopy(Mutation entry, DocumentMetadata current) {
        return entry.kind().isTombstone() && !current.deleted() && isIdentical(entry, current);
    }

    // A site that forgot a write can give its version to another. The other site keeps the first, and logs the second.
    private boolean isReissuedVersion(Mutation entry, DocumentMetadata current) {
        return entry.version().equals(current.version())
                && entry.version().site() == state.getContext().getSite()
                && entry.kind() != Mutation.Kind.MERGE_LOST
                && !isIdentical(entry, current);
    }
}
