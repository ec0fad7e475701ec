package io.twinsite.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.AsciiString;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.server.security.Authenticator;
import io.twinsite.server.security.Permission;
import io.twinsite.server.security.Principal;
import java.net.SocketAddress;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides from a request's line and headers, before its body is read, who answers it. Each connection has its own. */
final class RequestRouter {
    private static final Logger AUDIT_LOG = LoggerFactory.getLogger("audit");
    private static final int MAX_AUDITED_BODY_BYTES = 1024;

    /** Bounds what one request without credentials adds to the log. */
    private static final int MAX_DENIAL_LENGTH = 2048;

    /** The outcome of routing. */
    sealed interface Decision {}

    /** The request is answered by applying {@code handler} to its body. The handler does not throw. */
    record Accepted(@Nullable Principal principal, Route route, Function<byte[], ApiResponse> handler)
            implements Decision {}

    /** The request is answered with {@code response}, and its body is discarded. */
    record Rejected(ApiResponse response) implements Decision {}

    private final RouteTable routeTable;
    private final AccessControl accessControl;

    RequestRouter(RouteTable routeTable, Authenticator authenticator) {
        this.routeTable = routeTable;
        this.accessControl = new AccessControl(authenticator);
    }

    Decision routeRequest(HttpRequest request, SocketAddress clientAddress) {
        String path = new QueryStringDecoder(request.uri()).rawPath();
        HttpMethod method = request.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : request.method();
        List<RouteTable.Match> matches = routeTable.findMatches(path);
        try {
            for (RouteTable.Match match : matches) {
                if (match.route().method().equals(method)) {
                    return acceptRequest(match, request, clientAddress);
                }
            }
            return new Rejected(describeUnknownRoute(method, path, matches));
        } catch (ApiException exception) {
            return new Rejected(ApiResponse.ofProblem(exception));
        }
    }

    private Accepted acceptRequest(RouteTable.Match match, HttpRequest request, SocketAddress clientAddress) {
        Route route = match.route();
        Principal principal = authorizeRequest(route, request, clientAddress);
        // RFC 9110, section 14.5: a part of a body must not replace the whole.
        String contentRange = request.headers().get(HttpHeaderNames.CONTENT_RANGE);
        if (contentRange != null && request.method().equals(HttpMethod.PUT)) {
            throw ApiException.ofInvalidRequest("a partial PUT is not supported: Content-Range=" + contentRange);
        }
        if (!route.method().equals(HttpMethod.GET)) {
            requireCoding(request, HttpHeaderNames.CONTENT_ENCODING, HttpHeaderValues.IDENTITY);
            requireCoding(request, HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
        }
        var parameters = new Parameters(match, request.uri());
        return new Accepted(principal, route, body -> {
            var apiRequest = new ApiRequest(principal, parameters, request.headers(), body);
            if (principal == null || !isAudited(route)) {
                return invokeHandler(route, apiRequest);
            }
            String action = describeAction(principal.name(), request, clientAddress);
            int auditedBytes = route.takesDocuments() ? 0 : Math.min(body.length, MAX_AUDITED_BODY_BYTES);
            AUDIT_LOG.info("started: {}, body={}", action, quoteText(new String(body, 0, auditedBytes, UTF_8)));
            ApiResponse response = invokeHandler(route, apiRequest);
            AUDIT_LOG.info("answered: {}, status={}", action, response.status().code());
            return response;
        });
    }

    /** A body with any other coding would be stored without being decoded. */
    private static void requireCoding(HttpRequest request, AsciiString header, AsciiString supportedCoding) {
        if (!request.headers().contains(header)) {
            return;
        }
        request.headers().getAll(header).stream()
                .flatMap(value -> Stream.of(value.split(",", -1)))
                .map(String::strip)
                .filter(coding -> !coding.isEmpty() && !supportedCoding.contentEqualsIgnoreCase(coding))
                .findFirst()
                .ifPresent(coding -> {
                    throw ApiException.ofInvalidRequest("the coding of the body is not supported: %s=%s, supported=%s"
                            .formatted(header, coding, supportedCoding));
                });
    }

    private @Nullable Principal authorizeRequest(Route route, HttpRequest request, SocketAddress clientAddress) {
        Permission permission = route.permission();
        if (permission == null) {
            return null;
        }
        try {
            // Other sites may link to the console's page, which holds no data.
            if (!route.pathTemplate().equals("/")) {
                AccessControl.requireSameOrigin(request.headers());
            }
            Principal principal = accessControl.authenticateRequest(request.headers());
            AccessControl.requirePermission(principal, permission);
            return principal;
        } catch (ApiException denial) {
            if (isAudited(route)) {
                String username =
                        accessControl.findClaimedUsername(request.headers()).orElse("(unknown)");
                String action = describeAction(username, request, clientAddress);
                AUDIT_LOG.warn(
                        "denied: {}, status={}",
                        action.length() > MAX_DENIAL_LENGTH ? action.substring(0, MAX_DENIAL_LENGTH) + "..." : action,
                        denial.getCode().getHttpStatus());
            }
            throw denial;
        }
    }

    private static ApiResponse invokeHandler(Route route, ApiRequest request) {
        try {
            return route.handler().handleRequest(request);
        } catch (RuntimeException exception) {
            return ApiResponse.ofProblem(ApiException.fromException(exception));
        }
    }

    private static ApiResponse describeUnknownRoute(HttpMethod method, String path, List<RouteTable.Match> matches) {
        if (matches.isEmpty()) {
            return ApiResponse.ofProblem(new ApiException(ProblemCode.NOT_FOUND, "no such endpoint: path=" + path));
        }
        String allowedMethods =
                matches.stream().map(match -> match.route().method().name()).collect(Collectors.joining(", "));
        String detail = "method must be one of [%s]: method=%s".formatted(allowedMethods, method);
        return ApiResponse.ofProblem(new ApiException(ProblemCode.METHOD_NOT_ALLOWED, detail))
                .setHeader(HttpHeaderNames.ALLOW, allowedMethods);
    }

    private static boolean isAudited(Route route) {
        return route.permission() == Permission.ADMINISTER && !route.method().equals(HttpMethod.GET);
    }

    private static String describeAction(String username, HttpRequest request, SocketAddress clientAddress) {
        return "username=%s, client=%s, method=%s, uri=%s"
                .formatted(username, clientAddress, request.method(), quoteText(request.uri()));
    }

    // JSON escaping keeps a client's control characters out of the log.
    private static String quoteText(String text) {
        return new String(ApiJson.toBytes(text), UTF_8);
    }
}
