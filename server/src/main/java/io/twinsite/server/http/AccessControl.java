package io.twinsite.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.server.security.Authenticator;
import io.twinsite.server.security.Permission;
import io.twinsite.server.security.Principal;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Authenticates the requests of one connection, checks permissions and refuses cross-origin browser requests. */
final class AccessControl {
    private static final String BASIC_PREFIX = "Basic ";

    private final Authenticator authenticator;

    /** The last valid header, which the next request most likely repeats. */
    private byte[] lastAuthorization = {};

    private @Nullable Principal lastPrincipal;

    AccessControl(Authenticator authenticator) {
        this.authenticator = authenticator;
    }

    static void requirePermission(Principal principal, Permission permission) {
        if (!principal.hasPermission(permission)) {
            throw new ApiException(ProblemCode.FORBIDDEN, principal.describeDenial(permission));
        }
    }

    /**
     * Refuses a request that another origin's page started, because browsers attach cached Basic credentials to it.
     * Browsers send {@code Sec-Fetch-Site} to HTTPS and loopback URLs, and {@code Origin} with every request that can
     * change state. Other clients send neither.
     */
    static void requireSameOrigin(HttpHeaders headers) {
        String fetchSite = headers.get("sec-fetch-site");
        String origin = headers.get(HttpHeaderNames.ORIGIN);
        boolean isSameOrigin = fetchSite != null
                ? fetchSite.equals("same-origin") || fetchSite.equals("none")
                : origin == null || origin.endsWith("://" + headers.get(HttpHeaderNames.HOST));
        if (!isSameOrigin) {
            throw new ApiException(
                    ProblemCode.FORBIDDEN,
                    "cross-origin requests are refused: Origin=%s, Sec-Fetch-Site=%s".formatted(origin, fetchSite));
        }
    }

    Principal authenticateRequest(HttpHeaders headers) {
        byte[] authorization = headers.get(HttpHeaderNames.AUTHORIZATION, "").getBytes(UTF_8);
        // A proxy's connection carries several users, so the comparison takes constant time.
        if (lastPrincipal != null
                && MessageDigest.isEqual(authorization, lastAuthorization)
                && authenticator.isCurrent(lastPrincipal)) {
            return lastPrincipal;
        }
        lastPrincipal = decodeCredentials(headers)
                .flatMap(fields -> authenticator.authenticatePassword(fields[0], fields[1]))
                .orElseThrow(() -> new ApiException(
                        ProblemCode.UNAUTHENTICATED,
                        "the request needs Basic authentication with a valid username and password"));
        lastAuthorization = authorization;
        return lastPrincipal;
    }

    /** Returns the user that a request names, whatever its password. Any other name may be a mistyped password. */
    Optional<String> findClaimedUsername(HttpHeaders headers) {
        return decodeCredentials(headers).map(fields -> fields[0]).filter(authenticator::hasUser);
    }

    /** Returns the username and the password. */
    private static Optional<String[]> decodeCredentials(HttpHeaders headers) {
        String authorization = headers.get(HttpHeaderNames.AUTHORIZATION, "");
        if (!authorization.regionMatches(true, 0, BASIC_PREFIX, 0, BASIC_PREFIX.length())) {
            return Optional.empty();
        }
        try {
            byte[] decoded = Base64.getDecoder()
                    .decode(authorization.substring(BASIC_PREFIX.length()).strip());
            String[] fields = new String(decoded, UTF_8).split(":", 2);
            return fields.length == 2 ? Optional.of(fields) : Optional.empty();
        } catch (IllegalArgumentException invalidBase64) {
            return Optional.empty();
        }
    }
}
