package io.twinsite.benchmarks;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinsite.model.Key;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.protocol.kv.PathSpec;
import io.twinsite.tools.kv.KvClient;
import io.twinsite.tools.kv.KvRequest;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Base64;
import java.util.List;

/** Blocking operations on single documents. HTTP requests all go to the first node. Thread-safe. */
final class Operations {
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    private static final int LOCK_SECONDS = 30;
    private static final List<PathSpec> PATH_EDIT =
            List.of(new PathSpec(PathSpec.UPSERT, 0, "dock", "7".getBytes(UTF_8)));

    enum Type {
        KV_GET,
        KV_UPSERT,
        KV_GET_AND_REPLACE,
        KV_LOCK_AND_REPLACE,
        KV_PATH_EDIT,
        HTTP_GET,
        HTTP_GET_METADATA,
        HTTP_PUT
    }

    private final KvClient kvClient;
    private final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final URI httpUrl;
    private final String authorization;

    Operations(KvClient kvClient, ClusterFile cluster) {
        this.kvClient = kvClient;
        this.httpUrl = cluster.getNodes().getFirst().httpUrl();
        this.authorization = "Basic "
                + Base64.getEncoder().encodeToString((cluster.username() + ":" + cluster.password()).getBytes(UTF_8));
    }

    /** Returns whether the operation succeeded. */
    boolean executeOperation(Type type, String keyText, byte[] body) {
        Key key = Key.of(keyText);
        return switch (type) {
            case KV_GET -> isSuccess(sendKvRequest(KvRequest.ofGet(key)));
            case KV_UPSERT -> isSuccess(sendKvRequest(KvRequest.ofUpsert(key, body)));
            case KV_GET_AND_REPLACE -> replaceAfterRead(KvRequest.ofGet(key), body);
            case KV_LOCK_AND_REPLACE -> replaceAfterRead(KvRequest.ofLock(key, LOCK_SECONDS), body);
            case KV_PATH_EDIT -> isSuccess(sendKvRequest(KvRequest.ofMutateIn(key, PATH_EDIT, 0)));
            case HTTP_GET -> sendHttpRequest("GET", ApiPaths.DOCUMENT, keyText, BodyPublishers.noBody());
            case HTTP_GET_METADATA -> sendHttpRequest("GET", ApiPaths.METADATA, keyText, BodyPublishers.noBody());
            case HTTP_PUT -> sendHttpRequest("PUT", ApiPaths.DOCUMENT, keyText, BodyPublishers.ofByteArray(body));
        };
    }

    static boolean isSuccess(KvFrame response) {
        return response.partitionOrStatus() == KvStatus.SUCCESS;
    }

    private boolean replaceAfterRead(KvRequest read, byte[] body) {
        KvFrame document = sendKvRequest(read);
        return isSuccess(document) && isSuccess(sendKvRequest(KvRequest.ofReplace(read.key(), body, document.cas())));
    }

    private KvFrame sendKvRequest(KvRequest request) {
        return kvClient.submitRequest(request, TIMEOUT).join();
    }

    private boolean sendHttpRequest(String method, String pathTemplate, String key, BodyPublisher body) {
        var request = HttpRequest.newBuilder(httpUrl.resolve(ApiPaths.formatPath(pathTemplate, key)))
                .method(method, body)
                .header("Authorization", authorization)
                .timeout(TIMEOUT)
                .build();
        return httpClient
                .sendAsync(request, BodyHandlers.discarding())
                .handle((response, failure) -> failure == null && response.statusCode() == HTTP_OK)
                .join();
    }
}
