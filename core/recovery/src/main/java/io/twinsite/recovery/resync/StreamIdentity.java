package io.twinsite.recovery.resync;

import static io.twinsite.model.StreamOffer.getGeneration;

import io.twinsite.model.ReceivedHistory;
import io.twinsite.model.StreamOffer;
import io.twinsite.model.StreamPosition;
import io.twinsite.partition.api.StreamProgress;
import io.twinsite.partition.feed.FeedEpochs;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.PartitionHeader;

/**
 * Identifies the history of a partition's outbound stream.
 *
 * <p>Each leadership is a branch, and the target stores the branch that sent its checkpoint. Restored disks always get
 * a new leader, so the last logged branch ends exactly where the copy was taken. A target that is beyond that end, or
 * on a later branch, holds mutations that this side has lost, however much this side has written since. So
 * does one whose earlier branch is not an ancestor in the {@link BranchTree}.
 *
 * <p>Stream and branch IDs hold a generation in their high half and random bits in their low half.
 */
public final class StreamIdentity {
    /** The value of {@link HeaderField#BRANCH_LIMIT} while the logged branch's leader may still append. */
    private static final long NO_LIMIT = 0;

    /** Set in the ID of a stream that replaces another because the partition started empty, and clear in any other. */
    private static final long STARTED_EMPTY_FLAG = 1;

    /** The first generation's lowest branch ID, which only {@link #logEmptyBranch} logs. */
    private static final long EMPTY_BRANCH_ID = 1L << Integer.SIZE;

    private final LeaderState state;
    private final boolean hasStartedConfirmed;
    private final BranchTree tree;
    private long branchId;

    /**
     * What the target's position says about this side's history.
     *
     * @param hasRegressed whether the target's position, or a forced recovery of the Raft group, shows that this side went
     *     backward
     * @param mayHaveForked whether neither side can show that one history of the stream is a prefix of the other
     */
    public record Assessment(boolean hasRegressed, boolean mayHaveForked) {}

    /** Must be created before the leadership's first write. */
    public StreamIdentity(LeaderState state) {
        this.state = state;
        this.tree = BranchTree.ofOutboundStream(state);
        this.branchId = createIdAfter(Math.max(state.getValue(HeaderField.BRANCH_ID), StreamOffer.TRACKED_BRANCH_BASE));
        this.hasStartedConfirmed = !state.getLog().isHistoryUnconfirmed();
        if (!hasStartedConfirmed && state.getValue(HeaderField.IS_HISTORY_CONFIRMED)) {
            // The flag may come from an old disk, so this leadership's first entry clears it.
            state.setValue(HeaderField.IS_HISTORY_CONFIRMED, false);
        }
        if (!hasStartedConfirmed) {
            state.setValue(
                    HeaderField.FEED_EPOCH_ID, state.getContext().getRandom().nextLong(1, FeedEpochs.ID_LIMIT));
        }
        if (state.getValue(HeaderField.BRANCH_LIMIT) == NO_LIMIT) {
            state.setValueLazily(HeaderField.BRANCH_LIMIT, state.getValue(HeaderField.LAST_SEQUENCE) + 1);
            // A queued write is applied with its arrival time, so with a queue the previous, lower value stays.
            if (state.getValue(HeaderField.DEFERRED_COUNT) == 0) {
                long timestamp = state.getCommitted().getHeader().getValue(HeaderField.HYBRID_CLOCK);
                state.setValueLazily(HeaderField.BRANCH_END_TIMESTAMP, timestamp);
            }
        }
    }

    static boolean hasStartedEmpty(long streamId) {
        return (streamId & STARTED_EMPTY_FLAG) != 0;
    }

    /** Returns whether {@code branchId} has sent mutations under a release that stored no predecessors. */
    static boolean isUntrackedBranch(long branchId) {
        return branchId > EMPTY_BRANCH_ID && !StreamOffer.isTrackedBranch(branchId);
    }

    /**
     * Returns whether the leader that proposed the entry which produced {@code header} had completed its handshakes, or
     * had started with a confirmed history.
     */
    public static boolean isProposerVerified(PartitionHeader header) {
        return header.getValue(HeaderField.BRANCH_LIMIT) == NO_LIMIT
                || header.getValue(HeaderField.IS_HISTORY_CONFIRMED);
    }

    /** Logs an entry from which restarted replicas learn {@link #isProposerVerified}, if it holds. */
    public void logVerification() {
        if (isTargetVerified()) {
            state.setValue(HeaderField.BRANCH_LIMIT, NO_LIMIT);
        } else if (hasStartedConfirmed) {
            state.setValue(HeaderField.IS_HISTORY_CONFIRMED, true);
        }
    }

    /** Returns the committed stream ID. */
    public long getStreamId() {
        return state.getCommitted().getHeader().getValue(HeaderField.OUTBOUND_STREAM_ID);
    }

    public StreamOffer getOffer() {
        boolean needsReverseSequence =
                getStreamId() == StreamOffer.INITIAL_STREAM_ID && FirstHandshake.isAwaited(state);
        long loggedBranchId = state.getValue(HeaderField.BRANCH_ID);
        boolean hasPredecessor = loggedBranchId != branchId;
        return new StreamOffer(
                getStreamId(),
                state.getValue(HeaderField.VERIFIED_STREAM_ID),
                branchId,
                needsReverseSequence
                        ? StreamOffer.REVERSE_SEQUENCE_REQUEST
                        : state.getCommitted().getHeader().getValue(HeaderField.STREAM_START),
                state.getValue(HeaderField.TRIMMED_SEQUENCE),
                hasPredecessor ? getPredecessor() : null);
    }

    /** Compares the target's {@code position} with this side's history. */
    public Assessment assessPosition(StreamPosition position) {
        long streamId = state.getValue(HeaderField.OUTBOUND_STREAM_ID);
        boolean hasRegressed = isBeyondHistory(position)
                || (position.streamId() == streamId
                        && state.getLog().getRecoveryEpoch() != state.getValue(HeaderField.RECOVERY_EPOCH));
        ReceivedHistory history = position.history();
        if (history == null) {
            return new Assessment(hasRegressed, /* mayHaveForked= */ false);
        }
        if (isBeyondBranches(history.branchId(), history.checkpoint())) {
            return new Assessment(hasRegressed || history.streamId() == streamId, !history.containsSource());
        }
        return new Assessment(
                hasRegressed, isUntrackedBranch(history.branchId()) && history.checkpoint() < position.checkpoint());
    }

    /** Returns whether a replica at the other site holds or has trimmed mutations that this side has forgotten. */
    public boolean isBehindPeer(StreamProgress progress) {
        StreamOffer source = progress.outbound();
        return isBeyondHistory(progress.inbound())
                || (source.streamId() >= state.getValue(HeaderField.INBOUND_STREAM_ID)
                        && source.trimmedSequence() > state.getValue(HeaderField.CHECKPOINT)
                        && !new ReplacedStreams(state).hasReceivedTrimmedMutations(source));
    }

    public static StreamProgress describeProgress(PartitionHeader header) {
        return new StreamProgress(
                new StreamPosition(
                        header.getValue(HeaderField.INBOUND_STREAM_ID),
                        header.getValue(HeaderField.INBOUND_BRANCH_ID),
                        header.getValue(HeaderField.CHECKPOINT)),
                new StreamOffer(
                        header.getValue(HeaderField.OUTBOUND_STREAM_ID),
                        header.getValue(HeaderField.VERIFIED_STREAM_ID),
                        header.getValue(HeaderField.BRANCH_ID),
                        header.getValue(HeaderField.STREAM_START),
                        header.getValue(HeaderField.TRIMMED_SEQUENCE)));
    }

    private boolean isBeyondHistory(StreamPosition position) {
        long streamId = state.getValue(HeaderField.OUTBOUND_STREAM_ID);
        return position.streamId() == streamId
                ? isBeyondBranches(position.branchId(), position.checkpoint())
                : position.streamId() > streamId;
    }

    private boolean isBeyondBranches(long targetBranchId, long checkpoint) {
        long loggedBranchId = state.getValue(HeaderField.BRANCH_ID);
        if (targetBranchId != loggedBranchId && getGeneration(targetBranchId) >= getGeneration(loggedBranchId)) {
            return true;
        }
        long sharedSequence = targetBranchId == StreamPosition.NO_BRANCH
                ? getLoggedBranchEnd()
                : tree.findSharedSequence(loggedBranchId, targetBranchId, getLoggedBranchEnd());
        return checkpoint > sharedSequence;
    }

    /** Returns whether this leadership has found the target's position in the present stream's history. */
    public boolean isTargetVerified() {
        return state.getValue(HeaderField.BRANCH_ID) == branchId
                && state.getValue(HeaderField.VERIFIED_STREAM_ID) == state.getValue(HeaderField.OUTBOUND_STREAM_ID);
    }

    /** Returns whether neither a handshake nor an inbound mutation has followed {@link #logEmptyBranch}. */
    public boolean isServingAlone() {
        return state.getValue(HeaderField.BRANCH_ID) == EMPTY_BRANCH_ID
                && state.getValue(HeaderField.INBOUND_BRANCH_ID) == StreamPosition.NO_BRANCH;
    }

    /** Logs this leadership's branch. It must be committed before the leadership sends a mutation. */
    public void logBranch() {
        state.raiseValue(HeaderField.VERIFIED_STREAM_ID, state.getValue(HeaderField.OUTBOUND_STREAM_ID));
        if (state.getValue(HeaderField.BRANCH_ID) != branchId) {
            if (isUntrackedBranch(state.getValue(HeaderField.BRANCH_ID))) {
                // Once the target is on a tracked branch, every copy from before the upgrade is behind it.
                state.setValue(HeaderField.IS_BRANCH_REPORTED, true);
            }
            tree.addBranch(branchId, getPredecessor());
            state.setValue(HeaderField.BRANCH_ID, branchId);
            state.setValue(HeaderField.BRANCH_LIMIT, NO_LIMIT);
        }
    }

    /** Logs the next generation of this leadership's branch, and returns its ID. Requires {@link #isTargetVerified}. */
    long renewBranch() {
        branchId += 1L << Integer.SIZE;
        state.setValue(HeaderField.BRANCH_ID, branchId);
        return branchId;
    }

    /**
     * Logs a first branch that has sent nothing, in place of the {@link FirstHandshake}. A target that has received
     * anything is on another branch, so the loss is still detected when the link returns.
     */
    public void logEmptyBranch() {
        if (state.getValue(HeaderField.BRANCH_ID) == StreamPosition.NO_BRANCH) {
            state.setValue(HeaderField.BRANCH_ID, EMPTY_BRANCH_ID);
        }
    }

    /** Returns a timestamp up to which this history holds every write that this site has sent. */
    long computeRetainedTimestamp(long knownStreamId) {
        if (knownStreamId > state.getValue(HeaderField.OUTBOUND_STREAM_ID)) {
            // The forgotten stream may have started from an older copy than this one.
            return 0;
        }
        return state.getValue(isTargetVerified() ? HeaderField.HYBRID_CLOCK : HeaderField.BRANCH_END_TIMESTAMP);
    }

    /** Takes a stream ID above both the present one and {@code knownStreamId}, which fences them at the target. */
    void replaceStream(long knownStreamId, boolean hasStartedEmpty) {
        long highestId = Math.max(knownStreamId, state.getValue(HeaderField.OUTBOUND_STREAM_ID));
        long streamId = createIdAfter(highestId) & ~STARTED_EMPTY_FLAG;
        state.setValue(HeaderField.OUTBOUND_STREAM_ID, hasStartedEmpty ? streamId | STARTED_EMPTY_FLAG : streamId);
        state.setValue(HeaderField.STREAM_START, getLoggedBranchEnd());
        state.setValue(HeaderField.RECOVERY_EPOCH, state.getLog().getRecoveryEpoch());
    }

    private StreamOffer.Predecessor getPredecessor() {
        return new StreamOffer.Predecessor(state.getValue(HeaderField.BRANCH_ID), getLoggedBranchEnd());
    }

    /** Returns the highest sequence that this history can have sent. */
    private long getLoggedBranchEnd() {
        long limit = state.getValue(HeaderField.BRANCH_LIMIT);
        return limit == NO_LIMIT ? state.getValue(HeaderField.LAST_SEQUENCE) : limit - 1;
    }

    private long createIdAfter(long id) {
        return ((getGeneration(id) + 1) << Integer.SIZE)
                | Integer.toUnsignedLong(state.getContext().getRandom().nextInt());
    }
}
