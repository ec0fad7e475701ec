package io.twinsite.tools.link;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;

/** Connects one socket's events to the flow that it feeds and the flow that it drains. */
final class SocketHandler extends ChannelInboundHandlerAdapter {
    /** A flow and the direction of the link that carries it. */
    record RoutedFlow(Flow flow, LinkDirection direction) {
        void scheduleTransmission() {
            direction.scheduleFlow(flow);
        }
    }

    private final RoutedFlow fromSocket;
    private final RoutedFlow toSocket;

    SocketHandler(RoutedFlow fromSocket, RoutedFlow toSocket) {
        this.fromSocket = fromSocket;
        this.toSocket = toSocket;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        toSocket.scheduleTransmission();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        fromSocket.flow().enqueueData((ByteBuf) message);
        fromSocket.scheduleTransmission();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        toSocket.scheduleTransmission();
    }

    /** Unlike {@code channelInactive}, this event also follows a failed connection attempt. */
    @Override
    public void channelUnregistered(ChannelHandlerContext context) {
        fromSocket.flow().enqueueEndOfStream();
        fromSocket.scheduleTransmission();
        toSocket.scheduleTransmission();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        var _ = context.close();
        if (!(cause instanceof IOException)) {
            context.fireExceptionCaught(cause);
        }
    }
}
