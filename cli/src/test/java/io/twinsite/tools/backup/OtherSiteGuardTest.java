package io.twinsite.tools.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.load.ContentWrite;
import io.twinsite.tools.load.WriteOutcome;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Restores at east, through a fake node of a cluster with one partition. */
class OtherSiteGuardTest {
    private static final ContentWrite WRITE =
            new ContentWrite(Key.of("pallet"), Content.EMPTY, ContentWrite.Mode.REPLACE, 1);

    private HttpServer server;
    private ApiClient client;
    private volatile int eastBacklogCount;
    private volatile int westQueuedCount;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress("localhost", 0), 0, "/", this::answerRequest);
        server.start();
        client = new ApiClient(
                List.of(URI.create("http://localhost:" + server.getAddress().getPort())), "user", "password", null);
    }

    @AfterEach
    void stopServer() {
        client.close();
        server.stop(0);
    }

    @Test
    void namesQueuedWriteWhileRestoredBodyIsInBacklog() {
        OtherSiteGuard guard = createGuard();
        assertThat(guard.sendWrite(WRITE).join()).isEqualTo(WriteOutcome.WRITTEN);
        eastBacklogCount = 1;
        westQueuedCount = 1;

        assertThatThrownBy(guard::checkWrites).hasMessageContaining("first_keys=[pallet]");
    }

    @Test
    void acceptsQueueThatHoldsOnlyRestoredBody() {
        OtherSiteGuard guard = createGuard();
        assertThat(guard.sendWrite(WRITE).join()).isEqualTo(WriteOutcome.WRITTEN);
        westQueuedCount = 1;

        guard.checkWrites();
    }

    private OtherSiteGuard createGuard() {
        return new OtherSiteGuard(client, "east", _ -> CompletableFuture.completedFuture(WriteOutcome.WRITTEN));
    }

    private void answerRequest(HttpExchange exchange) throws IOException {
        String body = createBody(exchange.getRequestURI().getPath());
        try (exchange) {
            exchange.getResponseHeaders().set("Content-Type", "application/json");
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(body.getBytes(UTF_8));
        }
    }

    private String createBody(String path) {
        return switch (path) {
            case ApiPaths.PARTITIONS -> """
                {"partitions":[{"site":"east","leader":"east-1","backlog_count":%d,"lag_millis":600000},
                {"site":"west","leader":"west-1","deferred_write_count":%d}]}
                """.formatted(eastBacklogCount, westQueuedCount);
            case ApiPaths.CONFLICT_EXPORT -> "{\"summary\":{\"complete\":true}}\n";
            default -> """
                {"sites":[{"site":"east"},{"site":"west","queued_write_count":%d}]}
                """.formatted(westQueuedCount);
        };
    }
}
