package io.twinsite.server.gateway;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.scheduler.MemoryBudget;
import io.twinsite.server.gateway.ForwardedFrames.Endpoint;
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
    private final Map<Endpoint, List<ForwardedCall>> unsentCalls = new HashMap<>();
    private final ByteWriter frame = new ByteWriter();
    private final Map<Long, ForwardedCall> callsById = new HashMap<>();
    private boolean isCheckScheduled;

    /** A random start keeps a response to an earlier process from matching a call. */
    private long nextId = ThreadLocalRandom.current().nextLong();

    private static final class ForwardedCall {
        final long id;
        final DocumentCall call;
        final NodeId leader;
        final int partition;
        final LeaderRouter.Policy policy;
        final int sizeBytes;
        int checkCount;

        @Nullable
        BooleanSupplier isLeaderLost;

        ForwardedCall(long id, DocumentCall call, NodeId leader, int partition) {
            this.id = id;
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
        var forwarded = new ForwardedCall(nextId++, call, leader, partition);
        budget.reserveBytes(forwarded.sizeBytes);
        callsById.put(forwarded.id, forwarded);
        unsentCalls
                .computeIfAbsent(new Endpoint(leader, partition % shardCount), _ -> new ArrayList<>())
                .add(forwarded);
    }

    void sendRequests() {
        unsentCalls.forEach(this::sendFrames);
        unsentCalls.clear();
        scheduleCheck();
    }

    void receiveResponses(ByteReader reader) {
        while (reader.hasRemaining()) {
            endCall(reader.readLong(), ForwardedFrames.readResponse(reader));
        }
    }

    void onConnected(NodeId peer, int shardCount) {
        shardCounts.put(peer, shardCount);
    }

    void onDisconnected(NodeId peer) {
        List.copyOf(callsById.values()).forEach(forwarded -> {
            if (forwarded.leader.equals(peer)) {
                abandonCall(forwarded, "closed the connection");
            }
        });
    }

    private void sendFrames(Endpoint endpoint, List<ForwardedCall> calls) {
        for (int startIndex = 0, endIndex = 0; startIndex < calls.size(); startIndex = endIndex) {
            frame.clear();
            for (; endIndex < calls.size() && frame.getSize() < ForwardedFrames.TARGET_FRAME_BYTES; endIndex++) {
                frame.writeLong(calls.get(endIndex).id);
                ForwardedFrames.writeRequest(frame, calls.get(endIndex).call.request());
            }
            if (!host.sendFrame(endpoint.node(), endpoint.shardIndex(), FrameKind.FORWARDED_REQUESTS, frame)) {
                calls.subList(startIndex, endIndex).forEach(unsent -> endCall(unsent.id, null));
            }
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
        List.copyOf(callsById.values()).forEach(this::checkCall);
        scheduleCheck();
    }

    private void checkCall(ForwardedCall forwarded) {
        if (forwarded.isLeaderLost == null) {
            forwarded.isLeaderLost = host.watchLeader(forwarded.leader, forwarded.partition, forwarded.policy);
        }
        var timeout = forwarded.policy.callTimeout();
        if (forwarded.isLeaderLost.getAsBoolean()) {
            abandonCall(forwarded, "lost leadership and did not answer");
        } else if (forwarded.checkCount++ >= timeout.toNanos() / LeaderRouter.LEADER_CHECK_INTERVAL.toNanos()) {
            endCall(forwarded.id, createFailure(forwarded, "did not answer: timeout_ms=" + timeout.toMillis()));
        }
    }

    private void abandonCall(ForwardedCall forwarded, String reason) {
        endCall(forwarded.id, forwarded.policy.isIdempotent() ? null : createFailure(forwarded, reason));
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
