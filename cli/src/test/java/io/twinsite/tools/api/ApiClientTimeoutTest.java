package io.twinsite.tools.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.twinsite.tools.Polling;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ApiClientTimeoutTest {
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);

    private HttpServer server;
    private ApiClient client;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/stalled", exchange -> writeLines(exchange, "first\n"));
        server.createContext("/complete", exchange -> {
            writeLines(exchange, "first\n" + "middle\n".repeat(100_000) + "last\n");
            exchange.close();
        });
        server.start();
        client = new ApiClient(
                List.of(URI.create("http://127.0.0.1:" + server.getAddress().getPort())), "", "", null);
    }

    @AfterEach
    void stopServer() {
        client.close();
        server.stop(0);
    }

    @Test
    void failsStalledStream() {
        assertThatThrownBy(() -> client.streamLines(ApiRequest.get("/stalled").setTimeout(READ_TIMEOUT), _ -> {}))
                .hasMessageContainingAll("truncated", "read_timeout_ms=2000");
    }

    @Test
    void failsStalledBody() {
        assertThatThrownBy(() -> client.fetchBytes(ApiRequest.post("/stalled").setTimeout(READ_TIMEOUT)))
                .hasMessageContaining("may still take effect");
    }

    @Test
    void waitsForSlowConsumer() {
        var lastLine = client.streamLines(ApiRequest.get("/complete").setTimeout(READ_TIMEOUT), line -> {
            if (line.equals("first")) {
                Polling.sleep(READ_TIMEOUT.plusSeconds(1));
            }
        });

        assertThat(lastLine).contains("last");
    }

    private static void writeLines(HttpExchange exchange, String lines) throws IOException {
        exchange.sendResponseHeaders(200, 0);
        exchange.getResponseBody().write(lines.getBytes(UTF_8));
        exchange.getResponseBody().flush();
    }
}
