package io.twinsite.protocol.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One line of a file in a node's {@code salvage} directory.
 *
 * @param keyBase64 the exact bytes of {@code key}
 * @param bodyBase64 null for a delete, and for a body that was discarded or cannot be decompressed
 */
public record SalvagedWriteJson(
        int formatVersion,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String collection,
        String key,
        String keyBase64,
        VersionJson version,
        boolean deleted,
        @Nullable String bodyBase64,
        long flags,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String expiresAt,
        Map<String, JsonNode> attributes) {
    public static final int FORMAT_VERSION = 1;
}
