package io.twinsite.partition.lock;

import io.twinsite.partition.api.Response;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.proposal.Replies;
import io.twinsite.partition.shard.TimerQueue;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Delays the CAS mismatches of one document while a retry could not succeed, so that CAS loops do not spin (rule 5).
 * The writes have already failed, and nothing of them is replicated.
 */
final class HeldMismatches {
    private static final long MAX_HOLD_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final LeaderState state;
    private final Replies replies;

    // Invariant: the timers are due in the order of this queue.
    private final ArrayDeque<HeldReply> heldReplies = new ArrayDeque<>(0);

    private record HeldReply(Consumer<Response> callback, Response.Failure mismatch, TimerQueue.Timer timer) {}

    HeldMismatches(LeaderState state, Replies replies) {
        this.state = state;
        this.replies = replies;
    }

    void holdReply(Consumer<Response> callback, Response.Failure mismatch) {
        heldReplies.add(new HeldReply(callback, mismatch, state.startTimer(MAX_HOLD_NANOS, this::sendOldestReply)));
        state.getContext().getResourceLimits().addDeferredReplies(1);
    }

    void sendReplies() {
        for (int remainingCount = heldReplies.size(); remainingCount > 0; remainingCount--) {
            sendOldestReply();
        }
    }

    /** Answers the waiting clients at the end of the leadership, when no read-index can confirm a mismatch. */
    void close() {
        while (!heldReplies.isEmpty()) {
            removeOldestReply().callback().accept(Replies.NOT_LEADER);
        }
    }

    private void sendOldestReply() {
        var reply = removeOldestReply();
        replies.sendResult(reply.callback(), reply.mismatch());
    }

    private HeldReply removeOldestReply() {
        var reply = heldReplies.remove();
        state.getContext().getTimers().cancelTimer(reply.timer());
        state.getContext().getResourceLimits().addDeferredReplies(-1);
        return reply;
    }
}
