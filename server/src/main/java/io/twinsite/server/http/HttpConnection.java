package io.twinsite.server.http;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.twinsite.protocol.config.Durations;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.server.buffer.BufferBudget;
import io.twinsite.server.security.ConnectionLimiter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one connection's requests and answers them one at a time, in order. All fields belong to the channel's event
 * loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close reaches channelInactive.
final class HttpConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

    /** An accepted request whose body is arriving. */
    private record Upload(HttpRequest request, RequestBody body, RequestRouter.Accepted accepted) {}

    private final Channel channel;
    private final RequestRouter router;
    private final BufferBudget.Account account;
    private final Duration transferTimeout;
    private final ResponseWriter responseWriter;
    private final OpenRequests openRequests;
    private final ConnectionLimiter.Permit permit;
    private final RequestHeadMeter headMeter;
    private final Queue<HttpObject> pendingMessages = new ArrayDeque<>();
    private @Nullable Upload upload;
    private @Nullable Future<?> readTimeout;
    private long readDeadlineNanos;
    private boolean isResponding;
    private boolean isStreaming;

    HttpConnection(
            Channel channel,
            RequestRouter router,
            BufferBudget budget,
            Duration transferTimeout,
            OpenRequests openRequests,
            ConnectionLimiter.Permit permit,
            RequestHeadMeter headMeter) {
        this.permit = permit;
        this.headMeter = headMeter;
        this.openRequests = openRequests;
        this.channel = channel;
        this.router = router;
        this.account = budget.openAccount();
        this.transferTimeout = transferTimeout;
        this.responseWriter = new ResponseWriter(channel, account);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        restartReadTimeout();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        headMeter.recordMessage((HttpObject) message);
        pendingMessages.add((HttpObject) message);
        processMessages();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ConnectionLimiter.Revocation) {
            closeRevokedStream();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        openRequests.removeConnection(this);
        if (readTimeout != null) {
            readTimeout.cancel(false);
        }
        discardUpload();
        pendingMessages.forEach(ReferenceCountUtil::release);
        pendingMessages.clear();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("closing HTTP connection: client={}", channel.remoteAddress(), cause);
        channel.close();
    }

    // Reading continues during a response, which detects a disconnect, until a pipelined request is waiting.
    private void processMessages() {
        while (!isResponding && !pendingMessages.isEmpty()) {
            HttpObject message = pendingMessages.remove();
            try {
                if (message instanceof HttpRequest request) {
                    startRequest(request);
                } else if (message instanceof HttpContent content && upload != null) {
                    continueUpload(upload, content);
                }
            } catch (ApiException exception) {
                rejectUpload(exception);
            } finally {
                ReferenceCountUtil.release(message);
            }
        }
        if (pendingMessages.isEmpty()) {
            headMeter.recordEmptyQueue();
        }
        channel.config().setAutoRead(pendingMessages.isEmpty());
    }

    private void startRequest(HttpRequest request) {
        openRequests.addConnection(this);
        if (request.decoderResult().isFailure()) {
            rejectRequest(request, ApiResponse.ofProblem(abortMalformedRequest(request, request)));
            return;
        }
        switch (router.routeRequest(request, channel.remoteAddress())) {
            case RequestRouter.Rejected rejected -> rejectRequest(request, rejected.response());
            case RequestRouter.Accepted accepted -> startUpload(request, accepted);
        }
    }

    private void startUpload(HttpRequest request, RequestRouter.Accepted accepted) {
        upload = new Upload(request, new RequestBody(accepted.route().maxBodyBytes(), account), accepted);
        if (accepted.principal() != null) {
            permit.setPrincipal(accepted.principal());
            if (!headMeter.admitAuthenticatedRequest()) {
                HttpUtil.setKeepAlive(request, false);
                throw new ApiException(
                        ProblemCode.OVERLOADED,
                        "the memory for request lines and headers is full: url_length="
                                + request.uri().length());
            }
        }
        upload.body().validateSize(HttpUtil.getContentLength(request, 0L));
        if (HttpUtil.is100ContinueExpected(request)) {
            HttpUtil.set100ContinueExpected(request, false);
            channel.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
        restartReadTimeout();
    }

    private void continueUpload(Upload current, HttpContent content) {
        if (content.decoderResult().isFailure()) {
            throw abortMalformedRequest(current.request(), content);
        }
        current.body().appendChunk(content.content());
        if (content instanceof LastHttpContent) {
            openRequests.requireAccepting();
            upload = null;
            isResponding = true;
            if (current.accepted().route().isBlocking() || current.body().getSizeBytes() > HttpLimits.PRIVATE_BYTES) {
                respondOnThread(current.request(), () -> invokeHandler(current).awaitFinalResponse());
            } else {
                respondOnEventLoop(current.request(), invokeHandler(current));
            }
        }
    }

    private static ApiResponse invokeHandler(Upload completeUpload) {
        try {
            return completeUpload
                    .accepted()
                    .handler()
                    .apply(completeUpload.body().takeBytes());
        } finally {
            completeUpload.body().releaseBudget();
        }
    }

    // The decoder cannot find the next request after malformed input, so the connection closes.
    private static ApiException abortMalformedRequest(HttpRequest request, HttpObject message) {
        HttpUtil.setKeepAlive(request, false);
        return ApiException.ofInvalidRequest(
                "request is malformed: " + message.decoderResult().cause().getMessage());
    }

    private void rejectUpload(ApiException exception) {
        HttpRequest request = requireNonNull(upload).request();
        discardUpload();
        rejectRequest(request, ApiResponse.ofProblem(exception));
    }

    // The rest of the body is read and discarded, because many clients read no response until they have sent it.
    private void rejectRequest(HttpRequest request, ApiResponse response) {
        if (HttpUtil.is100ContinueExpected(request)) {
            HttpUtil.setKeepAlive(request, false);
        }
        isResponding = true;
        writeWholeBody(request, response);
    }

    private void discardUpload() {
        if (upload != null) {
            upload.body().releaseBudget();
            upload = null;
        }
    }

    private void respondOnEventLoop(HttpRequest request, ApiResponse response) {
        if (response.continuation() instanceof PendingResponse pending) {
            pending.startAttempt(channel.eventLoop(), () -> {
                if (pending.isReady()) {
                    writeWholeBody(request, response.awaitFinalResponse());
                } else {
                    respondOnThread(request, response::awaitFinalResponse);
                }
            });
        } else if (response.continuation() != null) {
            respondOnThread(request, response::awaitFinalResponse);
        } else {
            writeWholeBody(request, response);
        }
    }

    private void respondOnThread(HttpRequest request, Supplier<ApiResponse> responseSupplier) {
        Thread.startVirtualThread(() -> {
            Runnable completion = channel::close;
            try {
                ApiResponse response = request.method().equals(HttpMethod.GET)
                        ? RequestCancellation.callCancellably(channel, responseSupplier)
                        : responseSupplier.get();
                Consumer<LineStream> streamer = response.streamer();
                if (streamer == null) {
                    completion = () -> writeWholeBody(request, response);
                } else if (writeStream(request, response, streamer)) {
                    completion = this::finishResponse;
                }
            } catch (RuntimeException exception) {
                LOG.debug(
                        "HTTP response was truncated: {}",
                        ApiException.fromException(exception).getDetail());
            } finally {
                channel.eventLoop().execute(completion);
            }
        });
    }

    // The next request starts in a task of its own, because the write may complete within the previous one's call.
    private void writeWholeBody(HttpRequest request, ApiResponse response) {
        updateKeepAlive(request);
        responseWriter
                .writeWholeBody(request, response)
                .addListener(write -> channel.eventLoop()
                        .execute(
                                write.isSuccess() && HttpUtil.isKeepAlive(request)
                                        ? this::finishResponse
                                        : channel::close));
    }

    private boolean writeStream(HttpRequest request, ApiResponse response, Consumer<LineStream> streamer) {
        updateKeepAlive(request);
        // A change feed may never end, and its client resumes at another node.
        openRequests.removeConnection(this);
        channel.eventLoop().execute(() -> {
            isStreaming = true;
            closeRevokedStream();
        });
        return responseWriter.writeStream(request, response, streamer);
    }

    private void updateKeepAlive(HttpRequest request) {
        if (!openRequests.isKeepAliveEnabled()) {
            HttpUtil.setKeepAlive(request, false);
        }
    }

    /** Any other response ends by itself, and the next request is authenticated again. */
    private void closeRevokedStream() {
        if (isStreaming && permit.isRevoked()) {
            // A reset shows the truncation also to an HTTP/1.0 client.
            channel.config().setOption(ChannelOption.SO_LINGER, 0);
            channel.close();
        }
    }

    private void finishResponse() {
        openRequests.removeConnection(this);
        if (channel.isActive()) {
            isResponding = false;
            isStreaming = false;
            headMeter.finishRequest();
            restartReadTimeout();
            processMessages();
            var _ = headMeter.updatePermit();
        }
    }

    // Most requests only move the deadline, because a timer for each would cost more than parsing it.
    private void restartReadTimeout() {
        readDeadlineNanos = channel.eventLoop().ticker().nanoTime() + transferTimeout.toNanos();
        if (readTimeout == null) {
            scheduleReadTimeout(transferTimeout.toNanos());
        }
    }

    private void scheduleReadTimeout(long delayNanos) {
        readTimeout = channel.eventLoop().schedule(this::handleReadTimeout, delayNanos, TimeUnit.NANOSECONDS);
    }

    private void handleReadTimeout() {
        readTimeout = null;
        if (isResponding) {
            return;
        }
        long remainingNanos = readDeadlineNanos - channel.eventLoop().ticker().nanoTime();
        if (remainingNanos > 0) {
            scheduleReadTimeout(remainingNanos);
        } else if (upload == null) {
            channel.close();
        } else {
            HttpUtil.setKeepAlive(upload.request(), false);
            rejectUpload(new ApiException(
                    ProblemCode.REQUEST_TIMEOUT,
                    "body did not arrive in time: timeout=" + Durations.format(transferTimeout)));
        }
    }
}
