package io.twinsite.tools.kv;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.twinsite.protocol.config.Address;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvFrameParser;
import io.twinsite.protocol.kv.KvMagic;
import io.twinsite.protocol.kv.KvOpcode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One socket to one node. The requests of one batch leave in one write. Confined to its event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // Every channel failure reaches exceptionCaught or the close listener.
final class KvConnection {
    private static final int CONNECT_TIMEOUT_MILLIS = 5_000;
    private static final int OUTPUT_BUFFER_BYTES = 16 << 10;
    private static final WriteBufferWaterMark UNSENT_BYTES_LIMIT = new WriteBufferWaterMark(32 << 20, 64 << 20);
    private static final long INACTIVITY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final InFlightTable inFlight = new InFlightTable();
    private final CompletableFuture<Void> connected = new CompletableFuture<>();
    private final NodeClockOffset clockOffset = new NodeClockOffset();
    private final Address address;
    private final Consumer<KvFrame> pushListener;
    private final Executor flushScheduler;
    private final Channel channel;
    private @Nullable ByteBuf output;
    private long lastInputNanos = System.nanoTime();
    private long busySinceNanos;
    private boolean hasCollections;
    private boolean hasServerTimes;
    private String closeReason = "closed by the node";

    /** A handler whose request may have {@link KvFrame#TIMING_ITEM}. */
    interface TimesListener extends ResponseHandler {
        long getSendNanos();
    }

    KvConnection(
            EventLoop eventLoop,
            Address address,
            @Nullable SslContext tls,
            Consumer<KvFrame> pushListener,
            Executor flushScheduler) {
        this.flushScheduler = flushScheduler;
        this.address = address;
        this.pushListener = pushListener;
        ChannelFuture connectFuture = new Bootstrap()
                .group(eventLoop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .option(ChannelOption.WRITE_BUFFER_WATER_MARK, UNSENT_BYTES_LIMIT)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel socket) {
                        if (tls != null) {
                            socket.pipeline().addLast(tls.newHandler(socket.alloc(), address.host(), address.port()));
                        }
                        socket.pipeline().addLast(new InputHandler());
                    }
                })
                .connect(address.host(), address.port());
        this.channel = connectFuture.channel();
        connectFuture.addListener(result -> {
            if (result.isSuccess()) {
                connected.complete(null);
            } else {
                connected.completeExceptionally(new IOException(result.cause().getMessage(), result.cause()));
            }
        });
    }

    CompletableFuture<Void> getConnectedFuture() {
        return connected;
    }

    /** Returns whether the node accepted {@link io.twinsite.protocol.kv.KvFeature#COLLECTIONS}, as 0.3.0 does not. */
    boolean hasCollections() {
        return hasCollections;
    }

    void setHasCollections(boolean hasCollections) {
        this.hasCollections = hasCollections;
    }

    /** Returns whether the node accepted {@link io.twinsite.protocol.kv.KvFeature#SERVER_TIMES}, as 0.3.0 does not. */
    boolean hasServerTimes() {
        return hasServerTimes;
    }

    void setHasServerTimes(boolean hasServerTimes) {
        this.hasServerTimes = hasServerTimes;
    }

    boolean isOpen() {
        return channel.isOpen();
    }

    /** Returns false while too many bytes are unsent. A request that times out does not release its bytes. */
    boolean isWritable() {
        return channel.isWritable();
    }

    /** Reserves the opaque of a request that the caller then passes to {@link #sendFrame}. */
    int registerRequest(ResponseHandler handler, long deadlineNanos) {
        if (inFlight.isEmpty()) {
            busySinceNanos = System.nanoTime();
        }
        return inFlight.addRequest(handler, deadlineNanos);
    }

    void sendFrame(KvFrame frame) {
        int sizeBytes = frame.getSizeBytes();
        if (output == null) {
            flushScheduler.execute(this::flushOutput);
        } else if (!output.isWritable(sizeBytes)) {
            channel.write(output, channel.voidPromise());
            output = null;
        }
        if (output == null) {
            output = channel.alloc().ioBuffer(Math.max(sizeBytes, OUTPUT_BUFFER_BYTES));
        }
        frame.writeTo(output);
    }

    /** Fails timed-out requests, and closes the connection if the node has been silent meanwhile. */
    void expireRequests(long nowNanos) {
        if (inFlight.expireRequests(nowNanos)) {
            closeIfInactive(nowNanos, INACTIVITY_TIMEOUT_NANOS);
        }
    }

    /** Closes the connection if, for {@code timeoutNanos}, requests have been in flight and the node has been silent. */
    void closeIfStalled(long nowNanos, long timeoutNanos) {
        if (!inFlight.isEmpty() && nowNanos - busySinceNanos > timeoutNanos) {
            closeIfInactive(nowNanos, timeoutNanos);
        }
    }

    void close(String reason) {
        closeReason = reason;
        channel.close();
    }

    private void closeIfInactive(long nowNanos, long timeoutNanos) {
        if (isOpen() && nowNanos - lastInputNanos > timeoutNanos) {
            // After an orderly close, the kernel would keep retransmitting requests that the caller has given up.
            channel.config().setOption(ChannelOption.SO_LINGER, 0);
            close("the node does not answer");
        }
    }

    private void flushOutput() {
        if (output != null) {
            ByteBuf pendingOutput = output;
            output = null;
            channel.writeAndFlush(pendingOutput, channel.voidPromise());
        }
    }

    private final class InputHandler extends SimpleChannelInboundHandler<ByteBuf> {
        private final KvFrameParser parser = new KvFrameParser(this::dispatchFrame);

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
            lastInputNanos = System.nanoTime();
            parser.parseBytes(input);
        }

        private void dispatchFrame(KvFrame frame) {
            if (frame.magic() != KvMagic.SERVER_PUSH) {
                inFlight.removeRequest(frame.opaque()).onResponse(frame);
            } else if (frame.opcode() == KvOpcode.SERVER_TIMES) {
                var times = ByteBuffer.wrap(frame.extras());
                if (inFlight.getHandler(frame.opaque()) instanceof TimesListener listener) {
                    listener.onServerTimes(clockOffset.convertTimes(
                            listener.getSendNanos(), times.getLong(), times.getLong(), System.nanoTime()));
                }
            } else {
                pushListener.accept(frame);
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            inFlight.failAllRequests("connection lost: address=%s, reason=%s".formatted(address, closeReason));
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            close(cause.toString());
        }
    }
}
