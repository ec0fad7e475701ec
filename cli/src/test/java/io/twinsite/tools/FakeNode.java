package io.twinsite.tools;

import com.sun.net.httpserver.HttpServer;
import io.twinsite.protocol.config.Address;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.http.ApiHeaders;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.Problem;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A node of a cluster. It answers every HTTP request with one line of JSON. */
public final class FakeNode implements AutoCloseable {
    private final HttpServer server;
    private final List<String> requestPaths = new CopyOnWriteArrayList<>();
    private volatile Object response;

    public FakeNode(Object initialResponse) throws IOException {
        response = initialResponse;
        server = HttpServer.create(new InetSocketAddress("localhost", 0), 0, "/", exchange -> {
            try (exchange) {
                requestPaths.add(exchange.getRequestURI().getPath());
                if (response instanceof Problem) {
                    exchange.getResponseHeaders().set("Content-Type", ApiHeaders.PROBLEM_TYPE);
                }
                exchange.sendResponseHeaders(response instanceof Problem problem ? problem.status() : 200, 0);
                exchange.getResponseBody().write(ApiJson.toBytes(response));
                exchange.getResponseBody().write('\n');
            }
        });
        server.start();
    }

    public void setResponse(Object response) {
        this.response = response;
    }

    public List<String> getRequestPaths() {
        return requestPaths;
    }

    public ClusterFile createClusterFile() {
        return createClusterFile(List.of(this));
    }

    /** Names the nodes east-1, east-2 and so on. */
    public static ClusterFile createClusterFile(List<FakeNode> nodes) {
        List<ClusterFile.NodeEntry> entries = nodes.stream()
                .map(node -> new ClusterFile.NodeEntry(
                        NodeName.parse("east-" + (nodes.indexOf(node) + 1)),
                        new Address("localhost", 1),
                        URI.create(
                                "http://localhost:" + node.server.getAddress().getPort()),
                        null))
                .toList();
        return new ClusterFile(
                "user",
                "password",
                ClusterFile.DEFAULT_BUCKET,
                null,
                List.of(ClusterFile.SiteEntry.of("east", entries)));
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
