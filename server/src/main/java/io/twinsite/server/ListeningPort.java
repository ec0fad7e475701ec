package io.twinsite.server;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.twinsite.protocol.config.Address;
import io.twinsite.protocol.config.ConfigException;
import io.twinsite.server.peer.Sockets;
import io.twinsite.server.security.TlsHandshakes;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A bound server socket. Binding comes before recovery, so that a port in use is reported at once. */
final class ListeningPort {
    /**
     * Bounds the new connections per turn of an event loop, and their descriptors until it has admitted or closed them.
     * The others wait in the kernel's queue, where the timeout of their handshake has not started.
     */
    private static final int MAX_REGISTERING_COUNT = 32;

    private final Channel serverChannel;
    private int registeringCount;

    /** Binds {@code address}; {@code configKey} names the port in the error message. */
    ListeningPort(String configKey, Address address, EventLoop acceptLoop) {
        ChannelFuture bind = new ServerBootstrap()
                .group(acceptLoop)
                .channel(Sockets.getServerChannelType())
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.AUTO_READ, false)
                .childHandler(new ChannelInboundHandlerAdapter())
                .bind(address.toSocketAddress())
                .awaitUninterruptibly();
        if (!bind.isSuccess()) {
            throw new ConfigException("cannot listen on %s=%s: %s"
                    .formatted(configKey, address, bind.cause().getMessage()));
        }
        serverChannel = bind.channel();
    }

    /** Refuses new connections. The accepted ones stay open. */
    void close() {
        serverChannel.close().awaitUninterruptibly(1, TimeUnit.SECONDS);
    }

    /** Starts accepting, and assigns connections to {@code connectionLoops} in turn. */
    void acceptConnections(List<EventLoop> connectionLoops, ChannelHandler initializer) {
        serverChannel.pipeline().addFirst(new ChannelInboundHandlerAdapter() {
            private int loopIndex;

            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                var connection = (Channel) message;
                // Without keepalive, an idle connection whose client lost power counts toward the limit forever.
                connection.config().setOption(ChannelOption.SO_KEEPALIVE, true);
                connection.pipeline().addLast(initializer);
                loopIndex = (loopIndex + 1) % connectionLoops.size();
                addRegisteringCount(1);
                EventLoop loop = connectionLoops.get(loopIndex);
                loop.register(connection)
                        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
                        .addListener(_ -> endRegistration(loop));
            }
        });
        serverChannel.config().setAutoRead(true);
    }

    /** Waits for the loop's next poll, which reads the client's first bytes, and for the handshake that they start. */
    private void endRegistration(EventLoop loop) {
        Runnable release = () -> serverChannel.eventLoop().execute(() -> addRegisteringCount(-1));
        var _ = loop.schedule(() -> TlsHandshakes.runAfterQueuedHandshakes(release), 0, TimeUnit.NANOSECONDS);
    }

    private void addRegisteringCount(int difference) {
        registeringCount += difference;
        serverChannel.config().setAutoRead(registeringCount < MAX_REGISTERING_COUNT);
    }
}
