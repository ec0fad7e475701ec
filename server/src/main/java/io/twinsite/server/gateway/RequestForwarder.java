package io.twinsite.server.gateway;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.scheduler.MemoryBudget;
import io.twinsite.server.gateway.ForwardedFrames.Endpoint;
import io.twinsite.server.gateway.ForwardedFrames.NumberedRequest;
import io.twinsite.server.gateway.ForwardedFrames.NumberedResponse;
import io.twinsite.shard.admission.RequestSizes;
import io.twinsite.shard.peer.FrameKind;
import io.twinsite.shard.peer.NodeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Sends one shard's calls to the nodes that lead their partitions, and ends those that get no response. */
final class RequestForwarder {
    private final GatewayHost host;
    private final MemoryBudget budget;
    private final BiConsumer<DocumentCall, @Nullable Response> completer;
    private final Map<NodeId, Integer> shardCounts = new HashMap<>();
    private final Map<Endpoint, List<NumberedRequest>> unsentRequests = new HashMap<>();
    private final Map<Long, ForwardedCall> callsById = new HashMap<>();
    private boolean isCheckScheduled;

    /** A random start keeps a response to an earlier process from matching a call. */
    private long nextId = ThreadLocalRandom.current().nextLong();

    private static final class ForwardedCall {
        final DocumentCall call;
        final NodeId leader;
        final int partition;
        final LeaderRouter.Policy policy;
        final int sizeBytes;
        int checkCount;

        @Nullable
        BooleanSupplier isLeaderLost;

        ForwardedCall(DocumentCall call, NodeId leader, int partition) {
            this.call = call;
            this.leader = leader;
            this.partition = partition;
            policy = DocumentGateway.selectPolicy(call.request());
            sizeBytes = call.request() instanceof Request.Get
                    ? DocumentCall.MAX_BODY_BYTES
                    : RequestSizes.estimateHeapBytes(call.request());
        }
    }

    /** {@code budget} bounds the bytes that the calls can add to the connections, which also carry replication. */
    RequestForwarder(GatewayHost host, MemoryBudget budget, BiConsumer<DocumentCall, @Nullable Response> completer) {
        this.host = host;
        this.budget = budget;
        this.completer = completer;
    }

    /** Queues {@code call} until {@link #sendRequests}. */
    void addCall(DocumentCall call, NodeId leader, int partition) {
        Integer shardCount = shardCounts.get(leader);
        if (shardCount == null || !budget.hasCapacity()) {
            completer.accept(call, null);
            return;
        }
        var forwarded = new ForwardedCall(call, leader, partition);
        budget.reserveBytes(forwarded.sizeBytes);
        callsById.put(nextId, forwarded);
        var endpoint = new Endpoint(leader, partition % shardCount);
        List<NumberedRequest> requests = unsentRequests.computeIfAbsent(endpoint, _ -> new ArrayList<>());
        requests.add(new NumberedRequest(nextId++, call.request()));
        if (requests.size() == ForwardedFrames.MAX_ITEM_COUNT) {
            sendFrame(endpoint, unsentRequests.remove(endpoint));
        }
    }

    void sendRequests() {
        unsentRequests.forEach(this::sendFrame);
        unsentRequests.clear();
        scheduleCheck();
    }

    void receiveResponses(List<NumberedResponse> responses) {
        responses.forEach(response -> endCall(response.id(), response.response()));
    }

    void onConnected(NodeId peer, int shardCount) {
        shardCounts.put(peer, shardCount);
    }

    void onDisconnected(NodeId peer) {
        Map.copyOf(callsById).forEach((id, forwarded) -> {
            if (forwarded.leader.equals(peer)) {
                abandonCall(id, forwarded, "closed the connection");
            }
        });
    }

    private void sendFrame(Endpoint endpoint, List<NumberedRequest> requests) {
        byte[] frame = RpcCodec.encodeValue(new ForwardedFrames.Requests(requests));
        if (!host.sendFrame(endpoint.node(), endpoint.shardIndex(), FrameKind.FORWARDED_REQUESTS, frame)) {
            requests.forEach(request -> endCall(request.id(), null));
        }
    }

    private void scheduleCheck() {
        if (!isCheckScheduled && !callsById.isEmpty()) {
            isCheckScheduled = true;
            var _ = host.getExecutor()
                    .schedule(this::checkCalls, LeaderRouter.LEADER_CHECK_INTERVAL.toNanos(), NANOSECONDS);
        }
    }

    private void checkCalls() {
        isCheckScheduled = false;
        Map.copyOf(callsById).forEach(this::checkCall);
        scheduleCheck();
    }

    private void checkCall(long id, ForwardedCall forwarded) {
        if (forwarded.isLeaderLost == null) {
            forwarded.isLeaderLost = host.watchLeader(forwarded.leader, forwarded.partition, forwarded.policy);
        }
        var timeout = forwarded.policy.callTimeout();
        if (forwarded.isLeaderLost.getAsBoolean()) {
            abandonCall(id, forwarded, "lost leadership and did not answer");
        } else if (forwarded.checkCount++ >= timeout.toNanos() / LeaderRouter.LEADER_CHECK_INTERVAL.toNanos()) {
            endCall(id, createFailure(forwarded, "did not answer: timeout_ms=" + timeout.toMillis()));
        }
    }

    private void abandonCall(long id, ForwardedCall forwarded, String reason) {
        endCall(id, forwarded.policy.isIdempotent() ? null : createFailure(forwarded, reason));
    }

    private static Response createFailure(ForwardedCall forwarded, String reason) {
        String context = LeaderRouter.describeFailure(
                forwarded.leader.site(), forwarded.partition, forwarded.leader + " " + reason);
        return forwarded.policy.isIdempotent()
                ? new Response.Failure(ErrorCode.NOT_LEADER, LeaderRouter.UNREACHABLE_PREFIX + context)
                : new Response.Failure(ErrorCode.AMBIGUOUS, LeaderRouter.AMBIGUOUS_PREFIX + context);
    }

    private void endCall(long id, @Nullable Response response) {
        ForwardedCall forwarded = callsById.remove(id);
        if (forwarded != null) {
            budget.releaseBytes(forwarded.sizeBytes);
            completer.accept(forwarded.call, response);
        }
    }
}
