package io.twinsite.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpMethod;
import io.twinsite.protocol.config.Credentials;
import io.twinsite.protocol.config.Role;
import io.twinsite.protocol.http.ApiHeaders;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.security.Authenticator;
import io.twinsite.server.security.Permission;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Drives the HTTP layer through a loopback socket, with routes that need no store. */
@Timeout(60)
class HttpServerTest {
    private static final Credentials CREDENTIALS = Credentials.generate();
    private static final Authenticator AUTHENTICATOR = new Authenticator(CREDENTIALS);
    private static final int BUFFER_BYTES = 40_000;
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(2);
    private static final String CLOSE = "Connection: close";

    private final EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final CompletableFuture<Long> streamedLineCount = new CompletableFuture<>();
    private final CompletableFuture<Void> pollingStart = new CompletableFuture<>();
    private final CompletableFuture<Void> pollingEnd = new CompletableFuture<>();
    private int port;

    @BeforeEach
    void startDefaultServer() {
        startServer(LONG_TIMEOUT);
    }

    @AfterEach
    void stopServers() {
        eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void decodesPathSegmentToExactKeyBytes() throws IOException {
        assertThat(exchange(formatHead("GET /keys/a%2Fb+%FF", Role.READ_ONLY, CLOSE)))
                .endsWith("\r\n\r\na/b+\u00ff");
    }

    @Test
    void answersPipelinedRequestsInOrderAfterDiscardingRejectedBody() throws IOException {
        String responses = exchange(formatHead("PUT /keys/a", Role.READ_ONLY, "Content-Length: 5") + "first"
                + formatHead("PUT /keys/a", Role.ADMIN, "Transfer-Encoding: chunked")
                + "3\r\nsec\r\n3\r\nond\r\n0\r\n\r\n"
                + formatHead("GET /keys/third", Role.ADMIN, CLOSE));

        assertThat(responses)
                .containsSubsequence("403 Forbidden", "200 OK", "second", "200 OK", "third")
                .doesNotContain("first");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            GET /missing | Accept: */* | 404 | path=/missing
            POST /keys/a | Accept: */* | 405 | allow: GET, PUT
            GET /keys/%zz | Accept: */* | 400 | URL is malformed
            GET /keys/ | Accept: */* | 400 | key_bytes=0, limit=250
            GET /text/st%FCck | Accept: */* | 400 | parameter must be UTF-8: name=name
            GET /keys/a?limt=1 | Accept: */* | 400 | name=limt
            GET /keys/a | Origin: http://other.test | 403 | cross-origin
            GET /keys/a | Sec-Fetch-Site: same-site | 403 | cross-origin
            PUT /keys/a | Content-Length: 99999999999 | 413 | body_bytes=99999999999, limit=65536
            PUT /keys/a | Content-Length: -1 | 400 | request is malformed
            PUT /keys/a | Content-Encoding: gzip | 400 | content-encoding=gzip
            PUT /keys/a | Content-Encoding: identity, br | 400 | content-encoding=br
            GET /large | Accept: */* | 503 | retry-after: 1
            """)
    void answersBadRequestWithProblem(String requestLine, String header, int expectedStatus, String expectedText)
            throws IOException {
        assertThat(exchange(formatHead(requestLine, Role.ADMIN, header, CLOSE)))
                .startsWith("HTTP/1.1 " + expectedStatus)
                .contains(ApiHeaders.PROBLEM_TYPE, expectedText);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            gzip, chunked | 400
            Chunked | 200
            """)
    void acceptsOnlyChunkedTransferCoding(String codings, int expectedStatus) throws IOException {
        String head = formatHead(
                "PUT /keys/a", Role.ADMIN, "Content-Encoding: Identity", "Transfer-Encoding: " + codings, CLOSE);

        assertThat(exchange(head + "1\r\na\r\n0\r\n\r\n")).startsWith("HTTP/1.1 " + expectedStatus);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "Basic !", "Basic YWRtaW46d3Jvbmc=", "Bearer token"})
    void challengesInvalidCredentials(String authorization) throws IOException {
        assertThat(exchange("GET /keys/a HTTP/1.0\r\nAuthorization: " + authorization + "\r\n\r\n"))
                .contains("401 Unauthorized", "www-authenticate: Basic");
    }

    @Test
    void releasesBudgetOfCompletedAndRefusedBodies() throws IOException {
        String responses = exchange(formatPut(BUFFER_BYTES)
                + formatPut(BUFFER_BYTES + 1)
                + formatPut(BUFFER_BYTES)
                + formatHead("GET /missing", Role.ADMIN, CLOSE));

        assertThat(responses).containsSubsequence("200 OK", "503 Service Unavailable", "200 OK", "404 Not Found");
    }

    @Test
    void neverAnswersCompletedWriteAsOverloaded() throws IOException {
        assertThat(exchange(formatHead("POST /large", Role.ADMIN, CLOSE))).startsWith("HTTP/1.1 200");
    }

    @Test
    void resetsConnectionOnlyIfStreamWithoutChunksFails() throws IOException {
        assertThat(exchange(formatHead("GET /line", Role.ADMIN).replace("HTTP/1.1", "HTTP/1.0")))
                .endsWith("\r\n\r\n1\n");
        assertThatThrownBy(() ->
                        exchange(formatHead("GET /line?fail=true", Role.ADMIN).replace("HTTP/1.1", "HTTP/1.0")))
                .isInstanceOf(SocketException.class);
    }

    @Test
    void timesOutStalledUploadAndReleasesItsBudget() throws IOException {
        startServer(SHORT_TIMEOUT);
        String request = formatPut(BUFFER_BYTES);

        assertThat(exchange(request.substring(0, request.length() - 1))).startsWith("HTTP/1.1 408");
        assertThat(exchange(request + formatHead("GET /missing", Role.ADMIN, CLOSE)))
                .startsWith("HTTP/1.1 200");
    }

    @Test
    void stopsStreamToClientThatDoesNotRead() throws Exception {
        startServer(SHORT_TIMEOUT);

        try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.getOutputStream().write(formatHead("GET /stream", Role.ADMIN).getBytes(ISO_8859_1));

            // The kernel's socket buffers hold a few thousand lines of 1 kB.
            assertThat(streamedLineCount.get()).isBetween(1L, 50_000L);
        }
    }

    @Test
    void stopsPollingForClientThatHasDisconnected() throws IOException {
        try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.getOutputStream().write(formatHead("GET /poll", Role.ADMIN).getBytes(ISO_8859_1));
            pollingStart.join();
            assertThat(pollingEnd).isNotDone();
        }

        assertThat(pollingEnd).succeedsWithin(Duration.ofSeconds(20));
    }

    @Test
    void passesOnPermitOfClientThatHasDisconnected() {
        var channel = new EmbeddedChannel();
        var permits = new Semaphore(1);
        channel.close().syncUninterruptibly();

        assertThatThrownBy(() -> RequestCancellation.callCancellably(channel, () -> {
                    Blocking.acquireForClient(permits, 1);
                    return ApiResponse.ofJson(1);
                }))
                .hasMessageContaining("disconnected");
        assertThat(permits.availablePermits()).isOne();
    }

    private ApiResponse pollForever() {
        try {
            while (true) {
                Blocking.sleepFor(Duration.ofMillis(10));
                pollingStart.complete(null);
            }
        } finally {
            pollingEnd.complete(null);
        }
    }

    private void startServer(Duration transferTimeout) {
        List<Route> routes = List.of(
                new Route(HttpMethod.GET, "/poll", Permission.READ, _ -> pollForever()),
                new Route(
                        HttpMethod.GET,
                        "/text/{name}",
                        Permission.READ,
                        request -> ApiResponse.ofJson(request.parameters().getValue("name", List::of))),
                new Route(
                        HttpMethod.GET,
                        "/line",
                        Permission.READ,
                        request -> ApiResponse.ofJsonLines(stream -> {
                            stream.writeLine(1);
                            stream.flush();
                            if (request.parameters().getFlag("fail")) {
                                throw ApiException.ofInvalidRequest("fail=true");
                            }
                        }),
                        "fail"),
                new Route(
                        HttpMethod.POST,
                        "/large",
                        Permission.ADMINISTER,
                        _ -> ApiResponse.ofBytes("text/plain", new byte[BUFFER_BYTES + 1])),
                new Route(
                        HttpMethod.GET,
                        "/keys/{key}",
                        Permission.READ,
                        request -> ApiResponse.ofBytes(
                                "text/plain", request.parameters().getKey().getBytes())),
                new Route(
                        HttpMethod.PUT,
                        "/keys/{key}",
                        Permission.WRITE,
                        request -> ApiResponse.ofBytes("text/plain", request.body())),
                new Route(
                        HttpMethod.GET,
                        "/large",
                        Permission.READ,
                        _ -> ApiResponse.ofBytes("text/plain", new byte[BUFFER_BYTES + 1])),
                new Route(
                        HttpMethod.GET,
                        "/stream",
                        Permission.READ,
                        _ -> ApiResponse.ofJsonLines(this::streamUntilClosed)));
        Channel listener = new ServerBootstrap()
                .group(eventLoops)
                .channel(NioServerSocketChannel.class)
                .childHandler(new HttpChannelInitializer(
                        routes,
                        AUTHENTICATOR,
                        null,
                        new HttpLimits(10, BUFFER_BYTES - HttpLimits.PRIVATE_BYTES, transferTimeout)))
                .bind(InetAddress.getLoopbackAddress(), 0)
                .syncUninterruptibly()
                .channel();
        port = ((InetSocketAddress) listener.localAddress()).getPort();
    }

    private void streamUntilClosed(LineStream stream) {
        long lineCount = 0;
        try {
            for (; ; lineCount++) {
                stream.writeLine("x".repeat(1000));
            }
        } finally {
            streamedLineCount.complete(lineCount);
        }
    }

    private String exchange(String requests) throws IOException {
        try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.getOutputStream().write(requests.getBytes(ISO_8859_1));
            return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
        }
    }

    private static String formatPut(int bodyBytes) {
        return formatHead("PUT /keys/a", Role.APPLICATION, "Content-Length: " + bodyBytes) + "x".repeat(bodyBytes);
    }

    private static String formatHead(String requestLine, Role role, String... headers) {
        Credentials.User user = CREDENTIALS.getUser(role);
        String token = Base64.getEncoder().encodeToString((user.username() + ":" + user.password()).getBytes(UTF_8));
        var head = new StringJoiner("\r\n", "", "\r\n\r\n")
                .add(requestLine + " HTTP/1.1")
                .add("Host: localhost")
                .add("Authorization: Basic " + token);
        List.of(headers).forEach(head::add);
        return head.toString();
    }
}
