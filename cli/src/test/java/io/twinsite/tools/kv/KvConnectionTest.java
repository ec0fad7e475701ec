package io.twinsite.tools.kv;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.twinsite.protocol.config.Address;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvOpcode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Connects to a socket that never answers, as a paused node's does. */
class KvConnectionTest {
    private static final Duration MINUTE = Duration.ofMinutes(1);

    private final EventLoopGroup eventLoops = KvClient.createEventLoops(1);
    private final ServerSocket server;
    private final KvConnection connection;

    KvConnectionTest() throws IOException {
        server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var address = new Address(server.getInetAddress().getHostAddress(), server.getLocalPort());
        connection = new KvConnection(eventLoops.next(), address, null, _ -> {}, Runnable::run);
        connection.getConnectedFuture().join();
    }

    @AfterEach
    void closeSockets() throws IOException {
        KvClient.shutDownEventLoops(eventLoops);
        server.close();
    }

    @Test
    void closesWhenItsOnlyRequestTimesOutWithoutInput() {
        long nowNanos = System.nanoTime();

        registerRequest(nowNanos);
        runInEventLoop(() -> connection.expireRequests(nowNanos + MINUTE.toNanos()));

        assertThat(connection.isOpen()).isFalse();
    }

    @Test
    void doesNotCountIdleTimeAsStall() {
        long idleEndNanos = System.nanoTime();
        registerRequest(idleEndNanos + 2 * MINUTE.toNanos());

        runInEventLoop(() -> connection.closeIfStalled(idleEndNanos, 0));
        assertThat(connection.isOpen()).isTrue();

        runInEventLoop(() -> connection.closeIfStalled(System.nanoTime() + MINUTE.toNanos(), 0));
        assertThat(connection.isOpen()).isFalse();
    }

    @Test
    void becomesUnwritableWhenNodeDoesNotRead() {
        var frame = KvFrame.createRequest(KvOpcode.UPSERT, 0, 0, 0, KvFrame.NO_BYTES, new byte[1], new byte[10 << 20]);
        Runnable sendFrame = () -> connection.sendFrame(frame);

        runInEventLoop(sendFrame);
        assertThat(connection.isWritable()).isTrue();

        for (int frameIndex = 0; frameIndex < 10; frameIndex++) {
            runInEventLoop(sendFrame);
        }
        assertThat(connection.isWritable()).isFalse();
    }

    private void registerRequest(long deadlineNanos) {
        runInEventLoop(() -> connection.registerRequest(_ -> {}, deadlineNanos));
    }

    private void runInEventLoop(Runnable task) {
        eventLoops.submit(task).syncUninterruptibly();
    }
}
