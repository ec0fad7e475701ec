package io.twinsite.audit.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.twinsite.audit.history.Site;
import io.twinsite.audit.history.Version;
import java.io.IOException;
import java.io.UncheckedIOException;

/** JSON parsing. */
public final class Json {
    public static final JsonMapper MAPPER =
            JsonMapper.builder().disable(MapperFeature.AUTO_DETECT_IS_GETTERS).build();

    private Json() {}

    public static JsonNode parseTree(String text) {
        try {
            return MAPPER.readTree(text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Parses the {@code version} member of {@code parent}. */
    public static Version parseVersion(JsonNode parent) {
        return new Version(
                parent.at("/version/timestamp").asLong(),
                Site.parseName(parent.at("/version/site").asText()));
    }

    public static long parseUnsigned(JsonNode decimal) {
        return Long.parseUnsignedLong(decimal.asText());
    }
}
