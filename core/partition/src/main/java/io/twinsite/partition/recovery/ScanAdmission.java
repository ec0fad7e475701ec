package io.twinsite.partition.recovery;

import io.twinsite.model.Limits;
import io.twinsite.partition.proposal.CommitListener;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.shard.MergeSpace;
import io.twinsite.partition.shard.ShardContext;
import io.twinsite.partition.state.HeaderField;
import java.util.concurrent.TimeUnit;

/**
 * Charges one partition's merge scan to the budget of its shard: until the commit, which bounds memory, or on a full
 * disk until the trim, which also bounds the use of the reserve.
 */
final class ScanAdmission {
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** The engine also receives the pages of the other replicas' leaders. */
    private static final long HEADROOM_BYTES = 3L * Limits.MAX_BODY_BYTES;

    private final LeaderState state;
    private final ShardContext context;
    private long untrimmedBytes;
    private long untrimmedSequence;

    ScanAdmission(LeaderState state) {
        this.state = state;
        this.context = state.getContext();
    }

    // A committed page stays on the heap until the engine flushes the mutation log.
    boolean canSendPage() {
        return context.getMergeScanBytes().isAvailable()
                && untrimmedBytes == 0
                && context.getStorage().hasRoomFor(/* pendingBytes= */ 0, HEADROOM_BYTES)
                && getSpace() != MergeSpace.NONE;
    }

    /** Charges the mutation that was appended last. */
    void chargeDocument(long contentBytes) {
        long sizeBytes = LeaderState.REQUEST_OVERHEAD_BYTES + contentBytes;
        var budget = context.getMergeScanBytes();
        budget.acquire(sizeBytes);
        if (getSpace() == MergeSpace.AMPLE) {
            state.addCommitListener(CommitListener.ofEitherOutcome(() -> budget.release(sizeBytes)));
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
        if (state.isClosed()
                || state.getCommitted().getHeader().getValue(HeaderField.TRIMMED_SEQUENCE) >= untrimmedSequence) {
            context.getMergeScanBytes().release(untrimmedBytes);
            untrimmedBytes = 0;
            return;
        }
        if (!state.getLog().isTransferringLeadership()) {
            state.logValue(HeaderField.TRIMMED_SEQUENCE);
        }
        schedulePoll();
    }
}
