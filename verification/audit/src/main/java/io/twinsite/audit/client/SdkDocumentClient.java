package io.twinsite.audit.client;

import static com.couchbase.client.java.kv.InsertOptions.insertOptions;
import static com.couchbase.client.java.kv.MutateInOptions.mutateInOptions;
import static com.couchbase.client.java.kv.RemoveOptions.removeOptions;
import static com.couchbase.client.java.kv.ReplaceOptions.replaceOptions;
import static com.couchbase.client.java.kv.UpsertOptions.upsertOptions;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.couchbase.client.core.error.AmbiguousTimeoutException;
import com.couchbase.client.core.error.CasMismatchException;
import com.couchbase.client.core.error.CouchbaseException;
import com.couchbase.client.core.error.DocumentExistsException;
import com.couchbase.client.core.error.DocumentNotFoundException;
import com.couchbase.client.core.error.DocumentNotLockedException;
import com.couchbase.client.core.error.DurabilityAmbiguousException;
import com.couchbase.client.core.error.RequestCanceledException;
import com.couchbase.client.core.error.UnambiguousTimeoutException;
import com.couchbase.client.java.Cluster;
import com.couchbase.client.java.ClusterOptions;
import com.couchbase.client.java.Collection;
import com.couchbase.client.java.codec.RawJsonTranscoder;
import com.couchbase.client.java.kv.GetResult;
import com.couchbase.client.java.kv.LookupInResult;
import com.couchbase.client.java.kv.LookupInSpec;
import com.couchbase.client.java.kv.MutateInSpec;
import com.couchbase.client.java.kv.MutationResult;
import com.fasterxml.jackson.databind.JsonNode;
import io.twinsite.audit.history.Bodies;
import io.twinsite.audit.history.Request;
import io.twinsite.audit.history.Response;
import io.twinsite.audit.history.Response.Outcome;
import io.twinsite.audit.history.Site;
import java.time.Duration;
import java.util.List;

/** Document operations through the official SDK, with its default retry strategy. */
public final class SdkDocumentClient implements DocumentClient, AutoCloseable {
    private final Cluster connection;
    private final Collection collection;

    public SdkDocumentClient(LocalCluster cluster, Site site) {
        JsonNode file = cluster.readClusterFile();
        var options = ClusterOptions.clusterOptions(
                        file.path("username").asText(), file.path("password").asText())
                .environment(environment ->
                        environment.timeoutConfig(timeouts -> timeouts.kvTimeout(HttpApi.REQUEST_TIMEOUT)));
        connection = Cluster.connect(
                cluster.readSiteEntry(site).path("connection_string").asText(), options);
        collection = connection.bucket(file.path("bucket").asText()).defaultCollection();
    }

    public Collection getCollection() {
        return collection;
    }

    @Override
    public Response sendRequest(Request request) {
        String key = request.key();
        try {
            return switch (request.kind()) {
                case PUT -> convertResult(putDocument(request));
                case DELETE ->
                    convertResult(collection.remove(key, removeOptions().cas(request.operand())));
                case IMPORT ->
                    convertResult(collection.mutateIn(
                            key,
                            List.of(MutateInSpec.upsert("_import", request.argument())
                                    .xattr()),
                            mutateInOptions().cas(request.operand())));
                case GET -> convertResult(collection.get(key));
                case INSPECT -> inspectDocument(request);
                case LOCK -> convertResult(collection.getAndLock(key, Duration.ofSeconds(request.argument())));
                case UNLOCK -> {
                    collection.unlock(key, request.operand());
                    yield new Response(Outcome.OK, "");
                }
                case VERDICT -> throw new IllegalArgumentException("the SDK has no verdict call: request=" + request);
            };
        } catch (CouchbaseException e) {
            Outcome outcome = classifyException(request, e);
            return new Response(
                    outcome,
                    outcome == Outcome.UNDOCUMENTED
                            ? e.toString()
                            : e.getClass().getSimpleName());
        }
    }

    private MutationResult putDocument(Request request) {
        byte[] body = Bodies.createBody(request.argument());
        var transcoder = RawJsonTranscoder.INSTANCE;
        return switch (request.condition()) {
            case NONE, ASYNC ->
                collection.upsert(request.key(), body, upsertOptions().transcoder(transcoder));
            case ABSENT ->
                collection.insert(request.key(), body, insertOptions().transcoder(transcoder));
            case CAS, TOKEN ->
                collection.replace(
                        request.key(),
                        body,
                        replaceOptions().transcoder(transcoder).cas(request.operand()));
        };
    }

    private Response inspectDocument(Request request) {
        LookupInResult result = collection.lookupIn(
                request.key(), List.of(LookupInSpec.get("_vv").xattr(), LookupInSpec.get("")));
        JsonNode metadata = Json.parseTree(new String(result.contentAsBytes(0), UTF_8));
        return new Response(
                Outcome.OK,
                normalizeCas(result.cas()),
                Json.parseVersion(metadata),
                metadata.path("vector").path(request.site().getPeer().getName()).asLong(),
                Bodies.identifyBody(result.contentAsBytes(1)),
                "");
    }

    private static Response convertResult(MutationResult result) {
        return Response.createSuccess(result.cas(), null, 0);
    }

    private static Response convertResult(GetResult result) {
        return Response.createSuccess(normalizeCas(result.cas()), null, Bodies.identifyBody(result.contentAsBytes()));
    }

    /** The Java SDK's reads report a locked document with the largest positive CAS. */
    private static long normalizeCas(long cas) {
        return cas == Long.MAX_VALUE ? Response.LOCK_SENTINEL : cas;
    }

    private static Outcome classifyException(Request request, CouchbaseException exception) {
        return switch (exception) {
            case DocumentNotFoundException _ -> Outcome.NOT_FOUND;
            case CasMismatchException _, DocumentExistsException _ ->
                switch (request.condition()) {
                    case NONE, ASYNC -> Outcome.LOST_TO_HOLDER;
                    case ABSENT, CAS, TOKEN -> Outcome.CONDITION_FAILED;
                };
            case DocumentNotLockedException _, UnambiguousTimeoutException _ -> Outcome.REFUSED;
            case AmbiguousTimeoutException _, DurabilityAmbiguousException _, RequestCanceledException _ ->
                Outcome.AMBIGUOUS;
            default -> Outcome.UNDOCUMENTED;
        };
    }

    @Override
    public void close() {
        connection.close();
    }
}
