package io.twinsite.tools.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.VersionJson;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.protocol.kv.PathResult;
import io.twinsite.protocol.kv.PathSpec;
import io.twinsite.tools.kv.KvClient;
import io.twinsite.tools.kv.KvRequest;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Imports one version of a document: stores that version in the local attribute {@code _import}, under CAS.
 *
 * @param onCompletion receives the result on the client's event loop
 */
record DocumentImport(KvClient client, PendingImport change, boolean rewritesBody, Consumer<Result> onCompletion) {
    static final String ATTRIBUTE = "_import";

    /** Exceeds the longest time for which a lock defers the rewrite. */
    private static final Duration TIMEOUT = Duration.ofSeconds(45);

    private static final List<PathSpec> METADATA_LOOKUP = List.of(
            new PathSpec(PathSpec.GET, PathSpec.FLAG_ATTRIBUTE, "_vv.version", KvFrame.NO_BYTES),
            new PathSpec(PathSpec.GET, PathSpec.FLAG_ATTRIBUTE, ATTRIBUTE, KvFrame.NO_BYTES));
    private static final List<PathSpec> FULL_LOOKUP = Stream.concat(
                    METADATA_LOOKUP.stream(), Stream.of(new PathSpec(PathSpec.GET_BODY, 0, "", KvFrame.NO_BYTES)))
            .toList();

    enum Result {
        IMPORTED,
        /** The version was already imported, or the document has been deleted. */
        SKIPPED,
        /** The CAS has changed. If only a local attribute did, the feed reports no further write. */
        CHANGED,
        FAILED
    }

    void start() {
        VersionJson version = change.version();
        if (!rewritesBody && version != null) {
            rewriteDocument(version, change.cas(), null);
        } else {
            var request = KvRequest.ofLookupIn(change.key(), rewritesBody ? FULL_LOOKUP : METADATA_LOOKUP);
            client.submitRequest(request, TIMEOUT, this::handleLookup);
        }
    }

    private void handleLookup(KvFrame response) {
        int status = response.partitionOrStatus();
        if (status != KvStatus.SUCCESS && status != KvStatus.MULTI_PATH_FAILURE) {
            reportResult(response);
            return;
        }
        List<PathResult> results = PathResult.decodeResults(response.value());
        VersionJson version = ApiJson.fromBytes(results.get(0).value(), VersionJson.class);
        if (Arrays.equals(results.get(1).value(), encodeVersion(version))) {
            onCompletion.accept(Result.SKIPPED);
            return;
        }
        // A locked document hides its CAS. The feed's CAS matches after the release unless the document has changed.
        long cas = response.cas() == KvFrame.LOCKED_CAS ? change.cas() : response.cas();
        rewriteDocument(version, cas, rewritesBody ? results.getLast().value() : null);
    }

    private void rewriteDocument(VersionJson version, long cas, byte @Nullable [] body) {
        var attribute = new PathSpec(PathSpec.UPSERT, PathSpec.FLAG_ATTRIBUTE, ATTRIBUTE, encodeVersion(version));
        List<PathSpec> specs =
                body == null ? List.of(attribute) : List.of(attribute, new PathSpec(PathSpec.SET_BODY, 0, "", body));
        client.submitRequest(KvRequest.ofMutateIn(change.key(), specs, cas), TIMEOUT, this::reportResult);
    }

    private static byte[] encodeVersion(VersionJson version) {
        return version.toJsonText().getBytes(UTF_8);
    }

    private void reportResult(KvFrame response) {
        onCompletion.accept(
                switch (response.partitionOrStatus()) {
                    case KvStatus.SUCCESS -> Result.IMPORTED;
                    case KvStatus.EXISTS -> Result.CHANGED;
                    case KvStatus.NOT_FOUND -> Result.SKIPPED;
                    default -> Result.FAILED;
                });
    }
}
