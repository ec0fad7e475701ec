package io.twinsite.protocol.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/**
 * One line of the change feed.
 *
 * @param cursor is opaque, and resumes {@code partition} after this change
 * @param collection null for the default collection
 * @param keyBase64 the exact key, unless it is UTF-8
 * @param expired whether a {@code DELETE} is an expiry, which keeps the version of the put
 * @param coalesced whether the line stands for changes that are no longer retained: writes, imports or both
 */
public record ChangeJson(
        int partition,
        String cursor,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String collection,
        String key,

        @JsonProperty("key_base64") @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
        String keyBase64,

        Kind kind,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean expired,
        VersionJson version,
        @DecimalString long cas,
        boolean coalesced) {
    /**
     * An {@code IMPORT} changed only local attributes. A {@code LOST} line has no version or CAS, and may have no key. A
     * {@code START} line has only the cursor of a partition that starts at its end.
     */
    public enum Kind {
        PUT,
        DELETE,
        IMPORT,
        LOST,
        START
    }
}
