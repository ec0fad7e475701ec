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
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A bound server socket. Binding comes before recovery, so that a port in use is reported at once. */
final class ListeningPort {
    /** Bounds the descriptors of the accepted connections that their own event loop has not yet admitted or closed. */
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
                connectionLoops
                        .get(loopIndex)
                        .register(connection)
                        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
                        .addListener(_ -> context.executor().execute(() -> addRegisteringCount(-1)));
            }
        });
        serverChannel.config().setAutoRead(true);
    }

    private void addRegisteringCount(int difference) {
        registeringCount += difference;
        serverChannel.config().setAutoRead(registeringCount < MAX_REGISTERING_COUNT);
    }
}
