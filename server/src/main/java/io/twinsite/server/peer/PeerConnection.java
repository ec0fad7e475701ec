package io.twinsite.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.twinsite.model.ShardId;
import io.twinsite.shard.peer.FrameKind;
import io.twinsite.shard.peer.NodeId;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One TCP connection to a peer: the handshake, then frames in both directions.
 *
 * <p>A connection that stays silent despite keepalives is closed, because TCP's retransmission backoff would otherwise
 * delay recovery from a long outage by minutes.
 */
public final class PeerConnection extends SimpleChannelInboundHandler<ByteBuf> {
    static final int INACTIVITY_TIMEOUT_SECONDS = 12;
    static final int MAX_FRAME_BYTES = 256 << 20;

    private static final int KEEPALIVE_INTERVAL_SECONDS = 3;
    static final int MAX_HANDSHAKE_BYTES = 1024;
    private static final int CONTROL_CODE = 0;
    private static final WriteBufferWaterMark SEND_BUFFER_LIMIT = new WriteBufferWaterMark(48 << 20, 64 << 20);

    private final Channel channel;
    private final PeerIdentity identity;
    private final boolean isDialed;
    private final PeerListener listener;
    private final RefusalLog refusalLog;
    private final Consumer<PeerConnection> onAuthenticated;
    private final PeerHandshake handshake;
    private final FrameDecoder decoder = new FrameDecoder(MAX_HANDSHAKE_BYTES, this::receiveFrame);
    private @Nullable NodeId peer;
    private volatile boolean hasFailed;

    PeerConnection(
            Channel channel,
            PeerIdentity identity,
            int shardIndex,
            @Nullable NodeId dialedPeer,
            PeerListener listener,
            RefusalLog refusalLog,
            Consumer<PeerConnection> onAuthenticated) {
        this.channel = channel;
        this.identity = identity;
        this.isDialed = dialedPeer != null;
        this.listener = listener;
        this.refusalLog = refusalLog;
        this.onAuthenticated = onAuthenticated;
        handshake = new PeerHandshake(
                identity, shardIndex, dialedPeer, message -> writeFrame(CONTROL_CODE, message, message.length));
    }

    public NodeId getPeer() {
        return Objects.requireNonNull(peer, "the handshake is incomplete");
    }

    public ShardId getPeerShard() {
        return handshake.getPeerShard();
    }

    void startHandshake() {
        channel.config().setWriteBufferWaterMark(SEND_BUFFER_LIMIT);
        channel.pipeline()
                .addLast(new IdleStateHandler(INACTIVITY_TIMEOUT_SECONDS, KEEPALIVE_INTERVAL_SECONDS, 0), this);
        handshake.sendGreeting();
    }

    /** Returns false, and drops the frame, if the connection is closed or full. */
    boolean sendFrame(FrameKind kind, byte[] buffer, int length) {
        return sendFrame(kind, buffer, length, channel.voidPromise());
    }

    /** If the result is true, {@code onWritten} runs once the socket has taken the frame, or has closed. */
    boolean sendFrame(FrameKind kind, byte[] frame, Runnable onWritten) {
        return sendFrame(kind, frame, frame.length, channel.newPromise().addListener(_ -> onWritten.run()));
    }

    private boolean sendFrame(FrameKind kind, byte[] buffer, int length, ChannelPromise promise) {
        if (handshake.getPeerVersion() < identity.clusterVersion().getActiveVersion()) {
            // The version rose after the handshake, and the peer would store formats that it cannot read.
            close();
            return false;
        }
        if (!channel.isWritable()) {
            return false;
        }
        writeFrame(kind.getCode(), buffer, length, promise);
        return true;
    }

    void close() {
        var _ = channel.close();
    }

    /** Runs {@code action} in a later task, because a failed write closes the channel inside the sender's call. */
    void runAfterClose(Runnable action) {
        channel.closeFuture().addListener(_ -> channel.eventLoop().execute(action));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
        // A failure discards the rest of its buffer, and TLS keeps delivering input until it has sent close_notify.
        if (channel.isOpen() && !hasFailed) {
            decoder.decodeFrames(input);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent idle) {
            if (idle.state() == IdleState.READER_IDLE) {
                close();
            } else if (peer != null) {
                writeFrame(CONTROL_CODE, new byte[0], 0);
            }
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        hasFailed = true;
        refusalLog.closeChannel(channel, cause);
    }

    private void receiveFrame(int code, byte[] buffer, int length) {
        if (peer == null) {
            peer = handshake.receiveMessage(Arrays.copyOf(buffer, length));
            if (peer != null) {
                admitProcess(peer);
                decoder.setMaxPayloadBytes(MAX_FRAME_BYTES);
                if (peer.site() != identity.self().site()) {
                    channel.pipeline()
                            .addFirst(new ReadSlice(() -> channel.config().setAutoRead(true)));
                }
                onAuthenticated.accept(this);
            }
        } else if (code != CONTROL_CODE && !hasFailed) {
            listener.onFrame(this, FrameKind.fromCode(code), buffer, length);
        }
    }

    private void admitProcess(NodeId node) {
        long processId = handshake.getPeerProcessId();
        boolean isVoter = node.site() == identity.self().site();
        runAfterClose(identity.processes().admitConnection(node, processId, isDialed, isVoter, () -> {
            hasFailed = true;
            close();
        }));
    }

    private void writeFrame(int code, byte[] payload, int length) {
        writeFrame(code, payload, length, channel.voidPromise());
    }

    private void writeFrame(int code, byte[] payload, int length, ChannelPromise promise) {
        ByteBuf buffer = channel.alloc().ioBuffer(FrameDecoder.HEADER_BYTES + length);
        buffer.writeInt(length).writeByte(code).writeBytes(payload, 0, length);
        var _ = channel.writeAndFlush(buffer, promise);
    }
}
