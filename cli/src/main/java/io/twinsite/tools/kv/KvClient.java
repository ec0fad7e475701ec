package io.twinsite.tools.kv;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.kv.ClusterMap;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Sends requests to the partition leaders of one site. Thread-safe, and cheapest when called on its event loop.
 *
 * <p>Each request gets exactly one response. A request that certainly had no effect is retried until its timeout,
 * and then answered with {@link KvStatus#TEMPORARY_FAILURE}. One that times out in flight, or whose connection is
 * lost, is answered with {@link KvStatus#AMBIGUOUS}. The caller bounds the number of unanswered requests.
 */
public final class KvClient implements AutoCloseable {
    private static final long TICK_MILLIS = 20;
    private static final int TICKS_PER_MAINTENANCE = 10;
    private static final long HANDSHAKE_GRACE_SECONDS = 2;
    private static final long MAX_BACKOFF_NANOS = MILLISECONDS.toNanos(500);

    private final EventLoop eventLoop;
    private final KvRouter router;
    private final ArrayDeque<Call> retryQueue = new ArrayDeque<>();
    private final CollectionIds collectionIds = new CollectionIds();
    private final Future<?> timer;
    private volatile boolean retriesRefusals = true;
    private long tickCount;
    private boolean isClosed;

    private KvClient(EventLoop eventLoop, KvRouter router) {
        this.eventLoop = eventLoop;
        this.router = router;
        this.timer =
                eventLoop.scheduleWithFixedDelay(this::runTickAndReportFailure, TICK_MILLIS, TICK_MILLIS, MILLISECONDS);
    }

    /** Returns daemon event loops for {@link #connect}. The caller shuts them down after closing the clients. */
    public static EventLoopGroup createEventLoops(int threadCount) {
        return new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory("kv-client", true), NioIoHandler.newFactory());
    }

    public static void shutDownEventLoops(EventLoopGroup eventLoops) {
        eventLoops.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
    }

    /**
     * Blocks until the handshake with every node of {@code site} has succeeded or failed, or until shortly after the
     * first success, because a paused node answers no handshake.
     *
     * @throws UncheckedIOException if none succeeded
     */
    public static KvClient connect(EventLoop eventLoop, ClusterFile cluster, String site) {
        var router = new KvRouter(eventLoop, cluster, site);
        var handshakes = CompletableFuture.supplyAsync(router::connectNodes, eventLoop);
        // The client's timer also expires the handshakes.
        var client = new KvClient(eventLoop, router);
        Throwable failure = handshakes
                .thenCompose(KvClient::combineHandshakes)
                .handle((_, exception) -> exception)
                .join();
        if (failure != null && router.getClusterMap().nodes().isEmpty()) {
            client.close();
            Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
            String message = "cannot connect to any KV port: site=%s, cause=%s".formatted(site, cause.getMessage());
            throw new UncheckedIOException(message, new IOException(message, cause));
        }
        return client;
    }

    private static CompletableFuture<Void> combineHandshakes(List<CompletableFuture<Void>> handshakes) {
        var result = CompletableFuture.allOf(handshakes.toArray(CompletableFuture[]::new));
        for (CompletableFuture<Void> handshake : handshakes) {
            var _ = handshake.thenCompose(_ -> result.orTimeout(HANDSHAKE_GRACE_SECONDS, SECONDS));
        }
        return result;
    }

    public ClusterMap getClusterMap() {
        return router.getClusterMap();
    }

    /** Returns the number of nodes with an authenticated connection. Call it on the event loop. */
    public int countConnectedNodes() {
        return router.countConnectedNodes();
    }

    /** Returns the number of nodes that the cluster file or any cluster map has listed. Call it on the event loop. */
    public int countKnownNodes() {
        return router.countKnownNodes();
    }

    /** Sets whether a {@link KvStatus#TEMPORARY_FAILURE} from the server is retried (the default) or delivered. */
    public void setRetriesRefusals(boolean retriesRefusals) {
        this.retriesRefusals = retriesRefusals;
    }

    /** Sends each node's requests once per {@code interval}. With zero, the default, they leave in the same turn. */
    public void setBatchInterval(Duration interval) {
        router.setBatchInterval(interval);
    }

    public void submitRequest(KvRequest request, Duration timeout, ResponseHandler handler) {
        var call = new Call(request, System.nanoTime() + timeout.toNanos(), handler);
        if (eventLoop.inEventLoop()) {
            call.sendRequest();
        } else {
            eventLoop.execute(call::sendRequest);
        }
    }

    public CompletableFuture<KvFrame> submitRequest(KvRequest request, Duration timeout) {
        var response = new CompletableFuture<KvFrame>();
        submitRequest(request, timeout, response::complete);
        return response;
    }

    /** Closes the connections, which fails every unanswered request. */
    @Override
    public void close() {
        eventLoop.execute(() -> {
            isClosed = true;
            timer.cancel(false);
            router.getConnections().forEach(connection -> connection.close("closed by the client"));
            retryCalls(System.nanoTime());
        });
    }

    // An exception would cancel the periodic task, and with it every later timeout and retry.
    private void runTickAndReportFailure() {
        try {
            runTick();
        } catch (RuntimeException e) {
            Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), e);
        }
    }

    private void runTick() {
        long nowNanos = System.nanoTime();
        if (++tickCount % TICKS_PER_MAINTENANCE == 0) {
            router.getConnections().forEach(connection -> connection.expireRequests(nowNanos));
            router.disconnectDeposedNodes(nowNanos);
            router.connectNodes();
            if (!retryQueue.isEmpty()) {
                router.refreshClusterMap();
            }
        }
        retryCalls(nowNanos);
    }

    private void retryCalls(long nowNanos) {
        for (int remainingCount = retryQueue.size(); remainingCount > 0; remainingCount--) {
            Call call = retryQueue.remove();
            if (isClosed || nowNanos - call.deadlineNanos > 0) {
                call.handler.onFailure(KvStatus.TEMPORARY_FAILURE, "no leader accepted the request before its timeout");
            } else if (call.backoffNanos == 0 || nowNanos - call.refusedNanos >= call.backoffNanos) {
                call.sendRequest();
            } else {
                retryQueue.add(call);
            }
        }
    }

    private final class Call implements KvConnection.TimesListener {
        private final KvRequest request;
        private final long deadlineNanos;
        private final ResponseHandler handler;
        private long sendNanos;
        private long refusedNanos;
        private long backoffNanos;

        Call(KvRequest request, long deadlineNanos, ResponseHandler handler) {
            this.request = request;
            this.deadlineNanos = deadlineNanos;
            this.handler = handler;
        }

        void sendRequest() {
            int partition = request.key().getPartition(getClusterMap().leaderIndexes().length);
            KvConnection connection = router.findLeaderConnection(partition);
            if (connection == null || !connection.isWritable()) {
                retryQueue.add(this);
                return;
            }
            byte[] keyField = collectionIds.encodeKey(request.key(), connection);
            if (keyField == null) {
                var _ = collectionIds
                        .lookUpId(request.key().getCollection(), connection)
                        .thenAccept(this::onIdResponse);
                return;
            }
            handler.onAttempt();
            var frame = KvFrame.createRequest(
                    request.opcode(),
                    partition,
                    connection.registerRequest(this, deadlineNanos),
                    request.cas(),
                    request.extras(),
                    keyField,
                    request.value());
            if (request.fence() != 0) {
                frame = frame.withFence(request.fence());
            }
            if (handler.requestsServerTimes() && connection.hasServerTimes()) {
                frame = frame.withTiming();
                sendNanos = System.nanoTime();
            }
            connection.sendFrame(frame);
        }

        @Override
        public long getSendNanos() {
            return sendNanos;
        }

        @Override
        public void onServerTimes(ServerTimes times) {
            handler.onServerTimes(times);
        }

        private void onIdResponse(KvFrame response) {
            switch (response.partitionOrStatus()) {
                case KvStatus.SUCCESS -> sendRequest();
                case KvStatus.AMBIGUOUS, KvStatus.TEMPORARY_FAILURE -> retryAfterBackoff();
                default -> handler.onResponse(response);
            }
        }

        private void retryAfterBackoff() {
            refusedNanos = System.nanoTime();
            backoffNanos = Math.min(MAX_BACKOFF_NANOS, 2 * backoffNanos + MILLISECONDS.toNanos(TICK_MILLIS));
            retryQueue.add(this);
        }

        @Override
        public void onResponse(KvFrame response) {
            int status = response.partitionOrStatus();
            if (status == KvStatus.NOT_MY_PARTITION) {
                router.offerClusterMap(response.value());
                retryQueue.add(this);
            } else if (status == KvStatus.TEMPORARY_FAILURE && retriesRefusals) {
                retryAfterBackoff();
            } else if (status == KvStatus.UNKNOWN_COLLECTION) {
                collectionIds.forgetId(request.key().getCollection());
                retryAfterBackoff();
            } else {
                handler.onResponse(response);
            }
        }
    }
}
