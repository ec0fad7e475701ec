package io.twinsite.tools.link;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.twinsite.protocol.config.Sites;
import io.twinsite.tools.link.LinkConfig.Route;
import io.twinsite.tools.link.SocketHandler.RoutedFlow;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Accepts connections on each route and forwards them through the two directions of the link. */
public final class LinkEmulator implements AutoCloseable {
    private static final int MIN_READ_BYTES = 2 << 10;
    private static final int MAX_READ_BYTES = 256 << 10;
    private static final WriteBufferWaterMark WRITE_BUFFER_LIMITS = new WriteBufferWaterMark(512 << 10, 1 << 20);

    // The epoll transport's timers have nanosecond resolution; the NIO selector rounds to milliseconds.
    private final EventLoop eventLoop = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory()).next();
    private final LinkDirection fromEast;
    private final LinkDirection fromWest;
    private LinkConditions conditions;

    public LinkEmulator(LinkConditions conditions) {
        this.conditions = conditions;
        this.fromEast = new LinkDirection(eventLoop, Sites.EAST, conditions);
        this.fromWest = new LinkDirection(eventLoop, Sites.WEST, conditions);
    }

    public void bindRoute(Route route) {
        var _ = new ServerBootstrap()
                .group(eventLoop)
                .channel(EpollServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel client) {
                        connectToTarget(client, route);
                    }
                })
                .bind(route.listenAddress().toSocketAddress())
                .syncUninterruptibly();
    }

    public synchronized LinkConditions getConditions() {
        return conditions;
    }

    /** Returns once {@code newConditions} are in effect. */
    public synchronized void setConditions(LinkConditions newConditions) {
        conditions = newConditions;
        var _ = eventLoop
                .submit(() -> List.of(fromEast, fromWest).forEach(direction -> direction.setConditions(newConditions)))
                .syncUninterruptibly();
    }

    @Override
    public void close() {
        var _ = eventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
        fromEast.releaseBuffers();
        fromWest.releaseBuffers();
    }

    private void connectToTarget(Channel client, Route route) {
        Channel target = new EpollSocketChannel();
        boolean isTargetEast = route.targetSite().equals(Sites.EAST);
        var toTarget = new RoutedFlow(new Flow(client, target), isTargetEast ? fromWest : fromEast);
        var toClient = new RoutedFlow(new Flow(target, client), isTargetEast ? fromEast : fromWest);
        configureSocket(client, new SocketHandler(toTarget, toClient));
        configureSocket(target, new SocketHandler(toClient, toTarget));
        var _ = eventLoop.register(target).addListener(_ -> {
            var _ = target.connect(route.targetAddress().toSocketAddress());
        });
    }

    private static void configureSocket(Channel socket, SocketHandler handler) {
        socket.config()
                .setWriteBufferWaterMark(WRITE_BUFFER_LIMITS)
                .setRecvByteBufAllocator(
                        new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, MIN_READ_BYTES, MAX_READ_BYTES));
        socket.pipeline().addLast(handler);
    }
}
