package io.twinsite.audit.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinsite.audit.history.Site;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** The HTTP ports of one site. Each request goes to a random node. */
public final class HttpApi {
    static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(45);
    private static final HttpClient CLIENT =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private final List<String> nodeUrls;
    private final String authorization;

    public HttpApi(LocalCluster cluster, Site site) {
        this(cluster, site, cluster.readClusterFile());
    }

    /** Authenticates with the {@code username} and {@code password} members of {@code user}. */
    public HttpApi(LocalCluster cluster, Site site, JsonNode user) {
        nodeUrls = cluster.readSiteEntry(site).findValuesAsText("http_url");
        String credentials =
                user.path("username").asText() + ":" + user.path("password").asText();
        authorization = "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8));
    }

    /** Sends a request; {@code headers} alternates names and values. */
    public HttpResponse<String> sendRequest(String method, String path, String body, String... headers) {
        HttpRequest.Builder request = createRequest(path).method(method, BodyPublishers.ofString(body));
        return send(headers.length == 0 ? request : request.headers(headers), BodyHandlers.ofString());
    }

    public <T> HttpResponse<T> sendGet(String path, BodyHandler<T> handler) {
        return send(createRequest(path), handler);
    }

    public JsonNode fetchJson(String path) {
        HttpResponse<String> response = sendGet(path, BodyHandlers.ofString());
        if (response.statusCode() != 200) {
            throw new IllegalStateException("GET failed: path=%s, body=%s".formatted(path, response.body()));
        }
        return Json.parseTree(response.body());
    }

    public boolean areAllNodesReady() {
        try {
            return nodeUrls.stream()
                    .map(url ->
                            HttpRequest.newBuilder(URI.create(url + "/ready")).timeout(REQUEST_TIMEOUT))
                    .allMatch(
                            request -> send(request, BodyHandlers.discarding()).statusCode() == 200);
        } catch (UncheckedIOException e) {
            return false;
        }
    }

    private HttpRequest.Builder createRequest(String path) {
        String url = nodeUrls.get(ThreadLocalRandom.current().nextInt(nodeUrls.size()));
        return HttpRequest.newBuilder(URI.create(url + path))
                .header("Authorization", authorization)
                .timeout(REQUEST_TIMEOUT);
    }

    private static <T> HttpResponse<T> send(HttpRequest.Builder request, BodyHandler<T> handler) {
        try {
            return CLIENT.send(request.build(), handler);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new UncheckedIOException(new IOException(e));
        }
    }
}
