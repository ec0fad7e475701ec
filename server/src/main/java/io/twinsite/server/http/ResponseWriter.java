package io.twinsite.server.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.server.buffer.BufferBudget;
import java.util.function.Consumer;

/** Writes one connection's responses. */
final class ResponseWriter {

    private final Channel channel;
    private final BufferBudget.Account account;

    ResponseWriter(Channel channel, BufferBudget.Account account) {
        this.channel = channel;
        this.account = account;
    }

    /** Writes a response without a streamer. The result completes when the socket has taken it. */
    ChannelFuture writeWholeBody(HttpRequest request, ApiResponse response) {
        int bodyBytes = response.body().length;
        if (reportsEffect(request, response)) {
            account.reserveBytes(bodyBytes);
        } else if (!account.tryReserve(bodyBytes)) {
            response.onWritten().run();
            var overload = new ApiException(ProblemCode.OVERLOADED, account.describeExhaustion(bodyBytes));
            return writeWholeBody(request, ApiResponse.ofProblem(overload));
        }
        var message = new DefaultFullHttpResponse(
                request.protocolVersion(),
                response.status(),
                Unpooled.wrappedBuffer(response.body()),
                response.headers(),
                EmptyHttpHeaders.INSTANCE);
        HttpUtil.setContentLength(message, bodyBytes);
        HttpUtil.setKeepAlive(message, HttpUtil.isKeepAlive(request));
        return channel.writeAndFlush(message).addListener(_ -> {
            account.releaseBytes(bodyBytes);
            response.onWritten().run();
        });
    }

    /** Blocks until the socket has taken the response, and returns whether the connection can carry another request. */
    boolean writeStream(HttpRequest request, ApiResponse response, Consumer<LineStream> streamer) {
        try {
            return writeStreamedBody(request, response, streamer);
        } finally {
            response.onWritten().run();
        }
    }

    // 503 promises that the request had no effect. A handler whose write has a large response bounds those itself.
    private static boolean reportsEffect(HttpRequest request, ApiResponse response) {
        return !request.method().equals(HttpMethod.GET)
                && !request.method().equals(HttpMethod.HEAD)
                && response.status().codeClass() == HttpStatusClass.SUCCESS;
    }

    private boolean writeStreamedBody(HttpRequest request, ApiResponse response, Consumer<LineStream> streamer) {
        // HTTP/1.0 has no chunks; there, closing the connection ends the body.
        boolean isChunked = !request.protocolVersion().equals(HttpVersion.HTTP_1_0);
        boolean keepAlive = isChunked && HttpUtil.isKeepAlive(request);
        var head = new DefaultHttpResponse(request.protocolVersion(), response.status(), response.headers());
        HttpUtil.setTransferEncodingChunked(head, isChunked);
        HttpUtil.setKeepAlive(head, keepAlive);
        if (!isChunked) {
            channel.pipeline().addLast(new ResetOnClose());
        }
        if (writeMessage(head) && !request.method().equals(HttpMethod.HEAD)) {
            var stream = new LineStream(channel);
            streamer.accept(stream);
            stream.flush();
        }
        if (!isChunked && channel.isActive()) {
            channel.pipeline().remove(ResetOnClose.class);
        }
        return writeMessage(LastHttpContent.EMPTY_LAST_CONTENT) && keepAlive;
    }

    private boolean writeMessage(Object message) {
        return channel.writeAndFlush(message).awaitUninterruptibly().isSuccess();
    }
}
