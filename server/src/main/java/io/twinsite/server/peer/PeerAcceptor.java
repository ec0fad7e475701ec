package io.twinsite.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.util.List;

/** Reads the preamble of each accepted connection and moves the connection to its channel. Runs on one event loop. */
public final class PeerAcceptor extends ChannelInitializer<Channel> {
    private final List<PeerChannel> peerChannels;
    private final RefusalLog refusalLog = new RefusalLog();

    /** {@code peerChannels} must be in order of channel index. */
    public PeerAcceptor(List<PeerChannel> peerChannels) {
        this.peerChannels = List.copyOf(peerChannels);
    }

    @Override
    protected void initChannel(Channel channel) {
        channel.pipeline()
                .addLast(new ReadTimeoutHandler(PeerConnection.INACTIVITY_TIMEOUT_SECONDS), new PreambleReader());
    }

    /** A dialer that assumes more shards than this node has gets the last channel, whose greeting corrects it. */
    private PeerChannel selectPeerChannel(int channelIndex) {
        return peerChannels.get(Math.min(channelIndex, peerChannels.size() - 1));
    }

    private final class PreambleReader extends SimpleChannelInboundHandler<ByteBuf> {
        private final ByteBuf received = Unpooled.buffer();
        private boolean isMoving;

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
            received.writeBytes(input);
            if (isMoving || received.readableBytes() < Preamble.SIZE_BYTES) {
                return;
            }
            int channelIndex = Preamble.decodeChannelIndex(received);

            isMoving = true;
            moveToPeerChannel(context.channel(), selectPeerChannel(channelIndex));
        }

        private void moveToPeerChannel(Channel channel, PeerChannel peerChannel) {
            channel.config().setAutoRead(false);
            channel.pipeline().remove(ReadTimeoutHandler.class);
            channel.deregister()
                    .addListener(_ -> peerChannel
                            .getEventLoop()
                            .register(channel)
                            .addListener(registration -> {
                                // A channel that has closed meanwhile has lost its handlers.
                                if (registration.isSuccess() && channel.isOpen()) {
                                    channel.pipeline().remove(this);
                                    peerChannel.acceptChannel(channel);
                                    // SslHandler flushes its reply to a ClientHello only on the read-complete event.
                                    channel.pipeline().fireChannelRead(received).fireChannelReadComplete();
                                    channel.config().setAutoRead(true);
                                }
                            }));
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            refusalLog.closeChannel(context.channel(), cause);
        }
    }
}
