package io.twinsite.recovery.salvage;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.ConflictRecord.BodyState;
import io.twinsite.model.Content;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Mutation;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.model.WinnerContent;
import io.twinsite.partition.api.Lineage;
import io.twinsite.partition.api.SalvagedItem;
import io.twinsite.partition.conflict.ConflictWriter;
import io.twinsite.partition.document.DocumentWriter;
import io.twinsite.partition.document.PartitionClock;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.shard.StoreCounter;
import io.twinsite.partition.state.HeaderField;

/**
 * Resolves a discarded replica's write by its version: it lands, is logged, or is already part of this history. Resolving
 * it again never changes a document. Requires that no merge is running, so that the vectors cover every shipped write.
 */
public final class SalvagedWriteResolver {
    private final LeaderState state;
    private final DocumentWriter documents;
    private final PartitionClock clock;
    private final ConflictWriter conflicts;

    public SalvagedWriteResolver(
            LeaderState state, DocumentWriter documents, PartitionClock clock, ConflictWriter conflicts) {
        this.state = state;
        this.documents = documents;
        this.clock = clock;
        this.conflicts = conflicts;
    }

    /**
     * This history, whose lineage is {@code ownLineage}, has the replica's local writes up to {@code retainedTimestamp}, and
     * the others up to {@code retainedCheckpoint}.
     */
    public void resolveWrite(
            SalvagedItem.Write item, Lineage ownLineage, long retainedTimestamp, long retainedCheckpoint) {
        Mutation write = item.mutation();
        Version version = write.version();
        DocumentMetadata current = documents.getMetadata(write.key());
        if (version.site() != state.getContext().getSite()) {
            // The stream or the merge has delivered the other site's winners, but a merge omits replaced versions.
            Site localSite = state.getContext().getSite();
            var latestLocalVersion = new Version(current.vector().getEntry(localSite), localSite);
            if (write.sequence() > retainedCheckpoint
                    && current.vector().coversVersion(version)
                    && latestLocalVersion.isNewerThan(version)) {
                recordLoser(write, current.version(), current.vector());
            }
            return;
        }
        boolean isRetained = version.timestamp() <= retainedTimestamp;
        long latestTimestamp = current.vector().getEntry(version.site());
        boolean isReplaced = latestTimestamp > version.timestamp()
                || (current.version().equals(Version.NONE)
                        && version.timestamp() <= documents.getTimestampFloor(current));
        // A purge erases the vector, also if the other site has created the key again.
        boolean mayBePurged = isRetained && version.timestamp() <= state.getValue(HeaderField.PURGE_FLOOR);
        if (latestTimestamp == version.timestamp()
                || mayBePurged
                || (isRetained && item.isConditional())
                || (isReplaced && (isRetained || (item.hasSuccessor() && !hasLostToOtherSite(item, current))))) {
            return;
        }
        // A write that this history lacks although it is complete up to that time may never have committed.
        boolean isWinner = !isReplaced && version.isNewerThan(current.version()) && !isRetained;
        if (isWinner && !write.kind().isBodyOmitted()) {
            applyWrite(item, current, hasSeenVersion(item, current.version(), ownLineage, retainedTimestamp));
        } else if (!isWinner || !item.hasSuccessor()) {
            recordLoser(write, current.version(), current.vector());
        }
    }

    /** Returns whether a write that was not retained is older than one of the other site, which never received it. */
    private boolean hasLostToOtherSite(SalvagedItem.Write item, DocumentMetadata current) {
        Version version = item.mutation().version();
        Site peer = version.site().getPeer();
        // The interval alone proves nothing: its end may be of another branch, or have overtaken a queued write.
        boolean mayBeShipped = item.isShipped()
                && version.timestamp() > state.getValue(HeaderField.RETAINED_TIMESTAMP)
                && version.timestamp() <= state.getValue(HeaderField.RETURNED_TIMESTAMP);
        // Without a lineage, the write may be retained after all.
        return !mayBeShipped
                && !item.lineage().branches().isEmpty()
                && new Version(current.vector().getEntry(peer), peer).isNewerThan(version);
    }

    private void applyWrite(SalvagedItem.Write item, DocumentMetadata current, boolean hasSeenCurrent) {
        Mutation write = item.mutation();
        if (conflicts.hasRecord(write.key(), write.version())) {
            return;
        }
        Mutation displaced = hasSeenCurrent ? null : readCurrentVersion(write, current);
        if (!clock.observeTimestamp(write.version().timestamp())) {
            state.getContext().countEvent(StoreCounter.FUTURE_TIMESTAMPS);
        }
        Content content = write.kind().isTombstone() ? null : write.content();
        var winner = documents.writeLocal(
                write.key(),
                current,
                write.version().timestamp(),
                DocumentWriter.viewContent(content),
                current.localAttributes());
        if (displaced != null) {
            recordLoser(displaced, winner.version(), winner.vector());
        }
    }

    private boolean hasSeenVersion(
            SalvagedItem.Write item, Version version, Lineage ownLineage, long retainedTimestamp) {
        if (version.timestamp() <= item.seenTimestamp()) {
            return true;
        }
        if (version.site() != state.getContext().getSite()) {
            return item.mutation().vector().coversVersion(version);
        }
        // The merge returns the replica's shipped writes, which date from a time at which only its history had a
        // leader.
        return version.timestamp() <= retainedTimestamp
                || (ownLineage.isIdleAt(version.timestamp()) && item.lineage().isActiveAt(version.timestamp()));
    }

    private Mutation readCurrentVersion(Mutation write, DocumentMetadata current) {
        Content content = current.deleted() ? null : state.findContent(write.key());
        var liveKind = content == null ? Mutation.Kind.DISCARDED : Mutation.Kind.PUT;
        return new Mutation(
                Mutation.NO_SEQUENCE,
                current.deleted() ? Mutation.Kind.DELETE : liveKind,
                write.key(),
                current.version(),
                current.vector(),
                content == null ? Content.EMPTY : content,
                0);
    }

    private void recordLoser(Mutation loser, Version winnerVersion, VersionVector winnerVector) {
        if (conflicts.hasRecord(loser.key(), loser.version())) {
            return;
        }
        var omittedState = loser.content().body().length == 0 ? BodyState.DISCARDED : BodyState.NOT_EVALUATED;
        conflicts.addRecord(new ConflictRecord(
                loser.key(),
                state.getContext().getSite(),
                state.getContext().getWallMillis(),
                loser.version(),
                loser.vector(),
                loser.kind().isTombstone(),
                loser.kind().isBodyOmitted() ? omittedState : BodyState.PRESENT,
                loser.content(),
                ConflictRecord.Reason.RECOVERY,
                winnerVersion,
                winnerVector,
                WinnerContent.NOT_RECORDED));
    }
}
