package io.twinsite.recovery.resync;

import io.twinsite.model.StreamPosition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.RecoveryState;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.replication.MergeState;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.PartitionHeader;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Delays a leadership's first outbound handshake until it is known whether this side went backward (rule 10).
 *
 * <p>Only the other site's offer reveals that this side has forgotten writes which it had received. A write that was
 * sent before that offer could replace one of them without a conflict record.
 *
 * <p>A partition that started empty also does not serve until it holds what the other site held.
 * The durable proof is its first logged branch. The handshake that logs it waits until the other site's stream has
 * arrived up to the sequence in its answer, or until a merge has started, which has its own refusals.
 * verification/models/empty-partition shows why the handshake alone is not enough.
 */
public final class FirstHandshake {
    public static final Response.Failure REFUSAL = new Response.Failure(
            ErrorCode.OVERLOADED,
            "the partition started empty and waits for the other site, which may hold its documents;"
                    + " connect the sites, or see `twinsite site serve-empty`");

    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final LeaderState state;
    private boolean hasAcceptedOffer;
    private boolean isPollScheduled;
    private @Nullable PendingHandshake pendingHandshake;

    private record PendingHandshake(StreamPosition position, Runnable completion) {}

    public FirstHandshake(LeaderState state) {
        this.state = state;
    }

    /** See {@link MergeState#isAwaitingProof}. */
    public static boolean isAwaited(LeaderState state) {
        return MergeState.isAwaitingProof(state.getCommitted().getHeader(), state.getLog());
    }

    /** Returns whether {@code header} is that of a partition which is being rebuilt because it started empty. */
    public static boolean isAwaitingCopy(PartitionHeader header) {
        return isAwaitingCopy(
                header.getValue(HeaderField.RECOVERY_STATE), header.getValue(HeaderField.OUTBOUND_STREAM_ID));
    }

    static boolean isAwaitingCopy(LeaderState state) {
        return isAwaitingCopy(
                state.getValue(HeaderField.RECOVERY_STATE), state.getValue(HeaderField.OUTBOUND_STREAM_ID));
    }

    private static boolean isAwaitingCopy(RecoveryState recoveryState, long outboundStreamId) {
        return recoveryState == RecoveryState.REBUILDING && StreamIdentity.hasStartedEmpty(outboundStreamId);
    }

    /** Signals that this side's checkpoint was compared with the other site's log. */
    public void recordAcceptedOffer() {
        hasAcceptedOffer = true;
        if (pendingHandshake != null) {
            schedulePoll(0);
        }
    }

    /** Runs {@code completion} once the handshake that {@code position} answers may complete, unless another follows. */
    public void scheduleCompletion(StreamPosition position, Runnable completion) {
        pendingHandshake = new PendingHandshake(position, completion);
        pollCompletion();
    }

    private void pollCompletion() {
        PendingHandshake handshake = pendingHandshake;
        if (handshake == null || !hasAcceptedOffer) {
            return;
        }
        if (isAwaitingStream(handshake.position())) {
            schedulePoll(POLL_INTERVAL_NANOS);
        } else {
            pendingHandshake = null;
            handshake.completion().run();
        }
    }

    private void schedulePoll(long delayNanos) {
        if (!isPollScheduled) {
            isPollScheduled = true;
            state.startTimer(delayNanos, () -> {
                isPollScheduled = false;
                pollCompletion();
            });
        }
    }

    private boolean isAwaitingStream(StreamPosition position) {
        return isAwaited(state)
                && !state.getValue(HeaderField.RECOVERY_STATE).hasLostHistory()
                && state.getValue(HeaderField.CHECKPOINT) < position.reverseSequence();
    }
}
