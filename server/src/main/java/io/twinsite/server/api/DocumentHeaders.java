package io.twinsite.server.api;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.twinsite.model.Content;
import io.twinsite.partition.api.Condition;
import io.twinsite.protocol.http.ApiHeaders;
import io.twinsite.server.http.ApiException;
import io.twinsite.server.http.ApiRequest;
import io.twinsite.server.http.Parameters;
import java.util.Locale;
import java.util.Optional;

/** Parses and formats the headers of document requests. */
final class DocumentHeaders {
    // The Couchbase SDKs keep a document's format in the top byte of its flags.
    private static final int FORMAT_MASK = 0xFF << 24;
    private static final String BINARY_TYPE = "application/octet-stream";
    private static final String WILDCARD = "*";

    private DocumentHeaders() {}

    /** Returns the condition that {@code If-Match}, {@code If-None-Match} or {@code Lock-Token} puts on a write. */
    static Optional<Condition> findCondition(ApiRequest request) {
        Optional<Condition> lockCondition = findLockToken(request).map(Condition::ofCas);
        // A holder may echo the ETag that it read under its own lock.
        Optional<Condition> matchCondition = findMatchCondition(request)
                .filter(condition -> lockCondition.isEmpty() || condition.cas() != Condition.LOCK_SENTINEL);
        Optional<Condition> absentCondition = request.findHeader(HttpHeaderNames.IF_NONE_MATCH)
                .map(value -> {
                    if (!value.equals(WILDCARD)) {
                        throw ApiException.ofInvalidRequest(
                                "If-None-Match must be * in a write: If-None-Match=" + value);
                    }
                    return Condition.ABSENT;
                });
        if (lockCondition.isPresent()
                ? matchCondition.isPresent() || absentCondition.isPresent()
                : matchCondition.isPresent() && absentCondition.isPresent()) {
            throw ApiException.ofInvalidRequest("a write takes at most one of If-Match, If-None-Match and Lock-Token");
        }
        return lockCondition.or(() -> matchCondition).or(() -> absentCondition);
    }

    static Optional<Condition> findMatchCondition(ApiRequest request) {
        return request.findHeader(HttpHeaderNames.IF_MATCH)
                .map(value -> value.equals(WILDCARD)
                        ? Condition.EXISTS
                        : Condition.ofCas(
                                Parameters.parseValue("If-Match", value.replace("\"", ""), Long::parseUnsignedLong)));
    }

    static Optional<Long> findLockToken(ApiRequest request) {
        return request.findHeader(ApiHeaders.LOCK_TOKEN)
                .map(value -> Parameters.parseValue(ApiHeaders.LOCK_TOKEN, value, Long::parseUnsignedLong));
    }

    static boolean prefersAsyncResponse(ApiRequest request) {
        return request.headers().containsValue(ApiHeaders.PREFER, ApiHeaders.RESPOND_ASYNC, true);
    }

    static String formatEntityTag(long cas) {
        return '"' + Long.toUnsignedString(cas) + '"';
    }

    /** Returns {@code Document-Flags}, or else the flags with which the SDKs decode the request's content type. */
    static int getFlags(ApiRequest request) {
        return request.findHeader(ApiHeaders.DOCUMENT_FLAGS)
                .map(DocumentHeaders::parseFlags)
                .orElseGet(() -> {
                    String contentType = request.findHeader(HttpHeaderNames.CONTENT_TYPE)
                            .orElse("")
                            .toLowerCase(Locale.ROOT);
                    if (contentType.startsWith(ApiHeaders.JSON_TYPE)) {
                        return Content.JSON_FLAGS;
                    }
                    return contentType.startsWith(BINARY_TYPE) ? Content.BINARY_FLAGS : 0;
                });
    }

    static String getContentType(int flags) {
        return (flags & FORMAT_MASK) == Content.JSON_FLAGS ? ApiHeaders.JSON_TYPE : BINARY_TYPE;
    }

    private static int parseFlags(String value) {
        try {
            return Integer.parseUnsignedInt(value);
        } catch (NumberFormatException exception) {
            throw ApiException.ofInvalidRequest("Document-Flags must be in [0, 2^32): Document-Flags=" + value);
        }
    }
}
