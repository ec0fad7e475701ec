package io.twinsite.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpMethod;
import io.twinsite.protocol.config.Credentials;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.security.Authenticator;
import io.twinsite.server.security.Permission;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpAdmissionTest {
    private static final String PASSWORD = "first-password";
    private static final Credentials CREDENTIALS = Credentials.generate().withPassword("admin", PASSWORD);

    private final Authenticator authenticator = new Authenticator(CREDENTIALS);
    private final EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final InetSocketAddress address = (InetSocketAddress) new ServerBootstrap()
            .group(eventLoops)
            .channel(NioServerSocketChannel.class)
            .childHandler(createInitializer(2))
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel()
            .localAddress();

    @AfterEach
    void stopServer() {
        eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void closesOldestAnonymousConnectionsWithLongRequestLines() {
        var initializer = createInitializer(10_000);
        byte[] partialHead = ("GET /?" + "a".repeat(130_000) + " HTTP/1.1\r\nHost: node\r\n").getBytes(UTF_8);
        var idleChannel = new EmbeddedChannel(initializer);
        List<EmbeddedChannel> channels = Stream.generate(() -> new EmbeddedChannel(initializer))
                .limit(500)
                .toList();

        channels.forEach(channel -> channel.writeInbound(Unpooled.wrappedBuffer(partialHead)));

        assertThat(channels.stream().filter(EmbeddedChannel::isOpen).count()).isLessThan(250);
        assertThat(channels.getLast().isOpen()).isTrue();
        assertThat(idleChannel.isOpen()).isTrue();
    }

    @Test
    void keepsAuthenticatedConnectionsWhoseBodiesHaveManyChunks() {
        var initializer = createInitializer(10_000);
        String token = Base64.getEncoder().encodeToString(("admin:" + PASSWORD).getBytes(UTF_8));
        byte[] upload = ("POST /purge HTTP/1.1\r\nAuthorization: Basic " + token
                        + "\r\nTransfer-Encoding: chunked\r\n\r\n" + "1\r\nx\r\n".repeat(2000))
                .getBytes(UTF_8);
        List<EmbeddedChannel> channels = Stream.generate(() -> new EmbeddedChannel(initializer))
                .limit(600)
                .toList();

        channels.forEach(channel -> channel.writeInbound(Unpooled.wrappedBuffer(upload)));

        assertThat(channels.stream().filter(EmbeddedChannel::isOpen).count()).isEqualTo(600);
    }

    @Test
    void admitsClientInPlaceOfAnonymousConnection() throws IOException {
        try (var first = openSocket()) {
            assertThat(sendRequest(first, "POST /purge", PASSWORD, "").readLine())
                    .contains("200");
            try (var anonymous = openSocket();
                    var second = openSocket()) {
                assertThat(sendRequest(second, "POST /purge", PASSWORD, "").readLine())
                        .contains("200");
                assertThat(anonymous.getInputStream().read()).isEqualTo(-1);
            }
        }
    }

    @Test
    void endsStreamOnlyWhenItsOwnUserChanges() throws IOException {
        try (var socket = openSocket()) {
            var response = sendRequest(socket, "GET /stream", PASSWORD, "");
            assertThat(response.readLine()).contains("200");

            authenticator.replaceUsers(
                    CREDENTIALS.withPassword("read_only", "second-password").users());
            assertThat(response.lines().limit(100).count()).isEqualTo(100);

            authenticator.replaceUsers(
                    CREDENTIALS.withPassword("admin", "second-password").users());
            assertThatThrownBy(() -> response.lines().limit(10_000).toList()).hasMessageContaining("reset");
        }
    }

    @ParameterizedTest
    @CsvSource({"wrong-password, " + PASSWORD, PASSWORD + ", second-password"})
    void authenticatesEveryRequestOfConnection(String sentPassword, String currentPassword) throws IOException {
        try (var socket = openSocket()) {
            var response = sendRequest(socket, "POST /purge", PASSWORD, "");
            assertThat(response.readLine()).contains("200");

            authenticator.replaceUsers(
                    CREDENTIALS.withPassword("admin", currentPassword).users());
            sendRequest(socket, "POST /purge", sentPassword, "Connection: close\r\n");

            assertThat(response.lines()).anyMatch(line -> line.contains("HTTP/1.1 401"));
        }
    }

    @ParameterizedTest
    @CsvSource({"wrong-password, none, 401", PASSWORD + ", cross-site, 403"})
    void auditsEveryDenial(String password, String fetchSite, String expectedStatus) throws IOException {
        assertThat(captureAuditLog("POST /purge", password, fetchSite, expectedStatus))
                .contains("audit - denied: username=admin", "/purge")
                .doesNotContain(password);
    }

    @Test
    void auditsWholeUrlOfAcceptedRequest() throws IOException {
        String url = "/purge?" + "&".repeat(3000);

        assertThat(captureAuditLog("POST " + url, PASSWORD, "none", "200")).contains(url);
    }

    private String captureAuditLog(String requestLine, String password, String fetchSite, String expectedStatus)
            throws IOException {
        var log = new ByteArrayOutputStream();
        PrintStream originalStream = System.err;
        System.setErr(new PrintStream(log, true, UTF_8));
        try (var socket = openSocket()) {
            assertThat(sendRequest(socket, requestLine, password, "Sec-Fetch-Site: " + fetchSite + "\r\n")
                            .readLine())
                    .contains(expectedStatus);
        } finally {
            System.setErr(originalStream);
        }
        return log.toString(UTF_8);
    }

    private HttpChannelInitializer createInitializer(int maxConnectionCount) {
        List<Route> routes = List.of(
                new Route(HttpMethod.POST, "/purge", Permission.ADMINISTER, _ -> ApiResponse.ofJson(true)),
                new Route(
                        HttpMethod.GET,
                        "/stream",
                        Permission.READ,
                        _ -> ApiResponse.ofJsonLines(HttpAdmissionTest::streamUntilClosed)));
        return new HttpChannelInitializer(
                routes, authenticator, null, new HttpLimits(maxConnectionCount, 1 << 20, Duration.ofMinutes(5)));
    }

    private static void streamUntilClosed(LineStream stream) {
        while (true) {
            stream.writeLine("secret");
            stream.flush();
            Blocking.sleepFor(Duration.ofMillis(10));
        }
    }

    private Socket openSocket() throws IOException {
        var socket = new Socket(address.getAddress(), address.getPort());
        socket.setSoTimeout(30_000);
        return socket;
    }

    private static BufferedReader sendRequest(Socket socket, String requestLine, String password, String extraHeaders)
            throws IOException {
        String token = Base64.getEncoder().encodeToString(("admin:" + password).getBytes(UTF_8));
        String head = requestLine + " HTTP/1.1\r\nAuthorization: Basic " + token + "\r\n" + extraHeaders + "\r\n";
        socket.getOutputStream().write(head.getBytes(UTF_8));
        return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
    }
}
