package io.twinsite.server.gateway;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.twinsite.partition.api.Response;
import io.twinsite.scheduler.MemoryBudget;
import io.twinsite.server.gateway.ForwardedFrames.Endpoint;
import io.twinsite.server.gateway.ForwardedFrames.NumberedRequest;
import io.twinsite.server.gateway.ForwardedFrames.NumberedResponse;
import io.twinsite.server.peer.ClusterRpc;
import io.twinsite.server.peer.PeerConnection;
import io.twinsite.server.peer.PeerListener;
import io.twinsite.shard.peer.FrameKind;
import io.twinsite.shard.peer.NodeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jctools.queues.atomic.MpscUnboundedAtomicArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Executes the {@link DocumentCall}s of one shard's partitions, and those that other nodes forward to it. Calls, frames
 * and responses each pass to the next thread or node in batches. Confined to the shard's thread.
 */
final class ShardGateway implements PeerListener {
    private static final int QUEUE_CHUNK_LENGTH = 1024;

    private final GatewayHost host;
    private final int partitionCount;
    private final LocalBatch localBatch;
    private final RequestForwarder forwarder;

    // Bounded by the HTTP connections, each of which has one call at a time.
    private final Queue<DocumentCall> newCalls = new MpscUnboundedAtomicArrayQueue<>(QUEUE_CHUNK_LENGTH);

    private final AtomicBoolean isStartScheduled = new AtomicBoolean();
    private final Runnable startTask = this::startCalls;
    private final Runnable flushTask = this::flushResponses;
    private final Map<Executor, List<Runnable>> completionsByExecutor = new HashMap<>();
    private final Map<Endpoint, List<NumberedResponse>> responsesByEndpoint = new HashMap<>();
    private boolean isFlushScheduled;

    ShardGateway(GatewayHost host, int partitionCount, MemoryBudget shardMemory) {
        this.host = host;
        this.partitionCount = partitionCount;
        localBatch = new LocalBatch(host);
        forwarder = new RequestForwarder(host, shardMemory.createChild("forwarded_requests", 64), this::completeCall);
    }

    /** May be called from any thread. */
    void submitCall(DocumentCall call) {
        newCalls.add(call);
        if (!isStartScheduled.get() && !isStartScheduled.getAndSet(true)) {
            host.getExecutor().execute(startTask);
        }
    }

    @Override
    public void onFrame(PeerConnection connection, FrameKind kind, byte[] buffer, int length) {
        receiveFrame(
                new Endpoint(connection.getPeer(), connection.getPeerShard().index()), kind, buffer, length);
    }

    @Override
    public void onConnected(NodeId peer, int peerShardCount) {
        forwarder.onConnected(peer, peerShardCount);
    }

    @Override
    public void onDisconnected(NodeId peer) {
        forwarder.onDisconnected(peer);
    }

    void receiveFrame(Endpoint sender, FrameKind kind, byte[] buffer, int length) {
        if (kind == FrameKind.FORWARDED_RESPONSES) {
            forwarder.receiveResponses(RpcCodec.decodeValue(buffer, 0, length, ForwardedFrames.Responses.class)
                    .items());
            return;
        }
        for (NumberedRequest item : RpcCodec.decodeValue(buffer, 0, length, ForwardedFrames.Requests.class)
                .items()) {
            // The listener must not hold the body, because a write may wait for a lock.
            long id = item.id();
            localBatch.addRequest(item.request(), response -> addResponse(sender, new NumberedResponse(id, response)));
        }
        localBatch.submitRequests();
    }

    private void startCalls() {
        isStartScheduled.set(false);
        for (int remainingCount = newCalls.size(); remainingCount > 0; remainingCount--) {
            startCall(newCalls.remove());
        }
        forwarder.sendRequests();
        localBatch.submitRequests();
    }

    private void startCall(DocumentCall call) {
        int partition = call.request().key().getPartition(partitionCount);
        NodeId leader = host.findLeader(partition);
        if (leader == null) {
            completeCall(call, null);
        } else if (leader.equals(host.getSelf())) {
            localBatch.addRequest(call.request(), response -> completeCall(call, response));
        } else {
            forwarder.addCall(call, leader, partition);
        }
    }

    private void completeCall(DocumentCall call, @Nullable Response response) {
        completionsByExecutor
                .computeIfAbsent(call.executor(), _ -> new ArrayList<>())
                .add(() -> call.listener().accept(response));
        scheduleFlush();
    }

    private void addResponse(Endpoint endpoint, NumberedResponse response) {
        responsesByEndpoint.computeIfAbsent(endpoint, _ -> new ArrayList<>()).add(response);
        scheduleFlush();
    }

    private void scheduleFlush() {
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            host.getExecutor().execute(flushTask);
        }
    }

    private void flushResponses() {
        isFlushScheduled = false;
        completionsByExecutor.forEach(
                (executor, completions) -> executor.execute(() -> completions.forEach(Runnable::run)));
        completionsByExecutor.clear();
        responsesByEndpoint.forEach(this::sendResponses);
        responsesByEndpoint.clear();
    }

    private void sendResponses(Endpoint endpoint, List<NumberedResponse> responses) {
        for (int start = 0; start < responses.size(); start += ForwardedFrames.MAX_ITEM_COUNT) {
            int end = Math.min(start + ForwardedFrames.MAX_ITEM_COUNT, responses.size());
            sendResponseFrame(
                    endpoint,
                    RpcCodec.encodeValue(new ForwardedFrames.Responses(responses.subList(start, end))),
                    ClusterRpc.RESPONSE_RETRY_COUNT);
        }
    }

    // A full connection drains, and the other node would otherwise wait for its timeout.
    private void sendResponseFrame(Endpoint endpoint, byte[] frame, long retryCount) {
        if (!host.sendFrame(endpoint.node(), endpoint.shardIndex(), FrameKind.FORWARDED_RESPONSES, frame)
                && retryCount > 0
                && host.isConnected(endpoint.node())) {
            var _ = host.getExecutor()
                    .schedule(
                            () -> sendResponseFrame(endpoint, frame, retryCount - 1),
                            ClusterRpc.RESPONSE_RETRY_INTERVAL.toNanos(),
                            NANOSECONDS);
        }
    }
}
