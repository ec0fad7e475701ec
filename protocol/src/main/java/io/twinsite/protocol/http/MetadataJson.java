package io.twinsite.protocol.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The metadata of a document or tombstone.
 *
 * @param cas an unsigned 64-bit decimal; the sentinel 2^64 - 1 while the document is locked
 * @param expiresAt the expiry time; a tombstone has one if its document expired
 * @param attributes user attributes and site-local attributes
 */
public record MetadataJson(
        VersionJson version,
        VectorJson vector,
        String cas,
        boolean deleted,
        boolean locked,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String expiresAt,

        @JsonDeserialize(contentUsing = AttributeValueDeserializer.class)
        Map<String, JsonNode> attributes) {}
