package io.twinsite.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.EventLoopGroup;
import io.twinsite.model.Attributes;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Content;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvOpcode;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.protocol.kv.PathSpec;
import io.twinsite.protocol.scan.PartitionPage;
import io.twinsite.tools.Polling;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiException;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.kv.KvClient;
import io.twinsite.tools.kv.KvRequest;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Writes to one site: through the KV port, or through HTTP if no single KV command can express the write. Thread-safe. */
public final class ContentClient implements AutoCloseable {
    /** Exceeds the longest time that a write is deferred by a lock. */
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(60);

    private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);
    private static final int MAX_HTTP_REQUEST_COUNT = 128;
    private static final Pattern PLAIN_ATTRIBUTE_NAME = Pattern.compile("[\\w-]+");

    /** The document flags with which a {@code mutateIn} requires an absent document. */
    private static final byte[] INSERT_EXTRAS = {0x02};

    private final EventLoopGroup eventLoops = KvClient.createEventLoops(1);
    private final ExecutorService httpExecutor = Executors.newFixedThreadPool(
            MAX_HTTP_REQUEST_COUNT, Thread.ofVirtual().factory());
    private final KvClient kvClient;
    private final ApiClient apiClient;

    public ContentClient(ClusterFile cluster, String site) {
        this.kvClient = KvClient.connect(eventLoops.next(), cluster, site);
        this.apiClient = ApiClient.forSite(cluster, site);
    }

    public CompletableFuture<WriteOutcome> sendWrite(ContentWrite write) {
        KvRequest request = write.content().userAttributes().equals(Attributes.EMPTY)
                ? toKvRequest(write)
                : toInsertWithAttributes(write);
        return request != null
                ? kvClient.submitRequest(request, WRITE_TIMEOUT).thenApply(ContentClient::toOutcome)
                : CompletableFuture.supplyAsync(() -> sendHttpRequest(toHttpRequest(write)), httpExecutor);
    }

    @Override
    public void close() {
        kvClient.close();
        apiClient.close();
        httpExecutor.shutdownNow();
        var _ = eventLoops.shutdownGracefully();
    }

    private static KvRequest toKvRequest(ContentWrite write) {
        int opcode = switch (write.mode()) {
            case INSERT -> KvOpcode.INSERT;
            case UPSERT -> KvOpcode.UPSERT;
            case REPLACE -> KvOpcode.REPLACE;
        };
        byte[] extras = ByteBuffer.allocate(2 * Integer.BYTES)
                .putInt(write.content().flags())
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
                    case KvStatus.AMBIGUOUS -> WriteOutcome.Status.AMBIGUOUS;
                    default -> WriteOutcome.Status.FAILED;
                },
                "status=0x" + HexFormat.of().toHexDigits((byte) status) + ", response="
                        + new String(response.value(), UTF_8));
    }

    private static ApiRequest toHttpRequest(ContentWrite write) {
        var body = new ByteWriter();
        body.writeByte(PartitionPage.FORMAT_VERSION);
        write.content().writeTo(body);
        // A key need not be UTF-8, so each byte is percent-encoded.
        String encodedKey = HexFormat.of().withPrefix("%").formatHex(write.key().getBytes());
        var request =
                ApiRequest.put(ApiPaths.CONTENT.replace("{key}", encodedKey)).setBody(body.toByteArray());
        return switch (write.mode()) {
            case INSERT -> request.setHeader("If-None-Match", "*");
            case UPSERT -> request;
            case REPLACE -> request.setHeader("If-Match", "\"" + write.expectedCas() + "\"");
        };
    }

    private WriteOutcome sendHttpRequest(ApiRequest request) {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                apiClient.fetchBytes(request);
                return WriteOutcome.WRITTEN;
            } catch (ToolException e) {
                ProblemCode code = e instanceof ApiException problem ? problem.getCode() : ProblemCode.AMBIGUOUS;
                boolean isRetryable = code == ProblemCode.OVERLOADED || code == ProblemCode.UNAVAILABLE;
                if (!isRetryable || System.nanoTime() - startNanos >= WRITE_TIMEOUT.toNanos()) {
                    return new WriteOutcome(toStatus(code), String.valueOf(e.getMessage()));
                }
                Polling.sleep(RETRY_INTERVAL);
            }
        }
    }

    private static WriteOutcome.Status toStatus(ProblemCode code) {
        return switch (code) {
            case PRECONDITION_FAILED, LOST_TO_LOCK_HOLDER -> WriteOutcome.Status.REJECTED;
            case TOO_LARGE -> WriteOutcome.Status.TOO_LARGE;
            case AMBIGUOUS -> WriteOutcome.Status.AMBIGUOUS;
            default -> WriteOutcome.Status.FAILED;
        };
    }
}
