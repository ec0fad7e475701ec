package io.twinsite.protocol.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The record of a losing write.
 *
 * @param id an opaque, URL-safe encoding of the key and the loser's version
 * @param collection null for the default collection
 * @param lostAt the site that holds the record
 * @param detectedAt an RFC 3339 time
 * @param reason {@code other_site}, {@code lock_holder}, {@code not_applicable} or {@code recovery}
 */
public record ConflictJson(
        String id,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String collection,
        String key,
        String lostAt,
        String detectedAt,
        String reason,
        Loser loser,
        Winner winner) {
    /**
     * The losing write.
     *
     * @param bodyBase64 null if {@code bodyDiscarded} or {@code bodyPending}, or if there is a {@code request}
     * @param bodyDiscarded whether the source dropped the body to stay within its backlog disk budget
     * @param bodyPending whether the body has yet to cross the link
     * @param request the operations of a queued write that has no resulting body, and the error that says why
     */
    public record Loser(
            VersionJson version,
            VectorJson vector,
            boolean deleted,
            @JsonProperty("body_base64") @Nullable String bodyBase64,
            boolean bodyDiscarded,
            boolean bodyPending,
            long flags,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String expiresAt,

            @JsonDeserialize(contentUsing = AttributeValueDeserializer.class)
            Map<String, JsonNode> attributes,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            JsonNode request) {}

    /**
     * The document when the loser was rejected. The timestamp is 0 for a purged delete.
     *
     * @param bodyState the components after it are null unless it is {@code PRESENT}
     */
    public record Winner(
            VersionJson version,
            VectorJson vector,
            BodyState bodyState,
            @Nullable Boolean deleted,
            @JsonProperty("body_base64") @Nullable String bodyBase64,
            @Nullable Long flags,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String expiresAt,

            @JsonDeserialize(contentUsing = AttributeValueDeserializer.class) @Nullable
            Map<String, JsonNode> attributes) {
        public Winner {
            // A node of an earlier release sends no state.
            bodyState = Objects.requireNonNullElse(bodyState, BodyState.NOT_RECORDED);
        }
    }

    /** Whether a record holds the winner's content. */
    public enum BodyState {
        PRESENT,
        /** The record was written before cluster version 2. */
        NOT_RECORDED,
        /** The content was damaged, and had no intact copy. */
        UNAVAILABLE
    }
}
