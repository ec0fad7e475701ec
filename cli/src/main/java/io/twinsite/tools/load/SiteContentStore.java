package io.twinsite.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.EventLoopGroup;
import io.twinsite.model.Attributes;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.protocol.config.Address;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.http.ApiHeaders;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.protocol.kv.ClusterMap;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvOpcode;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.protocol.kv.PathResult;
import io.twinsite.protocol.kv.PathSpec;
import io.twinsite.protocol.scan.PartitionPage;
import io.twinsite.tools.Polling;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiException;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.kv.KvClient;
import io.twinsite.tools.kv.KvRequest;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends requests to one site's leaders: through the KV port, or through HTTP if no single KV command can express a write. Thread-safe. */
final class SiteContentStore implements ContentStore, AutoCloseable {
    /** Exceeds the longest time that a write is deferred by a lock. */
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);

    private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);
    private static final int MAX_HTTP_REQUEST_COUNT = 128;
    private static final Pattern PLAIN_ATTRIBUTE_NAME = Pattern.compile("[\\w-]+");

    /** The document flags with which a {@code mutateIn} requires an absent document. */
    private static final byte[] INSERT_EXTRAS = {0x02};

    /** The document flags with which a {@code lookupIn} also reads a tombstone. */
    private static final byte[] ACCESS_DELETED_EXTRAS = {0x04};

    private final EventLoopGroup eventLoops = KvClient.createEventLoops(1);
    private final ExecutorService httpExecutor = Executors.newFixedThreadPool(
            MAX_HTTP_REQUEST_COUNT, Thread.ofVirtual().factory());
    private final KvClient kvClient;
    private final ClusterFile cluster;
    private final byte[] stateSpecs;
    private final WriteFences fences;
    private final Map<ClusterMap.Node, ApiClient> apiClients = new ConcurrentHashMap<>();

    SiteContentStore(ClusterFile cluster, String site) {
        this.kvClient = KvClient.connect(eventLoops.next(), cluster, site);
        this.cluster = cluster;
        this.stateSpecs = PathSpec.encodeSpecs(
                KvOpcode.LOOKUP_IN,
                Stream.of("_vv.vector." + site, "$queued_writes")
                        .map(path -> new PathSpec(PathSpec.GET, PathSpec.FLAG_ATTRIBUTE, path, KvFrame.NO_BYTES))
                        .toList());
        this.fences = new WriteFences(getPartitionCount(), this::renewFence);
        var _ = eventLoops.scheduleWithFixedDelay(
                this::closeClientsOfDeposedNodes, 0, RETRY_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
    }

    int getPartitionCount() {
        return kvClient.getClusterMap().leaderIndexes().length;
    }

    /** Returns the thread on which requests are cheapest. */
    ScheduledExecutorService getEventLoop() {
        return eventLoops;
    }

    @Override
    public CompletableFuture<DocumentState> readState(Key key) {
        return fences.getFence(key)
                .thenCompose(_ ->
                        sendRepeatable(new KvRequest(KvOpcode.LOOKUP_IN, key, 0, ACCESS_DELETED_EXTRAS, stateSpecs)))
                .thenApply(response -> switch (response.partitionOrStatus()) {
                    case KvStatus.SUCCESS -> toState(DocumentState.Presence.LIVE, response);
                    case KvStatus.SUCCESS_DELETED -> toState(DocumentState.Presence.ABSENT, response);
                    case KvStatus.NOT_FOUND -> DocumentState.ABSENT;
                    case KvStatus.DATA_LOST -> DocumentState.LOST;
                    default -> throw new ToolException(describeResponse(response));
                });
    }

    @Override
    public CompletableFuture<Boolean> hasContent(Key key, Content content) {
        return sendRepeatable(KvRequest.ofGet(key)).thenApply(response -> switch (response.partitionOrStatus()) {
            case KvStatus.SUCCESS ->
                ByteBuffer.wrap(response.extras()).getInt() == content.flags()
                        && Arrays.equals(response.value(), content.body());
            case KvStatus.NOT_FOUND -> false;
            default -> throw new ToolException(describeResponse(response));
        });
    }

    @Override
    public CompletableFuture<WriteOutcome> sendAttempt(ContentWrite write) {
        KvRequest request = write.content().userAttributes().equals(Attributes.EMPTY)
                ? toKvRequest(write)
                : toInsertWithAttributes(write);
        return fences.sendAttempt(
                write.key(),
                fence -> request != null
                        ? kvClient.submitRequest(request.withFence(fence), REQUEST_TIMEOUT)
                                .thenApply(SiteContentStore::toOutcome)
                        : CompletableFuture.supplyAsync(
                                () -> sendHttpRequest(write.key(), toHttpRequest(write, fence)), httpExecutor));
    }

    /** Repeating a migrated write is harmless, so it needs no read and no fence. */
    CompletableFuture<WriteOutcome> sendMigration(ContentWrite write) {
        boolean isDelete = write.mode() == ContentWrite.Mode.DELETE;
        return sendRepeatable(
                        KvRequest.ofMigration(write.key(), isDelete ? null : write.content(), write.sourceTimestamp()))
                .thenApply(response -> response.partitionOrStatus() == KvStatus.NOT_NEWER
                                || (isDelete && response.partitionOrStatus() == KvStatus.BELOW_PURGE_FLOOR)
                        ? new WriteOutcome(WriteOutcome.Status.REJECTED, describeResponse(response))
                        : toOutcome(response));
    }

    @Override
    public void close() {
        kvClient.close();
        apiClients.values().forEach(ApiClient::close);
        httpExecutor.shutdownNow();
        var _ = eventLoops.shutdownGracefully();
    }

    private CompletableFuture<Long> renewFence(Key key, long revokedFence) {
        return sendRepeatable(KvRequest.ofRenewFence(key, revokedFence))
                .thenApply(response -> switch (response.partitionOrStatus()) {
                    case KvStatus.SUCCESS -> response.cas();
                    // The site runs release 0.3.0.
                    case KvStatus.UNKNOWN_COMMAND -> WriteFences.NO_FENCE;
                    default -> throw new ToolException(describeResponse(response));
                });
    }

    /** A paused node keeps its connections open, but leaves the map with its last partition. */
    private void closeClientsOfDeposedNodes() {
        List<ClusterMap.Node> nodes = kvClient.getClusterMap().nodes();
        apiClients.forEach((node, client) -> {
            if (!nodes.contains(node) && apiClients.remove(node, client)) {
                client.close();
            }
        });
    }

    private CompletableFuture<KvFrame> sendRepeatable(KvRequest request) {
        return sendRepeatable(request, System.nanoTime() + REQUEST_TIMEOUT.toNanos());
    }

    private CompletableFuture<KvFrame> sendRepeatable(KvRequest request, long deadlineNanos) {
        return kvClient.submitRequest(request, Duration.ofNanos(deadlineNanos - System.nanoTime()))
                .thenCompose(response ->
                        response.partitionOrStatus() == KvStatus.AMBIGUOUS && System.nanoTime() - deadlineNanos < 0
                                ? sendRepeatable(request, deadlineNanos)
                                : CompletableFuture.completedFuture(response));
    }

    private static DocumentState toState(DocumentState.Presence presence, KvFrame response) {
        List<PathResult> results = PathResult.decodeResults(response.value());
        return new DocumentState(
                presence, response.cas(), parseDecimal(results.getFirst()), parseDecimal(results.getLast()));
    }

    /** A timestamp is a JSON string, and a count is a JSON number. */
    private static long parseDecimal(PathResult result) {
        return Long.parseLong(new String(result.value(), UTF_8).replace("\"", ""));
    }

    private static String describeResponse(KvFrame response) {
        return "status=0x%02x, response=%s"
                .formatted(response.partitionOrStatus(), new String(response.value(), UTF_8));
    }

    private static KvRequest toKvRequest(ContentWrite write) {

        int opcode = switch (write.mode()) {
            case INSERT -> KvOpcode.INSERT;
            case UPSERT -> KvOpcode.UPSERT;
            case DELETE -> KvOpcode.REMOVE;
            case REPLACE -> KvOpcode.REPLACE;
        };
        byte[] extras = opcode == KvOpcode.REMOVE
                ? KvFrame.NO_BYTES
                : ByteBuffer.allocate(2 * Integer.BYTES)
                        .putInt(write.content().flags())
                        .putInt((int)
                                TimeUnit.MILLISECONDS.toSeconds(write.content().expiryMillis()))
                        .array();
        return new KvRequest(
                opcode,
                write.key(),
                write.expectedCas(),
                extras,
                write.content().body());
    }

    /** Returns null unless a {@code mutateIn} is equivalent: it can neither set flags nor remove unknown attributes. */
    private static @Nullable KvRequest toInsertWithAttributes(ContentWrite write) {
        Content content = write.content();
        Map<String, String> attributes = content.userAttributes().toMap();
        if (write.mode() != ContentWrite.Mode.INSERT
                || content.flags() != Content.JSON_FLAGS
                || content.hasExpiry()
                || attributes.size() >= PathSpec.MAX_SPEC_COUNT
                || !attributes.keySet().stream().allMatch(PLAIN_ATTRIBUTE_NAME.asMatchPredicate())) {
            return null;
        }
        var specs = new ArrayList<PathSpec>();
        attributes.forEach((name, json) ->
                specs.add(new PathSpec(PathSpec.UPSERT, PathSpec.FLAG_ATTRIBUTE, name, json.getBytes(UTF_8))));
        specs.add(new PathSpec(PathSpec.SET_BODY, 0, "", content.body()));
        return new KvRequest(
                KvOpcode.MUTATE_IN, write.key(), 0, INSERT_EXTRAS, PathSpec.encodeSpecs(KvOpcode.MUTATE_IN, specs));
    }

    private static WriteOutcome toOutcome(KvFrame response) {
        int status = response.partitionOrStatus();
        if (status == KvStatus.SUCCESS) {
            return WriteOutcome.WRITTEN;
        }
        return new WriteOutcome(
                switch (status) {
                    case KvStatus.EXISTS, KvStatus.NOT_FOUND -> WriteOutcome.Status.REJECTED;
                    case KvStatus.TOO_LARGE -> WriteOutcome.Status.TOO_LARGE;
                    case KvStatus.FENCED -> WriteOutcome.Status.FENCED;
                    case KvStatus.AMBIGUOUS -> WriteOutcome.Status.AMBIGUOUS;
                    default -> WriteOutcome.Status.FAILED;
                },
                describeResponse(response));
    }

    private static ApiRequest toHttpRequest(ContentWrite write, long fence) {
        var body = new ByteWriter();
        body.writeByte(PartitionPage.FORMAT_VERSION);
        write.content().writeTo(body);
        var request = ApiRequest.ofKey("PUT", ApiPaths.CONTENT, write.key())
                .setHeader(ApiHeaders.LEADER_ONLY, "true")
                .setHeader(ApiHeaders.WRITE_FENCE, Long.toUnsignedString(fence))
                .setBody(body.toByteArray());
        return switch (write.mode()) {
            case INSERT -> request.setHeader("If-None-Match", "*");
            case UPSERT -> request;
            case DELETE -> throw new IllegalArgumentException("a delete has no attributes: key=" + write.key());
            case REPLACE -> request.setHeader("If-Match", "\"" + write.expectedCas() + "\"");
        };
    }

    private WriteOutcome sendHttpRequest(Key key, ApiRequest request) {
        long startNanos = System.nanoTime();
        while (true) {
            String detail = "the partition has no leader";
            try {
                ApiClient leader = findLeaderClient(key);
                if (leader != null) {
                    leader.fetchBytes(request);
                    return WriteOutcome.WRITTEN;
                }
            } catch (ToolException e) {
                ProblemCode code = e instanceof ApiException problem ? problem.getCode() : ProblemCode.AMBIGUOUS;
                detail = String.valueOf(e.getMessage());
                if (code != ProblemCode.OVERLOADED && code != ProblemCode.UNAVAILABLE) {
                    return new WriteOutcome(toStatus(code), detail);
                }
            }
            if (System.nanoTime() - startNanos >= REQUEST_TIMEOUT.toNanos()) {
                return new WriteOutcome(WriteOutcome.Status.FAILED, detail);
            }
            Polling.sleep(RETRY_INTERVAL);
        }
    }

    private @Nullable ApiClient findLeaderClient(Key key) {
        ClusterMap map = kvClient.getClusterMap();
        int leaderIndex = map.leaderIndexes()[key.getPartition(map.leaderIndexes().length)];
        if (leaderIndex == ClusterMap.NO_LEADER) {
            return null;
        }
        return apiClients.computeIfAbsent(map.nodes().get(leaderIndex), node -> {
            var url = URI.create((map.tls() ? "https://" : "http://") + new Address(node.host(), node.httpPort()));
            return new ApiClient(List.of(url), cluster.username(), cluster.password(), cluster.caFile());
        });
    }

    private static WriteOutcome.Status toStatus(ProblemCode code) {
        return switch (code) {
            case PRECONDITION_FAILED, LOST_TO_LOCK_HOLDER -> WriteOutcome.Status.REJECTED;
            case TOO_LARGE -> WriteOutcome.Status.TOO_LARGE;
            case FENCED -> WriteOutcome.Status.FENCED;
            case AMBIGUOUS -> WriteOutcome.Status.AMBIGUOUS;
            default -> WriteOutcome.Status.FAILED;
        };
    }
}
