package io.twinsite.server.gateway;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.partition.api.Response;
import io.twinsite.scheduler.MemoryBudget;
import io.twinsite.server.gateway.ForwardedFrames.Endpoint;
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

    /** Covers the response to a write. */
    private static final int RESPONSE_BYTES = 48;

    private final GatewayHost host;
    private final int partitionCount;
    private final LocalBatch localBatch;
    private final RequestForwarder forwarder;

    // Bounded by the HTTP connections, each of which has one call at a time.
    private final Queue<DocumentCall> newCalls = new MpscUnboundedAtomicArrayQueue<>(QUEUE_CHUNK_LENGTH);

    private final AtomicBoolean isStartScheduled = new AtomicBoolean();
    private final Runnable startTask = this::startCallsWhenDue;
    private final Runnable flushTask = this::flushResponses;
    private final Map<Executor, List<Runnable>> completionsByExecutor = new HashMap<>();
    private final Map<Endpoint, List<NumberedResponse>> responsesByEndpoint = new HashMap<>();
    private boolean isFlushScheduled;
    private long lastStartNanos = Long.MIN_VALUE / 2;

    private record NumberedResponse(long id, @Nullable Response response) {}

    ShardGateway(GatewayHost host, int partitionCount, MemoryBudget shardMemory) {
        this.host = host;
        this.partitionCount = partitionCount;
        localBatch = new LocalBatch(host);
        forwarder = new RequestForwarder(host, shardMemory.createChild("forwarded_requests", 128), this::completeCall);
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
        var reader = new ByteReader(buffer, 0, length);
        if (kind == FrameKind.FORWARDED_RESPONSES) {
            forwarder.receiveResponses(reader);
            return;
        }
        while (reader.hasRemaining()) {
            long id = reader.readLong();
            localBatch.addRequest(
                    ForwardedFrames.readRequest(reader),
                    response -> addResponse(sender, new NumberedResponse(id, response)));
        }
        localBatch.submitRequests();
    }

    // While the shard is busy, the calls would wait for its next round anyway, and so they can share their frames.
    private void startCallsWhenDue() {
        long delayNanos = lastStartNanos
                + host.getFlushIntervalNanos()
                - host.getExecutor().ticker().nanoTime();
        if (delayNanos > 0) {
            var _ = host.getExecutor().schedule(this::startCalls, delayNanos, NANOSECONDS);
        } else {
            startCalls();
        }
    }

    private void startCalls() {
        lastStartNanos = host.getExecutor().ticker().nanoTime();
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
        // A response that fails to encode must not stay, and fail every later flush too.
        try {
            responsesByEndpoint.forEach(this::sendResponses);
        } finally {
            responsesByEndpoint.clear();
        }
    }

    private void sendResponses(Endpoint endpoint, List<NumberedResponse> responses) {
        for (int index = 0; index < responses.size(); ) {
            var frame = new ByteWriter(RESPONSE_BYTES * (responses.size() - index));
            for (; index < responses.size() && frame.getSize() < ForwardedFrames.TARGET_FRAME_BYTES; index++) {
                frame.writeLong(responses.get(index).id());
                ForwardedFrames.writeResponse(frame, responses.get(index).response());
            }
            sendResponseFrame(endpoint, frame, ClusterRpc.RESPONSE_RETRY_COUNT);
        }
    }

    // A full connection drains, and the other node would otherwise wait for its timeout.
    private void sendResponseFrame(Endpoint endpoint, ByteWriter frame, long retryCount) {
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
