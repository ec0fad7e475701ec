package io.twinsite.protocol.http;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The record of a losing write.
 *
 * @param id an opaque, URL-safe encoding of the key and the loser's version
 * @param lostAt the site that holds the record
 * @param detectedAt an RFC 3339 time
 * @param reason {@code other_site}, {@code lock_holder} or {@code recovery}
 */
public record ConflictJson(
        String id, String key, String lostAt, String detectedAt, String reason, Loser loser, Winner winner) {
    /**
     * The losing write.
     *
     * @param bodyBase64 null if {@code bodyDiscarded} or {@code bodyPending}
     * @param bodyDiscarded whether the source dropped the body to stay within its backlog disk budget
     * @param bodyPending whether the body has yet to cross the link
     */
    public record Loser(
            VersionJson version,
            VectorJson vector,
            boolean deleted,
            @JsonProperty("body_base64") @Nullable String bodyBase64,
            boolean bodyDiscarded,
            boolean bodyPending,
            long flags,
            Map<String, JsonNode> attributes) {}

    /** The document's version and vector when the loser was rejected. The timestamp is 0 for a purged delete. */
    public record Winner(VersionJson version, VectorJson vector) {}
}
