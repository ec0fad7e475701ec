package io.twinsite.partition.proposal;

import io.twinsite.model.Metadata;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Response.Failure;
import io.twinsite.partition.api.WriteCallback;
import io.twinsite.raft.ProposalOutcome;
import io.twinsite.raft.ReadIndexCallback;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Holds each reply until the state that it depends on is committed and the leadership is confirmed. */
public final class Replies {
    public static final Failure NOT_LEADER = new Failure(ErrorCode.NOT_LEADER, "this node does not lead the partition");
    public static final Failure AMBIGUOUS =
            new Failure(ErrorCode.AMBIGUOUS, "the partition's leader changed; the request may or may not take effect");

    private final LeaderState state;

    /** {@code activeState} counts the request as active until the reply, unless it is null. */
    private record CommitReply(
            Consumer<Response> callback,
            Response response,
            @Nullable LeaderState activeState) implements CommitListener {
        @Override
        public void onCommitted() {
            onResolved(ProposalOutcome.COMMITTED);
        }

        @Override
        public void onResolved(ProposalOutcome outcome) {
            if (activeState != null) {
                activeState.addActiveRequests(-1);
            }
            var failure = findFailure(outcome);
            callback.accept(failure == null ? response : failure);
        }
    }

    /** A reply that waits for two events in either order: the commit of the state it read, and a read-index. */
    private static final class ConfirmedReply implements CommitListener {
        private final Consumer<Response> callback;
        private Response response;
        private int remainingEventCount = 2;

        ConfirmedReply(Consumer<Response> callback, Response response) {
            this.callback = callback;
            this.response = response;
        }

        void completeEvent(boolean isSuccessful) {
            if (!isSuccessful) {
                response = NOT_LEADER;
            }
            if (--remainingEventCount == 0) {
                callback.accept(response);
            }
        }

        @Override
        public void onCommitted() {
            completeEvent(true);
        }

        @Override
        public void onLeadershipLost() {
            completeEvent(false);
        }
    }

    public Replies(LeaderState state) {
        this.state = state;
    }

    /** Answers a request that was evaluated on arrival. A failure appended nothing, so it needs a read-index. */
    public void sendResult(Consumer<Response> callback, Response response) {
        if (response instanceof Failure) {
            sendConfirmed(callback, response);
        } else {
            state.addActiveRequests(1);
            addReply(new CommitReply(callback, response, state));
        }
    }

    /** Answers a request that has read the newest state, and may be repeated. */
    public void sendConfirmed(Consumer<Response> callback, Response response) {
        var reply = new ConfirmedReply(callback, response);
        state.addCommitListener(reply);
        confirmLeadership(reply::completeEvent);
    }

    /** Like {@link #sendResult}, for a write or an import that has just stored {@code written}. */
    public void sendWritten(WriteCallback callback, Metadata written, boolean imported) {
        callback.prepareWrite(written, imported);
        state.addPreparedReply(callback, /* isDeferrable= */ imported);
    }

    static @Nullable Failure findFailure(ProposalOutcome outcome) {
        return switch (outcome) {
            case COMMITTED -> null;
            case DISCARDED -> NOT_LEADER;
            case PENDING, UNKNOWN -> AMBIGUOUS;
        };
    }

    /** Answers a request whose effects are in the open entry. */
    public void sendAfterCommit(Consumer<Response> callback, Response response) {
        addReply(new CommitReply(callback, response, null));
    }

    private void addReply(CommitReply reply) {

        if (reply.response() instanceof Response.Written written && written.imported()) {
            state.addDeferrableCommitListener(reply);
        } else {
            state.addCommitListener(reply);
        }
    }

    /** Requests a read-index, and charges the wait to the shard's memory budget. */
    public void confirmLeadership(ReadIndexCallback callback) {
        var resourceLimits = state.getContext().getResourceLimits();
        state.addActiveRequests(1);
        resourceLimits.addPendingBytes(LeaderState.REQUEST_OVERHEAD_BYTES);
        state.getLog().requestReadIndex(isConfirmed -> {
            state.addActiveRequests(-1);
            resourceLimits.addPendingBytes(-LeaderState.REQUEST_OVERHEAD_BYTES);
            callback.onReadIndex(isConfirmed && !state.isClosed());
        });
    }
}
