package io.twinsite.protocol.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A damaged document for which no replica of either site has supplied an identical copy.
 *
 * @param key null if the key is damaged too, and neither a replica nor a request has named it
 * @param keyBase64 the exact bytes of {@code key}
 * @param silentNodes the nodes that do not answer the repair, and may hold a copy
 */
public record LostDocumentJson(
        int partition,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String collection,
        @Nullable String key,
        @Nullable String keyBase64,
        List<String> silentNodes) {
    public static final int MAX_LISTED_COUNT = 100;
}
