package io.twinsite.tools.api;

import static java.net.HttpURLConnection.HTTP_MULT_CHOICE;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.config.ClusterFile.NodeEntry;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.http.ApiHeaders;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.Problem;
import io.twinsite.protocol.tls.TlsContexts;
import io.twinsite.tools.ToolException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to the first responsive node of a list. Thread-safe.
 *
 * <p>A request that may have changed state is never sent twice. Transport failures throw {@link ToolException}.
 */
public final class ApiClient implements AutoCloseable {
    /** The short timeout skips a paused node quickly; the long one tolerates a slow machine. */
    private static final List<Duration> PROBE_TIMEOUTS = List.of(Duration.ofSeconds(1), Duration.ofSeconds(10));

    private final List<URI> endpoints;
    private final String authorization;
    private final HttpClient httpClient;
    private volatile int endpointIndex;

    public ApiClient(List<URI> endpoints, String username, String password, @Nullable Path caFile) {
        this.endpoints = List.copyOf(endpoints);
        this.authorization = "Basic " + Base64.getEncoder().encodeToString((username + ":" + password).getBytes(UTF_8));
        var builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        if (caFile != null) {
            builder.sslContext(TlsContexts.createJdkClientContext(caFile));
        }
        this.httpClient = builder.build();
    }

    /** Creates a client of any node at either site, east first. */
    public static ApiClient forCluster(ClusterFile cluster) {
        return forNodes(cluster, cluster.getNodes());
    }

    public static ApiClient forSite(ClusterFile cluster, String site) {
        return forNodes(cluster, cluster.getSite(site).nodes());
    }

    public static ApiClient forNode(ClusterFile cluster, NodeName name) {
        return forNodes(cluster, List.of(cluster.getNode(name)));
    }

    private static ApiClient forNodes(ClusterFile cluster, List<NodeEntry> nodes) {
        List<URI> endpoints = nodes.stream().map(NodeEntry::httpUrl).toList();
        return new ApiClient(endpoints, cluster.username(), cluster.password(), cluster.caFile());
    }

    /** Makes the next request try the first node again. */
    public void preferFirstEndpoint() {
        endpointIndex = 0;
    }

    /** Returns the response whatever its status code. */
    public HttpResponse<byte[]> sendRequest(ApiRequest request) {
        return sendWithFailover(request, BodyHandlers.ofByteArray());
    }

    /** Returns a successful response, or throws {@link ApiException}. */
    public HttpResponse<byte[]> fetchResponse(ApiRequest request) {
        HttpResponse<byte[]> response = sendRequest(request);
        if (response.statusCode() >= HTTP_MULT_CHOICE) {
            throw createStatusException(response, response.body());
        }
        return response;
    }

    /** Returns the body of a successful response, or throws {@link ApiException}. */
    public byte[] fetchBytes(ApiRequest request) {
        return fetchResponse(request).body();
    }

    /** Returns the decoded body of a successful response, or throws {@link ApiException}. */
    public <T> T fetchJson(ApiRequest request, Class<T> type) {
        return ApiJson.fromBytes(fetchBytes(request), type);
    }

    /** Passes each record of a JSON Lines response to {@code consumer} as it arrives, and returns the last. */
    public <T> Optional<T> streamJsonLines(ApiRequest request, Class<T> type, Consumer<T> consumer) {
        return streamLines(request, line -> consumer.accept(ApiJson.fromString(line, type)))
                .map(line -> ApiJson.fromString(line, type));
    }

    /** Like {@link #streamJsonLines}, without decoding the lines. */
    public Optional<String> streamLines(ApiRequest request, Consumer<String> consumer) {
        HttpResponse<InputStream> response = sendWithFailover(request, BodyHandlers.ofInputStream());
        try (var reader = new BufferedReader(new InputStreamReader(response.body(), UTF_8))) {
            if (response.statusCode() >= HTTP_MULT_CHOICE) {
                throw createStatusException(response, response.body().readAllBytes());
            }
            String lastLine = null;
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                if (!line.isBlank()) {
                    lastLine = line;
                    consumer.accept(line);
                }
            }
            return Optional.ofNullable(lastLine);
        } catch (IOException e) {
            throw new ToolException("the response to %s is truncated: %s".formatted(request, describeFailure(e)), e);
        }
    }

    @Override
    public void close() {
        httpClient.shutdownNow();
    }

    private <T> HttpResponse<T> sendWithFailover(ApiRequest request, BodyHandler<T> handler) {
        for (int attemptCount = 1; ; attemptCount++) {
            URI endpoint = selectEndpoint();
            try {
                HttpResponse<T> response = sendToEndpoint(endpoint, request, handler);
                if (response.statusCode() != HTTP_UNAVAILABLE || attemptCount > 1 || !leaveUnreadyEndpoint(endpoint)) {
                    return response;
                }
                if (response.body() instanceof InputStream body) {
                    body.close();
                }
            } catch (IOException e) {

                boolean hadNoEffect = request.isReadOnly() || e instanceof ConnectException;
                if (!hadNoEffect || attemptCount > 1) {
                    String outcome = hadNoEffect ? "" : "; the request may still take effect";
                    throw new ToolException(
                            "%s failed at %s: %s%s".formatted(request, endpoint, describeFailure(e), outcome), e);
                }
            }
        }
    }

    /** Selects a ready node if {@code endpoint} is not ready, as when it is cut off, and returns whether it did. */
    private boolean leaveUnreadyEndpoint(URI endpoint) {
        if (endpoints.size() == 1 || isReady(endpoint)) {
            return false;
        }
        for (int index = 0; index < endpoints.size(); index++) {
            if (!endpoints.get(index).equals(endpoint) && isReady(endpoints.get(index))) {
                endpointIndex = index;
                return true;
            }
        }
        return false;
    }

    private boolean isReady(URI endpoint) {
        var probe = ApiRequest.get(ApiPaths.READY).setTimeout(PROBE_TIMEOUTS.getFirst());
        try {
            return sendToEndpoint(endpoint, probe, BodyHandlers.discarding()).statusCode() < HTTP_MULT_CHOICE;
        } catch (IOException _) {
            return false;
        }
    }

    /** Probes before every request, because a paused node accepts connections and never answers. */
    private URI selectEndpoint() {
        int firstIndex = endpointIndex;
        String lastFailure = "";
        for (Duration timeout : PROBE_TIMEOUTS) {
            for (int offset = 0; offset < endpoints.size(); offset++) {
                int index = (firstIndex + offset) % endpoints.size();
                URI endpoint = endpoints.get(index);
                try {
                    sendToEndpoint(
                            endpoint, ApiRequest.get(ApiPaths.HEALTH).setTimeout(timeout), BodyHandlers.discarding());
                    endpointIndex = index;
                    return endpoint;
                } catch (IOException e) {
                    lastFailure = endpoint + ": " + describeFailure(e);
                }
            }
        }
        throw new ToolException("the cluster is unreachable: endpoint_count=%d, last_failure=%s"
                .formatted(endpoints.size(), lastFailure));
    }

    private <T> HttpResponse<T> sendToEndpoint(URI endpoint, ApiRequest request, BodyHandler<T> handler)
            throws IOException {
        try {
            var httpRequest = request.toHttpRequest(endpoint, authorization);
            Duration readTimeout = httpRequest.timeout().orElseThrow();
            return httpClient.send(httpRequest, info -> new TimeoutBodySubscriber<>(handler.apply(info), readTimeout));
        } catch (InterruptedException e) {
            throw ToolException.fromInterruption(e);
        }
    }

    private static ToolException createStatusException(HttpResponse<?> response, byte[] body) {
        if (response.headers().firstValue("Content-Type").orElse("").startsWith(ApiHeaders.PROBLEM_TYPE)) {
            return new ApiException(ApiJson.fromBytes(body, Problem.class));
        }
        return new ToolException(
                "unexpected response: status=%d, url=%s".formatted(response.statusCode(), response.uri()));
    }

    private static String describeFailure(IOException failure) {
        // A body's input stream reports every failure as "closed".
        if (failure.getCause() instanceof HttpTimeoutException timeout) {
            return String.valueOf(timeout.getMessage());
        }
        return failure instanceof ConnectException ? "cannot connect" : String.valueOf(failure.getMessage());
    }
}
