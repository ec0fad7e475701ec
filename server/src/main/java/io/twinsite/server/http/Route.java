package io.twinsite.server.http;

import io.netty.handler.codec.http.HttpMethod;
import io.twinsite.server.security.Permission;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One operation of the API.
 *
 * @param pathTemplate a path in which {@code {name}} matches one segment
 * @param permission what the user's role must allow, or null if the route needs no credentials
 * @param queryParameters the accepted query parameters; any other is an error
 * @param isBlocking false if the handler may run on the event loop for a body of up to {@link HttpLimits#PRIVATE_BYTES}
 */
public record Route(
        HttpMethod method,
        String pathTemplate,
        @Nullable Permission permission,
        Handler handler,
        List<String> queryParameters,
        int maxBodyBytes,
        boolean isBlocking) {
    private static final int DEFAULT_MAX_BODY_BYTES = 64 << 10;

    /** Answers a request, by default on a virtual thread, or throws {@link ApiException}. */
    @FunctionalInterface
    public interface Handler {
        ApiResponse handleRequest(ApiRequest request);
    }

    /** Every route with a key in its path accepts that key's collection. */
    public Route(
            HttpMethod method,
            String pathTemplate,
            @Nullable Permission permission,
            Handler handler,
            String... queryParameters) {
        this(
                method,
                pathTemplate,
                permission,
                handler,
                Stream.concat(
                                Stream.of(queryParameters),
                                Stream.of(Parameters.COLLECTION).filter(_ -> pathTemplate.contains("{key}")))
                        .toList(),
                DEFAULT_MAX_BODY_BYTES,
                true);
    }

    /** Returns whether the body may hold documents, which must not reach a log. Only those need a higher limit. */
    boolean takesDocuments() {
        return maxBodyBytes > DEFAULT_MAX_BODY_BYTES;
    }

    public Route withHandler(Handler newHandler) {
        return new Route(method, pathTemplate, permission, newHandler, queryParameters, maxBodyBytes, isBlocking);
    }

    public Route withMaxBodyBytes(int newMaxBodyBytes) {
        return new Route(method, pathTemplate, permission, handler, queryParameters, newMaxBodyBytes, isBlocking);
    }

    public Route withoutBlocking() {
        return new Route(method, pathTemplate, permission, handler, queryParameters, maxBodyBytes, false);
    }
}
