package io.twinsite.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.GenericFutureListener;
import io.twinsite.model.Site;
import io.twinsite.shard.peer.NodeId;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class PeerAcceptorTest {
    private static final NodeId NODE = new NodeId(Site.EAST, 1);

    private final CompletableFuture<Void> listenerResult = new CompletableFuture<>();

    @Test
    void ignoresConnectionThatClosesRightAfterItsRegistration() throws IOException {
        try (var peers = new LoopbackPeers()) {
            EventLoop eventLoop = peers.createEventLoop();
            var closingEventLoop = (EventLoop) Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {EventLoop.class},
                    (_, method, arguments) -> method.getName().equals("register")
                            ? registerAndClose(eventLoop, (Channel) arguments[0])
                            : method.invoke(eventLoop, arguments));
            var rpc = new ClusterRpc(closingEventLoop, LoopbackPeers.createIdentity(NODE), peers.members);
            peers.startNode(NODE, List.of(rpc.getPeerChannel()));

            try (var socket = new Socket(
                    InetAddress.getLoopbackAddress(),
                    peers.members.findPeer(NODE).peerPort())) {
                socket.getOutputStream().write(ByteBufUtil.getBytes(Preamble.encode(PeerChannel.RPC_CHANNEL_INDEX)));

                assertThat(listenerResult).succeedsWithin(Duration.ofMinutes(1));
            }
        }
    }

    /** Returns a registration whose listener runs after the closed channel has lost its handlers. */
    private ChannelFuture registerAndClose(EventLoop eventLoop, Channel channel) {
        eventLoop.register(channel).syncUninterruptibly();
        channel.close().syncUninterruptibly();
        while (channel.pipeline().first() != null) {
            Thread.onSpinWait();
        }
        return new DefaultChannelPromise(channel) {
            @Override
            @SuppressWarnings("unchecked")
            public ChannelPromise addListener(GenericFutureListener<? extends Future<? super Void>> listener) {
                try {
                    ((GenericFutureListener<ChannelFuture>) listener).operationComplete(channel.newSucceededFuture());
                    listenerResult.complete(null);
                } catch (Exception exception) {
                    listenerResult.completeExceptionally(exception);
                }
                return this;
            }
        };
    }
}
