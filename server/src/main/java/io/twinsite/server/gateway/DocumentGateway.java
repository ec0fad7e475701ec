package io.twinsite.server.gateway;

import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.LockStatus;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.peer.RpcException;
import io.twinsite.server.shard.ShardRunner;
import io.twinsite.shard.Shard;
import io.twinsite.shard.peer.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Executes document requests at the leader of their partition. */
public final class DocumentGateway {
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(10);
    private static final LeaderRouter.Policy READ_POLICY =
            new LeaderRouter.Policy(LEADER_TIMEOUT, LEADER_TIMEOUT, true);

    // A deferred write is applied within 10 s of the expiry of a lock of up to 30 s.
    private static final LeaderRouter.Policy WRITE_POLICY =
            new LeaderRouter.Policy(LEADER_TIMEOUT, Duration.ofMinutes(1), false);

    private static final Duration READ_BUDGET_TIMEOUT = Duration.ofSeconds(1);
    private static final int MAX_UNRESERVED_BODY_BYTES = 64 << 10;
    private static final int MAX_RESERVED_BODY_BYTES = 32 << 20;

    /** Limits how long a slow client delays the other large reads once its body is in memory. */
    private static final long MAX_RESERVATION_MILLIS = 500;

    private final Semaphore bodyPermits = new Semaphore(MAX_RESERVED_BODY_BYTES, true);
    private final NodeServices services;
    private final LeaderRouter router;
    private final LocalReplicas replicas;
    private final QueuedWrites queuedWrites;
    private final List<ShardGateway> shardGateways;
    private final Procedure<Request, Response> requestProcedure;

    private final Procedure<ReadQuery, ReadResult> readProcedure;
    private final Procedure<Key, KeyState> inspectProcedure;

    record ReadQuery(Key key, int maxBodyBytes) {}

    /** {@code response} is null if {@code bodyBytes} exceeds the query's limit. */
    record ReadResult(@Nullable Response response, int bodyBytes) {}

    /**
     * One site's state of a key.
     *
     * @param found the document or tombstone without its body, or null if there is neither
     * @param lastSequence the end of the partition's outbound stream, which covers every acknowledged write
     */
    public record KeyState(NodeId leader, Response.@Nullable Found found, LockStatus lock, long lastSequence) {}

    public DocumentGateway(NodeServices services, LeaderRouter router, LocalReplicas replicas) {
        this.services = services;
        this.router = router;
        this.replicas = replicas;
        this.queuedWrites = new QueuedWrites(services, router, WRITE_POLICY);
        this.requestProcedure =
                new Procedure<>(services, "document.execute", Request.class, Response.class, this::executeLocally);
        this.readProcedure =
                new Procedure<>(services, "document.read", ReadQuery.class, ReadResult.class, this::readLocally);
        this.inspectProcedure =
                new Procedure<>(services, "document.inspect", Key.class, KeyState.class, this::inspectLocally);
        this.shardGateways = services.shards()
                .callAllShards(shard -> createShardGateway(services, router, shard))
                .join();
        Thread.startVirtualThread(ForwardedFrames::loadCodecs);
    }

    private static ShardGateway createShardGateway(NodeServices services, LeaderRouter router, Shard shard) {
        ShardRunner runner = services.shards().getRunner(shard.getIndex());
        var gateway = new ShardGateway(
                new NodeGatewayHost(services, router, runner, shard),
                services.config().partitionCount(),
                runner.getMemory());
        runner.setGateway(gateway);
        return gateway;
    }

    static LeaderRouter.Policy selectPolicy(Request request) {
        return request instanceof Request.Get ? READ_POLICY : WRITE_POLICY;
    }

    /** Starts {@code call} at this site, without blocking. */
    public void submitCall(DocumentCall call) {
        shardGateways
                .get(router.getPartition(call.request().key()) % shardGateways.size())
                .submitCall(call);
    }

    /** Executes {@code request} at this site. */
    public Response executeRequest(Request request) {
        return router.callLeader(
                router.getLocalSite(), request.key(), requestProcedure, request, selectPolicy(request));
    }

    /** Returns once {@code write} is answered or durably queued. The result waits for the response, and holds no body. */
    public Supplier<Response> startWrite(Request.Write write) {
        return queuedWrites.startWrite(write);
    }

    /** Like {@link #startWrite}, but fails instead of forwarding {@code write} to another node. */
    public Supplier<Response> startWriteAtThisNode(Request.Write write) {
        return queuedWrites.startWriteAtThisNode(write);
    }

    /**
     * Reads a document with its body. A large body is read only once memory is reserved for it, so that many
     * concurrent readers queue here instead of filling the heap and the connection to the leader.
     *
     * @param responseWritten ends the reservation, so that bodies are read no faster than clients receive them
     */
    public Response readDocument(Key key, CompletableFuture<?> responseWritten) {
        int reservedBytes = 0;
        while (true) {
            ReadResult result = readWithReservation(key, reservedBytes, responseWritten);
            if (result.response() != null) {
                return result.response();
            }
            reservedBytes = result.bodyBytes();
        }
    }

    /** Reads the state of {@code key} at either site, linearizably. */
    public KeyState inspectKey(Site site, Key key) {
        return router.callLeader(site, key, inspectProcedure, key, LeaderRouter.Policy.QUERY);
    }

    private ReadResult readWithReservation(Key key, int reservedBytes, CompletableFuture<?> responseWritten) {
        if (reservedBytes > 0) {
            Blocking.acquireForClient(bodyPermits, reservedBytes);
        }
        try {
            var query = new ReadQuery(key, reservedBytes + MAX_UNRESERVED_BODY_BYTES);
            return router.callLeader(router.getLocalSite(), key, readProcedure, query, READ_POLICY);
        } finally {
            if (reservedBytes > 0) {
                var _ = responseWritten
                        .copy()
                        .orTimeout(MAX_RESERVATION_MILLIS, TimeUnit.MILLISECONDS)
                        .whenComplete((_, _) -> bodyPermits.release(reservedBytes));
            }
        }
    }

    private ReadResult readLocally(ReadQuery query) {
        int shardIndex = router.getPartition(query.key()) % services.config().shardCount();
        int storedBytes = Blocking.awaitResult(
                services.shards().callShard(shardIndex, shard -> shard.estimateDocumentBytes(query.key())));
        if (storedBytes > query.maxBodyBytes()) {
            return new ReadResult(null, storedBytes);
        }
        // The reservations bound the number of large reads, so these can wait for the shard's next read budget.
        var deadline = Deadline.fromNow(storedBytes > MAX_UNRESERVED_BODY_BYTES ? READ_BUDGET_TIMEOUT : Duration.ZERO);
        ReadResult result = submitRead(query);
        while (isOverloaded(result.response()) && !deadline.hasExpired()) {
            Blocking.sleepFor(Duration.ofMillis(Shard.TICK_INTERVAL_MILLIS));
            result = submitRead(query);
        }
        return result;
    }

    private static boolean isOverloaded(@Nullable Response response) {
        return response instanceof Response.Failure failure && failure.code() == ErrorCode.OVERLOADED;
    }

    private ReadResult submitRead(ReadQuery query) {
        return submitRequest(Request.Get.ofContent(query.key()), response -> {
            int bodyBytes = response instanceof Response.Found found
                    ? found.document().content().body().length
                    : 0;
            return new ReadResult(bodyBytes <= query.maxBodyBytes() ? response : null, bodyBytes);
        });
    }

    private Response executeLocally(Request request) {
        return submitRequest(request, DocumentGateway::omitLockedBody);
    }

    // The HTTP API returns only a lock's token.
    static Response omitLockedBody(Response response) {
        return response instanceof Response.LockGranted(long token, Document document)
                ? new Response.LockGranted(
                        token,
                        new Document(
                                document.key(),
                                document.metadata(),
                                document.content().omitBody()))
                : response;
    }

    /** Submits {@code request} to its local shard, on whose thread {@code mapper} runs. */
    private <T> T submitRequest(Request request, Function<Response, T> mapper) {
        var result = new CompletableFuture<T>();
        services.shards().submitRequest(request, response -> {
            if (response instanceof Response.Failure failure && failure.code() == ErrorCode.NOT_LEADER) {
                result.completeExceptionally(new NotLeaderException());
            } else {
                result.complete(mapper.apply(response));
            }
        });
        return Blocking.awaitResult(result);
    }

    /** Reads {@code key} without its body, linearizably, within a procedure at its leader. Returns null if it is absent. */
    public Response.@Nullable Found readMetadataLocally(Key key) {
        Response response = executeLocally(new Request.Get(key, false));
        if (response instanceof Response.Failure failure && failure.code() != ErrorCode.NOT_FOUND) {
            throw new RpcException(failure.message(), false);
        }
        return response instanceof Response.Found found ? found : null;
    }

    private KeyState inspectLocally(Key key) {
        Response.Found found = readMetadataLocally(key);
        return replicas.queryLeader(
                router.getPartition(key),
                queries -> new KeyState(
                        services.self(),
                        found,
                        queries.getLockStatus(key),
                        queries.getStatus().lastSequence()));
    }
}
