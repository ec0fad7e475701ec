package io.twinsite.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.twinsite.protocol.config.Address;
import io.twinsite.server.peer.Sockets;
import io.twinsite.server.security.TlsHandshakes;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ListeningPortTest {
    /** Outgoing connections use 127.0.0.1, so none can take a port that was found free on this address. */
    private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.2");

    @Test
    void enablesTcpKeepaliveOnAcceptedConnections() throws IOException {
        var eventLoop = Sockets.createEventLoop("test");
        var keepalive = new CompletableFuture<Boolean>();
        int port = findFreePort();
        new ListeningPort("kv_port", new Address(LOOPBACK.getHostAddress(), port), eventLoop)
                .acceptConnections(List.of(eventLoop), new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        keepalive.complete(channel.config().getOption(ChannelOption.SO_KEEPALIVE));
                    }
                });

        try (var _ = new Socket(LOOPBACK, port)) {
            assertThat(keepalive).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(true);
        } finally {
            eventLoop.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
        }
    }

    @Test
    void acceptsFewConnectionsUntilTheirHandshakesHaveStarted() throws Exception {
        int connectionCount = 100;
        var eventLoop = Sockets.createEventLoop("test");
        var registrations = new Semaphore(0);
        var isHandshakeDone = new CompletableFuture<Void>();
        var sockets = new ArrayList<Socket>();
        int port = findFreePort();
        var listeningPort = new ListeningPort("kv_port", new Address(LOOPBACK.getHostAddress(), port), eventLoop);
        try {
            IntStream.range(0, Runtime.getRuntime().availableProcessors())
                    .forEach(_ -> TlsHandshakes.runAfterQueuedHandshakes(isHandshakeDone::join));
            while (sockets.size() < connectionCount) {
                sockets.add(new Socket(LOOPBACK, port));
            }

            listeningPort.acceptConnections(List.of(eventLoop), new ChannelInitializer<Channel>() {
                @Override
                protected void initChannel(Channel channel) {
                    registrations.release();
                }
            });

            assertThat(registrations.tryAcquire(connectionCount / 2, 1, TimeUnit.SECONDS))
                    .isFalse();
            isHandshakeDone.complete(null);
            assertThat(registrations.tryAcquire(connectionCount, 1, TimeUnit.MINUTES))
                    .isTrue();
        } finally {
            isHandshakeDone.complete(null);
            for (Socket socket : sockets) {
                socket.close();
            }
            eventLoop.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
        }
    }

    private static int findFreePort() throws IOException {
        try (var socket = new ServerSocket(0, 1, LOOPBACK)) {
            return socket.getLocalPort();
        }
    }
}
