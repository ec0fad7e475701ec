package io.twinsite.server.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import io.twinsite.protocol.http.ApiHeaders;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.Problem;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A handler's answer.
 *
 * @param streamer if not null, writes the body in place of {@code body}, after the headers were sent
 * @param onWritten runs when the socket has taken the response, or cannot take it
 * @param continuation if not null, waits for the real response, after the request's body has been released
 */
public record ApiResponse(
        HttpResponseStatus status,
        HttpHeaders headers,
        byte[] body,
        @Nullable Consumer<LineStream> streamer,
        Runnable onWritten,
        @Nullable Supplier<ApiResponse> continuation) {
    // A stored document that a browser opens must not run with the console's origin.
    private static final AsciiString DEFAULT_SECURITY_POLICY =
            AsciiString.of("default-src 'none'; frame-ancestors 'none'; sandbox");
    private static final AsciiString CONTENT_TYPE_OPTIONS = AsciiString.of("x-content-type-options");
    private static final AsciiString NO_SNIFFING = AsciiString.of("nosniff");
    private static final byte[] NO_BODY = {};

    private ApiResponse(
            HttpResponseStatus status,
            HttpHeaders headers,
            byte[] body,
            @Nullable Consumer<LineStream> streamer,
            Runnable onWritten) {
        this(status, headers, body, streamer, onWritten, null);
    }

    /** {@code continuation} must not refer to a body beyond {@link HttpLimits#PRIVATE_BYTES}. */
    public static ApiResponse ofContinuation(Supplier<ApiResponse> continuation) {
        return new ApiResponse(
                HttpResponseStatus.PROCESSING, EmptyHttpHeaders.INSTANCE, NO_BODY, null, () -> {}, continuation);
    }

    public static ApiResponse ofStatus(HttpResponseStatus status) {
        return new ApiResponse(status, createHeaders(), NO_BODY, null, () -> {});
    }

    public static ApiResponse ofBytes(CharSequence contentType, byte[] body) {
        return new ApiResponse(HttpResponseStatus.OK, createHeaders(), body, null, () -> {})
                .setHeader(HttpHeaderNames.CONTENT_TYPE, contentType);
    }

    public static ApiResponse ofJson(Object value) {
        return ofBytes(ApiHeaders.JSON_TYPE, ApiJson.toBytes(value));
    }

    /** If {@code streamer} throws, the connection closes without the final chunk, so the client sees the truncation. */
    public static ApiResponse ofJsonLines(Consumer<LineStream> streamer) {
        return new ApiResponse(HttpResponseStatus.OK, createHeaders(), NO_BODY, streamer, () -> {})
                .setHeader(HttpHeaderNames.CONTENT_TYPE, ApiHeaders.JSON_LINES_TYPE);
    }

    static ApiResponse ofProblem(ApiException exception) {
        var status = HttpResponseStatus.valueOf(exception.getCode().getHttpStatus());
        var problem = new Problem(
                status.reasonPhrase(),
                status.code(),
                exception.getCode(),
                exception.getDetail(),
                exception.getPartitions());
        var response = new ApiResponse(status, createHeaders(), ApiJson.toBytes(problem), null, () -> {})
                .setHeader(HttpHeaderNames.CONTENT_TYPE, ApiHeaders.PROBLEM_TYPE);
        return switch (exception.getCode()) {
            case UNAUTHENTICATED ->
                response.setHeader(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"Twinsite\", charset=\"UTF-8\"");
            case OVERLOADED, UNAVAILABLE -> response.setHeader(HttpHeaderNames.RETRY_AFTER, "1");
            default -> response;
        };
    }

    public ApiResponse awaitFinalResponse() {
        try {
            return continuation == null ? this : continuation.get();
        } catch (RuntimeException exception) {
            return ofProblem(ApiException.fromException(exception));
        }
    }

    public ApiResponse withOnWritten(Runnable listener) {
        return new ApiResponse(status, headers, body, streamer, listener);
    }

    /** Sets a header and returns this response. */
    public ApiResponse setHeader(CharSequence name, CharSequence value) {
        headers.set(name, value);
        return this;
    }

    private static HttpHeaders createHeaders() {
        return new DefaultHttpHeaders()
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, DEFAULT_SECURITY_POLICY)
                .set(CONTENT_TYPE_OPTIONS, NO_SNIFFING);
    }
}
