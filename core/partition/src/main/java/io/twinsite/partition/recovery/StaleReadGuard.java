package io.twinsite.partition.recovery;

import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.proposal.Replies;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Keeps a partition that went backward from answering out of its old documents while the other site is reachable (rule
 * 10). Restored disks look like any restart, so after a restart such requests first wait for both streams' handshakes.
 */
public final class StaleReadGuard {
    private static final long HANDSHAKE_TIMEOUT_MILLIS = 1000;
    /** Outlasts an election at the other site. */
    private static final long LINK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final Response.Failure RECOVERING = new Response.Failure(
            ErrorCode.OVERLOADED,
            "the partition has lost recent writes and is merging with the other site; retry later");

    private final LeaderState state;
    private final MergeState merge;
    private final BiConsumer<Request, Consumer<Response>> dispatcher;
    private final ArrayDeque<WaitingRequest> waitingRequests = new ArrayDeque<>();
    private boolean isWaiting;
    private boolean isInboundCompared;
    private boolean isOutboundCompared;
    private long lastContactNanos;

    private record WaitingRequest(Request request, Consumer<Response> callback) {
        int estimateSizeBytes() {
            return LeaderState.REQUEST_OVERHEAD_BYTES
                    + (request instanceof Request.Write write ? countBodyBytes(write.update()) : 0);
        }
    }

    /** {@code dispatcher} receives each waiting request again when the wait ends. */
    public StaleReadGuard(LeaderState state, MergeState merge, BiConsumer<Request, Consumer<Response>> dispatcher) {
        this.state = state;
        this.merge = merge;
        this.dispatcher = dispatcher;
        this.lastContactNanos = state.getContext().getMonotonicNanos();
        // Time as a follower counts, because that leader was waiting or had already compared its position.
        long remainingMillis = HANDSHAKE_TIMEOUT_MILLIS - state.getLog().getMillisSinceFirstLeader();
        if (remainingMillis > 0) {
            isWaiting = true;
            state.startTimer(TimeUnit.MILLISECONDS.toNanos(remainingMillis), this::endWait);
        }
    }

    /** Delays or refuses {@code request} if its answer could come from an old document, and returns whether it did. */
    public boolean interceptRequest(Request request, Consumer<Response> callback) {
        boolean isStale =
                merge.isIncomplete() && state.getContext().getMonotonicNanos() - lastContactNanos < LINK_TIMEOUT_NANOS;
        if (!(isStale || isWaiting) || !dependsOnDocument(request)) {
            return false;
        }
        if (isStale) {
            callback.accept(RECOVERING);
        } else {
            waitingRequests.add(new WaitingRequest(request, callback));
            state.getContext()
                    .getResourceLimits()
                    .addPendingBytes(waitingRequests.getLast().estimateSizeBytes());
        }
        return true;
    }

    /** Signals that this side's checkpoint was compared with the other site's log. */
    public void onInboundHandshake() {
        isInboundCompared = true;
        onHandshake();
    }

    /** Signals that the other site's checkpoint was compared with this side's log. */
    public void onOutboundHandshake() {
        isOutboundCompared = true;
        onHandshake();
    }

    /** Signals that the partition's leader at the other site is reachable. */
    public void recordContact() {
        lastContactNanos = state.getContext().getMonotonicNanos();
    }

    /** Answers the waiting requests at the end of the leadership. */
    public void close() {
        releaseRequests((_, callback) -> callback.accept(Replies.NOT_LEADER));
    }

    private void onHandshake() {
        recordContact();
        if (isWaiting && isInboundCompared && isOutboundCompared) {
            state.startTimer(0, this::endWait);
        }
    }

    private void endWait() {
        releaseRequests(dispatcher);
    }

    private void releaseRequests(BiConsumer<Request, Consumer<Response>> handler) {
        isWaiting = false;
        while (!waitingRequests.isEmpty()) {
            var waiting = waitingRequests.remove();
            state.getContext().getResourceLimits().addPendingBytes(-waiting.estimateSizeBytes());
            handler.accept(waiting.request(), waiting.callback());
        }
    }

    private static boolean dependsOnDocument(Request request) {
        return request instanceof Request.Write write
                ? write.condition().kind() != Condition.Kind.NONE
                        || write.update().keepsContent()
                : !(request instanceof Request.Unlock);
    }

    private static int countBodyBytes(Update update) {
        return switch (update) {
            case Update.Put put -> put.body().length;
            case Update.Edit edit -> edit.body() == null ? 0 : edit.body().length;
            case Update.Patch patch -> patch.countBodyBytes();
            case Update.Delete _, Update.Increment _ -> 0;
        };
    }
}
