package io.twinsite.protocol.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.ser.impl.SimpleFilterProvider;
import com.fasterxml.jackson.databind.util.RawValue;
import io.twinsite.model.Attributes;
import io.twinsite.model.Limits;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** Encodes and decodes the API's JSON documents. Decoding ignores unknown properties. */
public final class ApiJson {
    // The largest body in base64 exceeds Jackson's default limit of 20 million characters. An attribute may
    // itself have the default maximum depth.
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(2 * Limits.MAX_BODY_BYTES)
                    .maxNestingDepth(2 * StreamReadConstraints.DEFAULT_MAX_DEPTH)
                    .build())
            .build();

    public static final ObjectMapper MAPPER = JsonMapper.builder(FACTORY)
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
            .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS, DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .filterProvider(new SimpleFilterProvider().addFilter(PartialReport.FILTER_ID, new PartialReport.Filter()))
            .build();

    private ApiJson() {}

    public static byte[] toBytes(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    public static <T> T fromBytes(byte[] json, Class<T> type) {
        return readValue(new InputStreamReader(new ByteArrayInputStream(json), UTF_8.newDecoder()), type);
    }

    public static <T> T fromString(String json, Class<T> type) {
        return readValue(new StringReader(json), type);
    }

    // The store validates attributes as characters. Jackson's byte parser rejects some names that this accepts.
    private static <T> T readValue(Reader json, Class<T> type) {
        try {
            return MAPPER.readValue(json, type);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns the attributes by name. The store has validated each value, so it is embedded as written. */
    public static Map<String, JsonNode> toAttributeValues(Attributes... attributeSets) {
        return embedValues(UnaryOperator.identity(), attributeSets);
    }

    /** Like {@link #toAttributeValues}, for JSON Lines. Line breaks and tabs occur only between tokens, and become spaces. */
    public static Map<String, JsonNode> toSingleLineAttributeValues(Attributes attributes) {
        return embedValues(json -> json.replace('\n', ' ').replace('\r', ' ').replace('\t', ' '), attributes);
    }

    private static Map<String, JsonNode> embedValues(UnaryOperator<String> formatter, Attributes... attributeSets) {
        var values = new TreeMap<String, JsonNode>();
        for (Attributes attributes : attributeSets) {
            attributes
                    .toMap()
                    .forEach((name, json) -> values.put(
                            name, MAPPER.getNodeFactory().rawValueNode(new RawValue(formatter.apply(json)))));
        }
        return values;
    }
}
