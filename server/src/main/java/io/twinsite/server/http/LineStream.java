package io.twinsite.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.ProblemCode;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The body of a JSON Lines response. Writing blocks while the client is slow, so at most one chunk is buffered. */
public final class LineStream {
    private static final int CHUNK_BYTES = 64 << 10;
    private static final int PUSHED_BUFFER_BYTES = 8 << 10;
    private static final long PADDING_INTERVAL_SECONDS = 10;

    private final Channel channel;
    private final ByteBuf chunk = Unpooled.buffer();
    private final JsonGenerator generator;
    private final SequenceWriter values;

    LineStream(Channel channel) {
        this.channel = channel;
        try {
            OutputStream output = new ByteBufOutputStream(chunk) {
                @Override
                public void write(byte[] bytes, int offset, int length) {
                    if (chunk.readableBytes() >= CHUNK_BYTES) {
                        sendChunk();
                    }
                    chunk.writeBytes(bytes, offset, length);
                }
            };
            generator = ApiJson.MAPPER.createGenerator(output);
            values = ApiJson.MAPPER
                    .writer()
                    .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
                    .withRootValueSeparator("")
                    .writeValues(generator);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    public void writeLine(Object value) {
        try {
            values.write(value);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        endLine();
    }

    /** Writes a line terminator, which by itself makes an empty line. */
    public void endLine() {
        try {
            generator.flush();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        chunk.writeByte('\n');
        flushIfFull();
    }

    /** Returns the buffer, to which the caller appends whole lines before {@link #flushIfFull}. */
    public ByteBuf getChunk() {
        return chunk;
    }

    public void flushIfFull() {
        if (chunk.readableBytes() >= CHUNK_BYTES) {
            flush();
        }
    }

    /**
     * Sends the whole lines that {@code encoder} writes on the connection's event loop, and completes when they have left
     * or the connection has closed. Any thread may call it, provided that the owner writes only through {@link #getChunk}.
     */
    public CompletableFuture<?> pushLines(Consumer<ByteBuf> encoder) {
        var completion = new CompletableFuture<Void>();
        channel.eventLoop().execute(() -> {
            ByteBuf lines = Unpooled.EMPTY_BUFFER;
            ChannelPromise promise = channel.newPromise().addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
            promise.addListener(_ -> completion.complete(null));
            try {
                lines = channel.alloc().ioBuffer(PUSHED_BUFFER_BYTES);
                encoder.accept(lines);
                if (lines.isReadable()) {
                    var _ = channel.writeAndFlush(new DefaultHttpContent(lines.retain()), promise);
                } else {
                    promise.setSuccess();
                }
            } catch (RuntimeException | OutOfMemoryError failure) {
                // Closing the connection truncates the response, so the client misses no line.
                promise.setFailure(failure);
                throw failure;
            } finally {
                lines.release();
            }
        });
        return completion;
    }

    /**
     * Runs {@code writer}, and meanwhile sends a space between lines at intervals, which restarts a client's read timeout.
     * {@code writer} must hold this stream's monitor whenever it uses the stream.
     */
    public void runWithPadding(Runnable writer) {
        try (var timer =
                Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory())) {
            // The task fails only after a disconnect, which the writer detects too.
            var _ = timer.scheduleWithFixedDelay(
                    this::sendPadding, PADDING_INTERVAL_SECONDS, PADDING_INTERVAL_SECONDS, TimeUnit.SECONDS);
            writer.run();
        }
    }

    private synchronized void sendPadding() {
        chunk.writeByte(' ');
        flush();
    }

    /** Sends the buffered lines. Throws if the client has disconnected, even if there are none. */
    public void flush() {
        sendChunk();
        if (!channel.isActive()) {
            throw new ApiException(ProblemCode.UNAVAILABLE, "the client closed the connection");
        }
    }

    private void sendChunk() {
        if (chunk.isReadable()) {
            // The chunk is reused, because the write has completed when this returns.
            channel.writeAndFlush(new DefaultHttpContent(chunk.retainedSlice()))
                    .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
                    .awaitUninterruptibly();
            // A stream that fills its chunks keeps the room for a large page beyond them.
            int retainedBytes = (chunk.readableBytes() >= CHUNK_BYTES ? 8 : 2) * CHUNK_BYTES;
            chunk.clear().capacity(Math.min(chunk.capacity(), retainedBytes));
        }
    }
}
