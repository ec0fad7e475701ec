package io.twinsite.recovery.resync;

import io.twinsite.model.Limits;
import io.twinsite.partition.proposal.CommitListener;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.shard.MergeSpace;
import io.twinsite.partition.shard.ShardContext;
import io.twinsite.partition.state.HeaderField;
import java.util.concurrent.TimeUnit;

/**
 * Charges one partition's merge scan to the memory budget of its shard: until the commit, or for {@link UnloggedDocuments}
 * until the trim.
 */
final class ScanAdmission {
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** The engine also receives the pages of the other replicas' leaders. */
    private static final long HEADROOM_BYTES = 3L * Limits.MAX_BODY_BYTES;

    private final LeaderState state;
    private final ShardContext context;
    private final Runnable trimListener;
    private long untrimmedBytes;
    private long untrimmedSequence;

    ScanAdmission(LeaderState state, Runnable trimListener) {
        this.trimListener = trimListener;
        this.state = state;
        this.context = state.getContext();
    }

    // A committed page stays on the heap until the engine flushes the mutation log.
    boolean canSendPage() {
        return context.getResourceLimits().getMergeScans().hasCapacity()
                && untrimmedBytes == 0
                && context.getStorage().hasRoomFor(/* pendingBytes= */ 0, HEADROOM_BYTES)
                && getSpace() != MergeSpace.NONE;
    }

    /** An uncommitted trim suffices, because it precedes every later entry, and no session resumes below it. */
    boolean isAwaitingTrim() {
        return state.getValue(HeaderField.TRIMMED_SEQUENCE) < untrimmedSequence;
    }

    /** The scans can fill their budget before the next measurement shows that a disk has become full. */
    boolean hasSpaceForCopies() {
        return getSpace() == MergeSpace.AMPLE
                && context.hasDiskHeadroom(
                        state.getCommitted().getPartition(),
                        context.getResourceLimits().getMergeScans().getLimitBytes());
    }

    /** Charges the mutation that was appended last. */
    void chargeDocument(long contentBytes, boolean isLogged) {
        long sizeBytes = LeaderState.REQUEST_OVERHEAD_BYTES + contentBytes;
        var budget = context.getResourceLimits().getMergeScans();
        budget.reserveBytes(sizeBytes);
        if (isLogged) {
            state.addCommitListener(CommitListener.ofEitherOutcome(() -> budget.releaseBytes(sizeBytes)));
            return;
        }
        if (untrimmedBytes == 0) {
            schedulePoll();
        }
        untrimmedBytes += sizeBytes;
        untrimmedSequence = state.getValue(HeaderField.LAST_SEQUENCE);
    }

    private MergeSpace getSpace() {
        return context.getMergeSpace(state.getCommitted().getPartition());
    }

    private void schedulePoll() {
        context.getTimers().startTimer(POLL_INTERVAL_NANOS, this::releaseIfTrimmed);
    }

    private void releaseIfTrimmed() {
        if (!state.isClosed() && isAwaitingTrim()) {
            schedulePoll();
            return;
        }
        context.getResourceLimits().getMergeScans().releaseBytes(untrimmedBytes);
        untrimmedBytes = 0;
        trimListener.run();
    }
}
