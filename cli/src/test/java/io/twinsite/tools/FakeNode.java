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

/** The only node of a cluster. It answers every HTTP request with one line of JSON. */
public final class FakeNode implements AutoCloseable {
    private final HttpServer server;

    public FakeNode(Object response) throws IOException {
        server = HttpServer.create(new InetSocketAddress("localhost", 0), 0, "/", exchange -> {
            try (exchange) {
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

    public ClusterFile createClusterFile() {
        var node = new ClusterFile.NodeEntry(
                NodeName.parse("east-1"),
                new Address("localhost", 1),
                URI.create("http://localhost:" + server.getAddress().getPort()),
                null);
        return new ClusterFile(
                "user",
                "password",
                ClusterFile.DEFAULT_BUCKET,
                null,
                List.of(ClusterFile.SiteEntry.of("east", List.of(node))));
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
