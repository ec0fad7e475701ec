package io.twinsite.server.gateway;

import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.QueueListener;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.proposal.Replies;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.peer.ClusterRpc;
import io.twinsite.server.peer.RpcException;
import io.twinsite.shard.peer.NodeId;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Executes a write in two calls, so that no node holds its body in memory while it waits behind a lock. The first call
 * ends when the write is durably queued, and the second waits for its result.
 */
final class QueuedWrites {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(25);

    private final NodeServices services;
    private final LeaderRouter router;
    private final LeaderRouter.Policy policy;
    private final Procedure<Request, Progress> startProcedure;
    private final Procedure<Long, Response> awaitProcedure;
    private final Map<Long, CompletableFuture<Response>> resultsById = new ConcurrentHashMap<>();

    /** If {@code response} is null, the write is queued, and {@code node} will have its result under {@code writeId}. */
    record Progress(@Nullable Response response, NodeId node, long writeId) {}

    private record WriteCallback(CompletableFuture<Boolean> queued, CompletableFuture<Response> result)
            implements Consumer<Response>, QueueListener {
        @Override
        public void onQueued() {
            queued.complete(true);
        }

        @Override
        public void accept(Response response) {
            result.complete(response);
            queued.complete(false);
        }
    }

    QueuedWrites(NodeServices services, LeaderRouter router, LeaderRouter.Policy policy) {
        this.services = services;
        this.router = router;
        this.policy = policy;
        this.startProcedure =
                new Procedure<>(services, "document.start_write", Request.class, Progress.class, this::startLocally);
        this.awaitProcedure =
                new Procedure<>(services, "document.await_write", Long.class, Response.class, this::awaitLocally);
    }

    /** See {@link DocumentGateway#startWrite}. */
    Supplier<Response> startWrite(Request.Write write) {
        return createResultSupplier(
                router.callLeader(router.getLocalSite(), write.key(), startProcedure, write, policy));
    }

    /** See {@link DocumentGateway#startWriteAtThisNode}. */
    Supplier<Response> startWriteAtThisNode(Request.Write write) {
        try {
            return createResultSupplier(startLocally(write));
        } catch (NotLeaderException _) {
            return () -> new Response.Failure(
                    ErrorCode.NOT_LEADER, "this node does not lead the key's partition: node=" + services.self());
        }
    }

    private Supplier<Response> createResultSupplier(Progress progress) {
        return () -> Objects.requireNonNullElseGet(progress.response(), () -> awaitResult(progress));
    }

    private Response awaitResult(Progress progress) {
        var deadline = Deadline.fromNow(policy.retryTimeout());
        while (true) {
            try {
                return awaitProcedure.callNode(progress.node(), progress.writeId(), policy.callTimeout());
            } catch (RpcException failure) {
                if (failure.wasSent() || deadline.hasExpired()) {
                    return new Response.Failure(
                            ErrorCode.AMBIGUOUS,
                            "the write is queued, and its result is unknown: cause=" + failure.getMessage());
                }
            }
            Blocking.sleepFor(RETRY_INTERVAL);
        }
    }

    private Progress startLocally(Request write) {
        var callback = new WriteCallback(new CompletableFuture<>(), new CompletableFuture<>());
        services.shards().submitRequest(write, callback);
        // The shard bounds what it has taken, and lets a lock holder's write overtake the large ones that wait there.
        services.shards()
                .getRunner(router.getPartition(write.key()) % services.config().shardCount())
                .getEventLoop()
                .execute(ClusterRpc.getRequestRelease());
        if (!Blocking.awaitResult(callback.queued())) {
            Response response = Blocking.awaitResult(callback.result());
            if (response instanceof Response.Failure failure && failure.code() == ErrorCode.NOT_LEADER) {
                throw new NotLeaderException();
            }
            return new Progress(response, services.self(), 0);
        }
        // A random ID matches no write from before a restart.
        long writeId = ThreadLocalRandom.current().nextLong();
        resultsById.put(writeId, callback.result());
        CompletableFuture.delayedExecutor(policy.callTimeout().toNanos(), TimeUnit.NANOSECONDS)
                .execute(() -> {
                    var _ = resultsById.remove(writeId);
                });
        return new Progress(null, services.self(), writeId);
    }

    private Response awaitLocally(Long writeId) {
        var result = resultsById.remove(writeId);
        return result == null ? Replies.AMBIGUOUS : Blocking.awaitResult(result);
    }
}
