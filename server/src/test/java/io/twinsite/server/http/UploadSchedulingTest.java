package io.twinsite.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpMethod;
import io.twinsite.protocol.config.Credentials;
import io.twinsite.protocol.config.Role;
import io.twinsite.server.peer.Sockets;
import io.twinsite.server.security.Authenticator;
import io.twinsite.server.security.Permission;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Fills the sockets while the event loop is blocked, and then measures in bytes how long one request waits for the others. */
@Timeout(120)
class UploadSchedulingTest {
    private static final Credentials CREDENTIALS = Credentials.generate();
    private static final int UPLOAD_COUNT = 60;
    private static final int UPLOAD_BYTES = 1 << 20;
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(5);

    private final EventLoop eventLoop = Sockets.createEventLoop("http");
    private final List<SocketChannel> sockets = new ArrayList<>();
    private final CompletableFuture<Void> eventLoopReleased = new CompletableFuture<>();
    private final List<Integer> handledBodySizes = new CopyOnWriteArrayList<>();
    private final Semaphore acceptedConnections = new Semaphore(0);

    /** The bytes that the server had read from all clients at each client's last read. */
    private final Map<SocketAddress, Long> totalBytesByClient = new ConcurrentHashMap<>();

    private long totalBytes;

    @AfterEach
    void stopServer() throws IOException {
        eventLoopReleased.complete(null);
        for (SocketChannel socket : sockets) {
            socket.close();
        }
        eventLoop.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @ParameterizedTest
    @CsvSource({"Lock-Token: 1, 120000", "Accept: */*, 16000"})
    void readsHoldersWriteAndSmallWriteBeforeOtherKeysUploads(String header, int bodyBytes) throws Exception {
        connectSockets(startServer(LONG_TIMEOUT), UPLOAD_COUNT + 1);
        SocketChannel urgentSocket = sockets.getLast();
        blockEventLoop();
        List<ByteBuffer> uploads = startUploads();
        urgentSocket.write(encodePut("pallet", header, bodyBytes));

        eventLoopReleased.complete(null);

        assertThat(readStatusLine(urgentSocket)).contains("200 OK");
        assertThat(totalBytesByClient.get(urgentSocket.getLocalAddress()))
                .as("bytes read before the end of the urgent request")
                .isLessThan(UPLOAD_COUNT * UPLOAD_BYTES / 6L);
        finishUploads(uploads);
    }

    @Test
    void submitsPausedWriteToHoldersKeyBeforeHoldersWrite() throws Exception {
        connectSockets(startServer(LONG_TIMEOUT), UPLOAD_COUNT + 2);
        SocketChannel staleSocket = sockets.get(UPLOAD_COUNT);
        blockEventLoop();
        List<ByteBuffer> uploads = startUploads();
        staleSocket.write(encodePut("p%61llet", "Accept: */*", 120_000));
        sockets.getLast().write(encodePut("pallet", "Lock-Token: 1", 5));

        eventLoopReleased.complete(null);

        assertThat(readStatusLine(sockets.getLast())).contains("200 OK");
        assertThat(readStatusLine(staleSocket)).contains("200 OK");
        assertThat(handledBodySizes).containsSubsequence(120_000, 5);
        finishUploads(uploads);
    }

    @Test
    void answersHolderWhileEarlierWriteToItsKeyStalls() throws Exception {
        connectSockets(startServer(UploadScheduler.EARLIER_WRITE_TIMEOUT), UPLOAD_COUNT + 2);
        blockEventLoop();
        List<ByteBuffer> uploads = startUploads();
        sockets.get(UPLOAD_COUNT)
                .write(encodePut("pallet", "Accept: */*", 120_000).limit(110_000));
        sockets.getLast().write(encodePut("pallet", "Lock-Token: 1", 5));

        eventLoopReleased.complete(null);

        assertThat(readStatusLine(sockets.getLast())).contains("200 OK");
        finishUploads(uploads);
    }

    /** Returns the bytes that did not fit in each socket's buffers. */
    private List<ByteBuffer> startUploads() throws IOException {
        var uploads = new ArrayList<ByteBuffer>();
        for (SocketChannel socket : sockets.subList(0, UPLOAD_COUNT)) {
            uploads.add(encodePut("other", "Accept: */*", UPLOAD_BYTES));
            socket.configureBlocking(false);
            socket.write(uploads.getLast());
            socket.configureBlocking(true);
        }
        return uploads;
    }

    private void finishUploads(List<ByteBuffer> uploads) throws IOException {
        for (int index = 0; index < UPLOAD_COUNT; index++) {
            sockets.get(index).write(uploads.get(index));
            assertThat(readStatusLine(sockets.get(index))).contains("200 OK");
        }
    }

    private SocketAddress startServer(Duration earlierWriteTimeout) {
        var route = new Route(
                        HttpMethod.PUT,
                        "/keys/{key}",
                        Permission.WRITE,
                        request -> ApiResponse.ofJson(handledBodySizes.add(request.body().length)))
                .withMaxBodyBytes(UPLOAD_BYTES);
        var limits = new HttpLimits(2 * UPLOAD_COUNT, 2L * UPLOAD_COUNT * UPLOAD_BYTES, LONG_TIMEOUT);
        var httpInitializer = new HttpChannelInitializer(
                List.of(route), new Authenticator(CREDENTIALS), null, limits, earlierWriteTimeout);
        return new ServerBootstrap()
                .group(eventLoop)
                .channel(Sockets.getServerChannelType())
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(new ReadCounter(), httpInitializer);
                        acceptedConnections.release();
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), 0)
                .syncUninterruptibly()
                .channel()
                .localAddress();
    }

    private void connectSockets(SocketAddress address, int socketCount) throws IOException, InterruptedException {
        for (int index = 0; index < socketCount; index++) {
            sockets.add(SocketChannel.open(address));
            acceptedConnections.acquire();
        }
    }

    private void blockEventLoop() {
        var blocked = new CompletableFuture<Void>();
        eventLoop.execute(() -> {
            blocked.complete(null);
            eventLoopReleased.join();
        });
        blocked.join();
    }

    private static ByteBuffer encodePut(String key, String header, int bodyBytes) {
        Credentials.User user = CREDENTIALS.getUser(Role.APPLICATION);
        String token = Base64.getEncoder().encodeToString((user.username() + ":" + user.password()).getBytes(UTF_8));
        byte[] head = "PUT /keys/%s HTTP/1.1\r\nAuthorization: Basic %s\r\n%s\r\nContent-Length: %d\r\n\r\n"
                .formatted(key, token, header, bodyBytes)
                .getBytes(UTF_8);
        return ByteBuffer.allocate(head.length + bodyBytes).put(head).clear();
    }

    private static String readStatusLine(SocketChannel socket) throws IOException {
        return new BufferedReader(Channels.newReader(socket, UTF_8)).readLine();
    }

    private final class ReadCounter extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object input) {
            totalBytes += ((ByteBuf) input).readableBytes();
            totalBytesByClient.put(context.channel().remoteAddress(), totalBytes);
            context.fireChannelRead(input);
        }
    }
}
