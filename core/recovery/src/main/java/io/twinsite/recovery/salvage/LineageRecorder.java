package io.twinsite.recovery.salvage;

import io.twinsite.partition.api.Lineage;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.Table;
import org.jspecify.annotations.Nullable;

/**
 * Maintains a leader's {@link Lineage}. Every leadership starts a branch: it may run on restored disks, or a forced
 * recovery may later keep the uncommitted entries of the leader that it deposed.
 */
public final class LineageRecorder {

    private final LeaderState state;
    private Lineage latestPage;

    /** The branches of all pages, which only a reinsertion reads. */
    private @Nullable Lineage wholeLineage;

    /** Must be created before the leadership's first write. */
    public LineageRecorder(LeaderState state) {
        this.state = state;
        this.latestPage = Lineage.decode(state.getRecord(Table.REPLACED_STREAMS, LineagePages.LATEST_PAGE_KEY));
        // The leader may already have added a gap to its clock, in which forgotten writes can lie.
        startBranch(state.getCommitted().getHeader().getValue(HeaderField.HYBRID_CLOCK));
    }

    /** Also call it within the entry that lowers the hybrid clock to {@code startTimestamp}. */
    public void startBranch(long startTimestamp) {
        var branch = new Lineage.Branch(
                state.getContext().getRandom().nextLong(),
                startTimestamp,
                state.getValue(HeaderField.CHECKPOINT),
                state.getValue(HeaderField.LAST_SEQUENCE),
                state.getValue(HeaderField.CONFLICTS_LOST),
                state.getContext().getWallNanos());
        latestPage = LineagePages.appendBranch(state, latestPage, branch);
        wholeLineage = null;
    }

    /** Call it within the entry that adopts a new inbound stream, whose sequences may repeat those of the previous one. */
    public void startInboundBranch() {
        startBranch(state.getValue(HeaderField.HYBRID_CLOCK));
    }

    /** Returns the timestamp up to which this history holds every write of a replica with {@code discardedLineage}. */
    long findRetainedTimestamp(Lineage discardedLineage) {
        return loadLineage().findCommonTimestamp(discardedLineage, state.getValue(HeaderField.HYBRID_CLOCK));
    }

    /** Returns the sequence up to which this history and {@code discardedLineage} logged the same outbound mutations. */
    long findRetainedSequence(Lineage discardedLineage) {
        return loadLineage().findCommonSequence(discardedLineage, state.getValue(HeaderField.LAST_SEQUENCE));
    }

    /** Returns the sequence up to which this history and {@code discardedLineage} received the same stream. */
    long findRetainedCheckpoint(Lineage discardedLineage) {
        return loadLineage().findCommonCheckpoint(discardedLineage, state.getValue(HeaderField.CHECKPOINT));
    }

    /** Returns the sequence up to which this history and {@code discardedLineage} added the same conflict records. */
    long findRetainedConflictSequence(Lineage discardedLineage) {
        return loadLineage().findCommonConflictSequence(discardedLineage, state.getValue(HeaderField.CONFLICTS_LOST));
    }

    Lineage loadLineage() {
        if (wholeLineage == null) {
            wholeLineage = LineagePages.readLineage(key -> state.getRecord(Table.REPLACED_STREAMS, key));
        }
        return wholeLineage;
    }
}
