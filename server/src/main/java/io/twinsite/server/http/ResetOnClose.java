package io.twinsite.server.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;

/**
 * While it is in a pipeline, every close is a TCP reset without a TLS {@code close_notify}, even at the process's exit.
 * Only that tells an HTTP/1.0 client that a body without a length is truncated.
 */
final class ResetOnClose extends ChannelOutboundHandlerAdapter {
    private static final int LINGER_DISABLED = -1;

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        setLingerSeconds(context, 0);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        setLingerSeconds(context, LINGER_DISABLED);
    }

    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
        var _ = context.pipeline().firstContext().close(promise);
    }

    private static void setLingerSeconds(ChannelHandlerContext context, int seconds) {
        if (context.channel().isOpen()) {
            context.channel().config().setOption(ChannelOption.SO_LINGER, seconds);
        }
    }
}
