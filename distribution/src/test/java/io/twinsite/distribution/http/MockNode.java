package io.twinsite.distribution.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLConnection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Serves the console's files and prepared API responses on loopback. Any other request gets a 502 without a body. */
final class MockNode implements AutoCloseable {
    private final Map<String, Supplier<String>> responsesByUri = new ConcurrentHashMap<>();
    private final HttpServer server;

    MockNode() throws IOException {
        server = HttpServer.create(
                new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", this::handleRequest);
        server.setExecutor(Thread::startVirtualThread);
        server.start();
    }

    String getUrl() {
        return "http://127.0.0.1:%d/".formatted(server.getAddress().getPort());
    }

    void setResponse(String uri, Supplier<String> jsonSupplier) {
        responsesByUri.put(uri, jsonSupplier);
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        String uri = exchange.getRequestURI().toString();
        String resourceName = uri.equals("/") ? "/console/index.html" : uri;
        Supplier<String> jsonSupplier = responsesByUri.get(uri);
        try (exchange;
                InputStream resource = MockNode.class.getResourceAsStream(resourceName)) {
            if (resource != null) {
                sendBody(exchange, URLConnection.guessContentTypeFromName(resourceName), resource.readAllBytes());
            } else if (jsonSupplier != null) {
                sendBody(exchange, "application/json", jsonSupplier.get().getBytes(UTF_8));
            } else {
                exchange.sendResponseHeaders(502, -1);
            }
        }
    }

    private static void sendBody(HttpExchange exchange, String contentType, byte[] body) throws IOException {
        exchange.getResponseHeaders().set("Content-Type", contentType);
        exchange.sendResponseHeaders(200, body.length);
        exchange.getResponseBody().write(body);
    }
}
