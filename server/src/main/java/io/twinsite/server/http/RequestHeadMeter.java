package io.twinsite.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpObjectDecoder;
import io.netty.handler.codec.http.HttpRequest;
import io.twinsite.server.security.ConnectionLimiter;
import java.util.Map;

/**
 * Estimates the memory of one connection's request lines, headers and pipelined messages, and closes the connection if its
 * permit cannot cover it and no authenticated request is in progress. It precedes the decoder in the pipeline.
 */
final class RequestHeadMeter extends ChannelInboundHandlerAdapter {
    /** The decoder never shrinks its line buffer, whose capacity is up to twice the longest line, and the URL is a copy. */
    private static final int BYTES_PER_HEAD_BYTE = 3;

    /** A header of four bytes becomes an entry, a name and a value. */
    private static final int BYTES_PER_HEADER_BYTE = 32;

    private static final int BYTES_PER_HEADER = 4 * BYTES_PER_HEADER_BYTE;
    private static final int BYTES_PER_MESSAGE = 256;
    private static final int REQUEST_SYNTAX_BYTES = "  HTTP/1.1\r\n\r\n".length();
    private static final int HEADER_SYNTAX_BYTES = ": \r\n".length();

    private final ConnectionLimiter.Permit permit;
    private long lastReadBytes;
    private long undecodedBytes;
    private long maxHeadBytes;
    private long maxHeaderCount;
    private long queuedBytes;
    private boolean isAuthenticated;
    private boolean hasOpenRequest;

    RequestHeadMeter(ConnectionLimiter.Permit permit) {
        this.permit = permit;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) {
        lastReadBytes = ((ByteBuf) input).readableBytes();
        undecodedBytes += lastReadBytes;
        context.fireChannelRead(input);
        maxHeadBytes = Math.max(maxHeadBytes, undecodedBytes);
        if (!updatePermit() && !hasOpenRequest) {
            var _ = context.close();
        }
    }

    /** Records that the decoder has produced {@code message}, and that the connection has queued it. */
    void recordMessage(HttpObject message) {
        long sizeBytes = 0;
        if (message instanceof HttpRequest request) {
            sizeBytes = request.method().name().length() + (long) request.uri().length() + REQUEST_SYNTAX_BYTES;
            for (var headers = request.headers().iteratorCharSequence(); headers.hasNext(); ) {
                Map.Entry<CharSequence, CharSequence> header = headers.next();
                sizeBytes += header.getKey().length() + header.getValue().length() + HEADER_SYNTAX_BYTES;
                queuedBytes += BYTES_PER_HEADER;
            }
            maxHeadBytes = Math.max(maxHeadBytes, sizeBytes);
            maxHeaderCount = Math.max(maxHeaderCount, request.headers().size());
        } else if (message instanceof HttpContent content) {
            sizeBytes = content.content().readableBytes();
        }
        queuedBytes += sizeBytes + BYTES_PER_MESSAGE;
        // A message ends within the current read, so everything before that read has been decoded.
        // The remainder may be only chunk framing, so only an anonymous client is charged for it.
        undecodedBytes = isAuthenticated ? 0 : Math.clamp(undecodedBytes - sizeBytes, 0, lastReadBytes);
    }

    /** Returns whether the permit covers the request. Either way, the connection stays open until {@link #finishRequest}. */
    boolean admitAuthenticatedRequest() {
        isAuthenticated = true;
        hasOpenRequest = true;
        undecodedBytes = 0;
        return updatePermit();
    }

    void finishRequest() {
        hasOpenRequest = false;
    }

    void recordEmptyQueue() {
        queuedBytes = 0;
    }

    /** Returns whether the permit covers the current estimate. */
    boolean updatePermit() {
        return permit.trySetUsedBytes(BYTES_PER_HEAD_BYTE * maxHeadBytes
                + BYTES_PER_HEADER * maxHeaderCount
                + BYTES_PER_HEADER_BYTE * Math.min(undecodedBytes, HttpObjectDecoder.DEFAULT_MAX_HEADER_SIZE)
                + queuedBytes);
    }
}
