package io.twinsite.server.peer;

import io.netty.channel.EventLoop;
import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Limits;
import io.twinsite.model.MalformedDataException;
import io.twinsite.protocol.config.Address;
import io.twinsite.protocol.config.Member;
import io.twinsite.scheduler.MemoryBudget;
import io.twinsite.shard.health.HealthMonitor;
import io.twinsite.shard.peer.FrameKind;
import io.twinsite.shard.peer.NodeId;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls named handlers on any node of either site, this one included. Thread-safe. */
public final class ClusterRpc implements PeerListener {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterRpc.class);

    private static final String UNKNOWN_METHOD = "unknown RPC method: method=";

    private static final String OVERLOADED = "too many calls are running: ";

    /** The memory for the running requests of all callers: four bodies of the maximum size. */
    private static final long REQUEST_POOL_BYTES = 4 * (Limits.MAX_BODY_BYTES + (1L << 20));

    /** Two peers' connections can be full without using it up. */
    private static final long RESPONSE_POOL_BYTES = 160 << 20;

    /** A request of up to this size is refused only at twice the pool's size, so large ones cannot keep it out. */
    private static final int MAX_SMALL_REQUEST_BYTES = 64 << 10;

    /** A response of up to this size waits while its connection is full. A larger one is replaced by a failure. */
    private static final int MAX_WAITING_RESPONSE_BYTES = 128 << 10;

    public static final Duration RESPONSE_RETRY_INTERVAL = Duration.ofMillis(20);

    /** The retries last for the timeout of a forwarded write. */
    public static final long RESPONSE_RETRY_COUNT = Duration.ofMinutes(1).dividedBy(RESPONSE_RETRY_INTERVAL);

    private static final ScopedValue<Runnable> REQUEST_RELEASE = ScopedValue.newInstance();

    private record PendingCall(NodeId target, CompletableFuture<byte[]> result, Future<?> timer) {}

    private final NodeId self;
    private final EventLoop eventLoop;
    private final ClusterMembers members;
    private final PeerChannel peerChannel;
    private final Executor handlerExecutor = Executors.newVirtualThreadPerTaskExecutor();
    private final Map<String, UnaryOperator<byte[]>> handlers = new ConcurrentHashMap<>();
    private final Map<NodeId, Address> connectedPeers = new ConcurrentHashMap<>();
    private final Set<Member> reachedMembers = ConcurrentHashMap.newKeySet();
    private final Map<Long, PendingCall> pendingCalls = new HashMap<>();
    private final RpcRelay relay;
    private volatile @Nullable HealthMonitor healthMonitor;
    private long nextCallId;

    private final AtomicLong runningRequestBytes = new AtomicLong();
    private final AtomicLong unsentResponseBytes = new AtomicLong();

    public ClusterRpc(EventLoop eventLoop, PeerIdentity identity, ClusterMembers members) {
        this.self = identity.self();
        this.eventLoop = eventLoop;
        this.members = members;
        peerChannel = new PeerChannel(PeerChannel.RPC_CHANNEL_INDEX, eventLoop, identity, members, this);
        relay = new RpcRelay(self, members, this);
        handlers.put(RpcRelay.METHOD, relay::forwardCall);
    }

    /**
     * Returns the action that takes the calling handler's request out of the pool, once another budget bounds it. It may
     * run on any thread, and does nothing for a local call.
     */
    public static Runnable getRequestRelease() {
        return REQUEST_RELEASE.orElse(() -> {});
    }

    public void registerPools(MemoryBudget parent) {
        parent.addSharedChild("rpc_requests", 2 * REQUEST_POOL_BYTES, runningRequestBytes::get);
        parent.addSharedChild("rpc_responses", RESPONSE_POOL_BYTES, unsentResponseBytes::get);
    }

    /** Call it on this channel's event loop. */
    public void sendHealthProbe(NodeId target, byte[] frame) {
        peerChannel.sendFrame(target, 0, FrameKind.HEALTH_PROBE, frame, frame.length);
    }

    public RpcRelay getRelay() {
        return relay;
    }

    /** Sets the receiver of health probes, which this channel's event loop must own. */
    public void setHealthMonitor(HealthMonitor monitor) {
        healthMonitor = monitor;
    }

    public PeerChannel getPeerChannel() {
        return peerChannel;
    }

    /** Registers {@code handler}, which runs on a virtual thread and may block. */
    public void registerHandler(String method, UnaryOperator<byte[]> handler) {
        if (handlers.putIfAbsent(method, handler) != null) {
            throw new IllegalStateException("RPC method is already registered: method=" + method);
        }
    }

    public boolean isConnected(NodeId node) {
        return node.equals(self) || connectedPeers.containsKey(node);
    }

    /** Returns whether the present connection to {@code peer} was dialed at {@code address}. */
    public boolean isConnectedAt(NodeId peer, Address address) {
        return address.equals(connectedPeers.get(peer));
    }

    /** Returns whether this process has ever connected to {@code member} at its addresses. */
    public boolean hasReachedMember(Member member) {
        return reachedMembers.stream()
                .anyMatch(reached -> reached.name().equals(member.name())
                        && reached.withAddressesOf(member).equals(reached));
    }

    /** Returns the handler's result or an {@link RpcException}. Dependent stages must not block. */
    public CompletableFuture<byte[]> callNode(NodeId target, String method, byte[] request, Duration timeout) {
        return relay.callNode(target, method, request, timeout);
    }

    CompletableFuture<byte[]> callDirectly(NodeId target, String method, byte[] request, Duration timeout) {
        var result = new CompletableFuture<byte[]>();
        eventLoop.execute(() -> {
            long callId = nextCallId++;
            Future<?> timer = eventLoop.schedule(
                    () -> failCall(callId, "did not answer: timeout_ms=" + timeout.toMillis(), true),
                    timeout.toNanos(),
                    TimeUnit.NANOSECONDS);
            pendingCalls.put(callId, new PendingCall(target, result, timer));
            sendRequest(callId, target, method, request);
        });
        return result;
    }

    @Override
    public void onFrame(PeerConnection connection, FrameKind kind, byte[] buffer, int length) {
        var frame = new ByteReader(buffer, 0, length);
        switch (kind) {
            case RPC_REQUEST -> receiveRequest(connection, frame);
            case RPC_RESPONSE -> receiveResponse(frame);
            case HEALTH_PROBE -> {
                HealthMonitor monitor = healthMonitor;
                if (monitor != null) {
                    monitor.receiveFrame(connection.getPeer(), buffer, length);
                }
            }
            default -> throw new MalformedDataException("frame does not belong on the RPC channel: kind=" + kind);
        }
    }

    @Override
    public void onConnected(NodeId peer, int peerShardCount) {
        connectedPeers.put(peer, peerChannel.getDialedAddress(peer));
        Member member = members.findPeer(peer);
        if (member != null) {
            reachedMembers.add(member);
        }
        LOG.info("connected to {}", peer);
    }

    @Override
    public void onDisconnected(NodeId peer) {
        connectedPeers.remove(peer);
        LOG.warn("lost the connection to {}", peer);
        List<Long> callIds = pendingCalls.entrySet().stream()
                .filter(entry -> entry.getValue().target().equals(peer))
                .map(Map.Entry::getKey)
                .toList();
        callIds.forEach(callId -> failCall(callId, "closed the connection", true));
    }

    private void sendRequest(long callId, NodeId target, String method, byte[] request) {
        if (target.equals(self)) {
            handlerExecutor.execute(() -> {
                byte[] response = runHandler(callId, method, request);
                eventLoop.execute(() -> receiveResponse(new ByteReader(response)));
            });
            return;
        }
        var writer = new ByteWriter();
        writer.writeVarLong(callId);
        writer.writeString(method);
        writer.writeBytes(request);
        if (!peerChannel.sendFrame(target, 0, FrameKind.RPC_REQUEST, writer.getBuffer(), writer.getSize())) {
            failCall(callId, "is unreachable", false);
        }
    }

    private void receiveRequest(PeerConnection connection, ByteReader reader) {
        long callId = reader.readVarLong();
        String method = reader.readString();
        byte[] request = reader.readBytes();
        int requestBytes = request.length;
        long usedBytes = runningRequestBytes.get();
        long limitBytes = requestBytes <= MAX_SMALL_REQUEST_BYTES ? 2 * REQUEST_POOL_BYTES : REQUEST_POOL_BYTES;
        if (usedBytes > 0 && usedBytes + requestBytes > limitBytes) {
            String message = OVERLOADED
                    + "request_bytes=%d, running_bytes=%d, limit=%d".formatted(requestBytes, usedBytes, limitBytes);
            sendResponse(connection, callId, encodeFailure(callId, message), RESPONSE_RETRY_COUNT);
            return;
        }
        runningRequestBytes.addAndGet(requestBytes);
        handlerExecutor.execute(() -> {
            var reservedBytes = new AtomicLong(requestBytes);
            Runnable release = () -> runningRequestBytes.addAndGet(-reservedBytes.getAndSet(0));
            byte[] response =
                    ScopedValue.where(REQUEST_RELEASE, release).call(() -> runHandler(callId, method, request));
            release.run();
            eventLoop.execute(() -> sendResponse(connection, callId, response, RESPONSE_RETRY_COUNT));
        });
    }

    private boolean trySendResponse(PeerConnection connection, byte[] response) {
        int sizeBytes = response.length;
        if (sizeBytes <= MAX_WAITING_RESPONSE_BYTES) {
            return connection.sendFrame(FrameKind.RPC_RESPONSE, response, sizeBytes);
        }
        if (unsentResponseBytes.get() >= RESPONSE_POOL_BYTES
                || !connection.sendFrame(
                        FrameKind.RPC_RESPONSE, response, () -> unsentResponseBytes.addAndGet(-sizeBytes))) {
            return false;
        }
        unsentResponseBytes.addAndGet(sizeBytes);
        return true;
    }

    private void sendResponse(PeerConnection connection, long callId, byte[] response, long retryCount) {
        if (trySendResponse(connection, response) || retryCount == 0 || !isConnected(connection.getPeer())) {
            return;
        }
        byte[] waitingResponse = response.length <= MAX_WAITING_RESPONSE_BYTES
                ? response
                : encodeFailure(callId, "the send buffers are full: response_bytes=" + response.length);
        var _ = eventLoop.schedule(
                () -> sendResponse(connection, callId, waitingResponse, retryCount - 1),
                RESPONSE_RETRY_INTERVAL.toNanos(),
                TimeUnit.NANOSECONDS);
    }

    private byte[] runHandler(long callId, String method, byte[] request) {
        UnaryOperator<byte[]> handler = handlers.get(method);
        if (handler == null) {
            return encodeFailure(callId, UNKNOWN_METHOD + method);
        }
        try {
            return encodeResponse(callId, true, handler.apply(request));
        } catch (RuntimeException e) {
            return encodeFailure(callId, e.toString());
        }
    }

    private void receiveResponse(ByteReader reader) {
        long callId = reader.readVarLong();
        if (!reader.readBoolean()) {
            String message = reader.readString();
            failCall(
                    callId,
                    "failed: " + message,
                    !message.startsWith(UNKNOWN_METHOD) && !message.startsWith(OVERLOADED));
            return;
        }
        byte[] response = reader.readBytes();
        PendingCall call = pendingCalls.remove(callId);
        if (call != null) {
            call.timer().cancel(false);
            call.result().complete(response);
        }
    }

    private void failCall(long callId, String reason, boolean wasSent) {
        PendingCall call = pendingCalls.remove(callId);
        if (call != null) {
            call.timer().cancel(false);
            call.result().completeExceptionally(new RpcException(call.target() + " " + reason, wasSent));
        }
    }

    private static byte[] encodeFailure(long callId, String message) {
        return encodeResponse(callId, false, message.getBytes(StandardCharsets.UTF_8));
    }

    private static byte[] encodeResponse(long callId, boolean isSuccess, byte[] payload) {
        var writer = new ByteWriter();
        writer.writeVarLong(callId);
        writer.writeBoolean(isSuccess);
        writer.writeBytes(payload);
        return writer.toByteArray();
    }
}
