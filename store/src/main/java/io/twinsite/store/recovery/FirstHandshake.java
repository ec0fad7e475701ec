package io.twinsite.store.recovery;

import io.twinsite.model.StreamPosition;
import io.twinsite.raft.ReplicatedLog;
import io.twinsite.store.api.ErrorCode;
import io.twinsite.store.api.RecoveryState;
import io.twinsite.store.api.Response;
import io.twinsite.store.proposal.LeaderState;
import io.twinsite.store.state.HeaderField;
import io.twinsite.store.state.PartitionHeader;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/**
 * Keeps a partition that started empty from serving until it holds what the other site held (rule 10).
 *
 * <p>The durable proof is the partition's first logged branch. The handshake that logs it is delayed until the other
 * site's stream has arrived up to the sequence in its answer, or until a merge has started, which has its own refusals.
 * experiments/empty-partition-model shows why the handshake alone is not enough.
 */
public final class FirstHandshake {
    public static final Response.Failure REFUSAL = new Response.Failure(
            ErrorCode.OVERLOADED,
            "the partition started empty and waits for the other site, which may hold its documents;"
                    + " connect the sites, or see `twinsite site serve-empty`");

    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final LeaderState state;
    private boolean hasAcceptedOffer;
    private long answerCount;

    public FirstHandshake(LeaderState state) {
        this.state = state;
    }

    /** Returns whether the replica with the committed {@code header} has neither a proof nor an override. */
    public static boolean isAwaited(PartitionHeader header, ReplicatedLog log) {
        return header.getValue(HeaderField.BRANCH_ID) == StreamPosition.NO_BRANCH && log.isProofRequired();
    }

    public static boolean isAwaited(LeaderState state) {
        return isAwaited(state.getCommitted().getHeader(), state.getLog());
    }

    /** Returns whether {@code header} is that of a partition which is being rebuilt, and was empty before. */
    public static boolean isAwaitingCopy(ToLongFunction<HeaderField> header) {
        boolean hasCopyBegun = header.applyAsLong(HeaderField.MERGE_RECEIVE_STEP) != MergeStep.WAITING;
        return header.applyAsLong(HeaderField.RECOVERY_STATE) == RecoveryState.REBUILDING.getCode()
                && header.applyAsLong(hasCopyBegun ? HeaderField.COPY_START_CHANGE : HeaderField.CHANGE_SEQUENCE) == 0;
    }

    public void recordAcceptedOffer() {
        hasAcceptedOffer = true;
    }

    /** Runs {@code completion} once the handshake that {@code position} answers may complete, unless another follows. */
    public void scheduleCompletion(StreamPosition position, Runnable completion) {
        pollCompletion(++answerCount, position, completion);
    }

    private void pollCompletion(long answerNumber, StreamPosition position, Runnable completion) {
        if (answerNumber != answerCount) {
            return;
        }
        if (mayComplete(position)) {
            completion.run();
        } else {
            state.startTimer(POLL_INTERVAL_NANOS, () -> pollCompletion(answerNumber, position, completion));
        }
    }

    private boolean mayComplete(StreamPosition position) {
        if (!isAwaited(state)
                || RecoveryState.fromCode(state.getValue(HeaderField.RECOVERY_STATE))
                        .hasLostHistory()) {
            return true;
        }
        // An earlier release reports no sequence, but its offer reveals every write that it has trimmed.
        return position.hasReverseSequence()
                ? state.getValue(HeaderField.CHECKPOINT) >= position.reverseSequence()
                : hasAcceptedOffer;
    }
}
