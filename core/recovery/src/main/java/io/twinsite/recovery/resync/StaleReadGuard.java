package io.twinsite.recovery.resync;

import io.twinsite.model.PeerReachability;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.PartitionMode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.proposal.Replies;
import io.twinsite.partition.replication.MergeState;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Keeps a partition that went backward from answering out of its old documents while the other site is reachable (rule
 * 10). Old disks look like any restart, so a partition that may have gone backward first waits for both streams'
 * handshakes.
 */
public final class StaleReadGuard {
    /** The time that a restarted replica allows for the first frame from the other site. */
    private static final long CONNECT_TIMEOUT_MILLIS = 1000;

    /** The same for the new leader of a partition that is known to lack writes. */
    private static final long MERGE_CONNECT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** A request that has waited this long is refused, so that it takes no effect after its client has given up. */
    private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final Response.Failure RECOVERING = new Response.Failure(
            ErrorCode.OVERLOADED,
            "the partition has lost recent writes and is merging with the other site; retry later");

    private static final Response.Failure LOSS_REPORTED = new Response.Failure(
            ErrorCode.OVERLOADED,
            "the partition has lost recent writes, and waits for a leader at the other site, which holds them;"
                    + " start that site's nodes, or run `twinsite cluster recover` there");

    private static final Response.Failure HANDSHAKE_PENDING = new Response.Failure(
            ErrorCode.OVERLOADED,
            "the partition has restarted and is comparing its position with the other site; retry later");

    private final LeaderState state;
    private final MergeState merge;
    private final BiConsumer<Request, Consumer<Response>> dispatcher;
    private final ArrayDeque<WaitingRequest> waitingRequests = new ArrayDeque<>();
    private final long startNanos;
    private final boolean mayHaveRegressed;
    private PeerReachability reachability = PeerReachability.NONE;
    private boolean isInboundCompared;
    private boolean isOutboundCompared;
    private boolean isPollScheduled;

    /** Whether a replica at the other site has shown a loss. It counts until the handshakes decide. */
    private boolean isLossReported;

    private record WaitingRequest(Request request, Consumer<Response> callback, long arrivalNanos) {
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
        this.startNanos = state.getContext().getMonotonicNanos();
        this.mayHaveRegressed = state.mayHaveRegressed();
    }

    /** Delays or refuses {@code request} if its answer could come from an old document, and returns whether it did. */
    public boolean interceptRequest(Request request, Consumer<Response> callback) {
        if (!dependsOnDocument(request)) {
            return false;
        }
        if (isStale()) {
            callback.accept(merge.isIncomplete() ? RECOVERING : LOSS_REPORTED);
        } else {
            var waiting =
                    new WaitingRequest(request, callback, state.getContext().getMonotonicNanos());
            waitingRequests.add(waiting);
            state.getContext().getResourceLimits().addPendingBytes(waiting.estimateSizeBytes());
            schedulePoll();
        }
        return true;
    }

    /** Returns whether reads are refused until a leader at the other site starts the merge. */
    public boolean isAwaitingPeerLeader() {
        return isStale() && !merge.isIncomplete();
    }

    /** Signals that this side's checkpoint was compared with the other site's log. */
    public void onInboundHandshake() {
        isInboundCompared = true;
    }

    /** Signals that the other site's checkpoint was compared with this side's log. */
    public void onOutboundHandshake() {
        isOutboundCompared = true;
    }

    /** Returns whether a replica at the other site, with or without a leader, could still show a loss. */
    public boolean needsPeerProgress() {
        return isHandshakePending()
                && reachability != PeerReachability.NONE
                && !isLossReported
                && !merge.isIncomplete()
                && !FirstHandshake.isAwaited(state);
    }

    /** Signals that a replica at the other site knows of mutations that this side has forgotten. */
    public void onLossReported() {
        isLossReported = true;
    }

    public void setPeerReachability(PeerReachability reachability) {
        this.reachability = reachability;
    }

    /** Answers the waiting requests at the end of the leadership. */
    public void close() {
        releaseRequests(0, (_, callback) -> callback.accept(Replies.NOT_LEADER));
    }

    /** Returns {@link PartitionMode#NORMAL} unless requests must pass {@link #interceptRequest}. */
    public PartitionMode getMode() {
        if (isStale()) {
            return PartitionMode.STALE;
        }
        // A scheduled poll means that requests are waiting, which no other may overtake.
        return isPollScheduled || isAwaitingHandshake() ? PartitionMode.AWAITING_HANDSHAKE : PartitionMode.NORMAL;
    }

    private boolean isStale() {
        return (merge.isIncomplete() || (isLossReported && isHandshakePending()))
                && (reachability != PeerReachability.NONE || getNanosSince(startNanos) < MERGE_CONNECT_TIMEOUT_NANOS);
    }

    private boolean isHandshakePending() {
        return mayHaveRegressed && !(isInboundCompared && isOutboundCompared);
    }

    private boolean isAwaitingHandshake() {
        // Time as a follower counts toward the timeout, because the process could connect meanwhile.
        return isHandshakePending()
                && (reachability == PeerReachability.LEADER
                        || state.getLog().getMillisSinceFirstLeader() < CONNECT_TIMEOUT_MILLIS);
    }

    private void schedulePoll() {
        if (!isPollScheduled && !waitingRequests.isEmpty()) {
            isPollScheduled = true;
            state.startTimer(POLL_INTERVAL_NANOS, this::pollRequests);
        }
    }

    private void pollRequests() {
        isPollScheduled = false;
        if (isAwaitingHandshake()) {
            releaseRequests(REQUEST_TIMEOUT_NANOS, (_, callback) -> callback.accept(HANDSHAKE_PENDING));
            schedulePoll();
        } else {
            releaseRequests(0, dispatcher);
        }
    }

    private void releaseRequests(long minAgeNanos, BiConsumer<Request, Consumer<Response>> handler) {
        while (!waitingRequests.isEmpty()
                && getNanosSince(waitingRequests.element().arrivalNanos()) >= minAgeNanos) {
            var waiting = waitingRequests.remove();
            state.getContext().getResourceLimits().addPendingBytes(-waiting.estimateSizeBytes());
            handler.accept(waiting.request(), waiting.callback());
        }
    }

    private long getNanosSince(long monotonicNanos) {
        return state.getContext().getMonotonicNanos() - monotonicNanos;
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
