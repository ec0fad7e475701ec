package io.twinsite.server.peer;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class LinkProbeTest {
    @Test
    void closesUnansweredDialOnceItsAddressAcceptsConnections() throws Exception {
        EventLoop eventLoop = Sockets.createEventLoop("test");
        try (var server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            var probe = new LinkProbe(eventLoop, () -> false);
            ChannelFuture unansweredDial = new EmbeddedChannel().newPromise();
            var closed = new CountDownLatch(1);
            unansweredDial.channel().closeFuture().addListener(_ -> closed.countDown());

            eventLoop.execute(
                    () -> probe.watchDial((InetSocketAddress) server.getLocalSocketAddress(), unansweredDial));

            assertThat(closed.await(1, MINUTES)).isTrue();
        } finally {
            eventLoop.shutdownGracefully(0, 0, SECONDS).sync();
        }
    }
}
