package io.twinsite.model;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;

/** The attribute names and values that a write may have. Nodes enforce them, and a load checks them before it sends a record. */
public final class AttributeRules {
    public static final int MAX_PATH_LENGTH = 1024;

    private static final String VERSION_ATTRIBUTE = "_vv";
    private static final String VIRTUAL_ATTRIBUTE_PREFIX = "$";

    // An earlier release converts each number of an edited attribute to a BigDecimal, so validation does too.
    private static final ObjectMapper JSON = JsonMapper.builder()
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS, DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    private AttributeRules() {}

    public static boolean isReadOnlyName(String name) {
        return name.equals(VERSION_ATTRIBUTE) || name.startsWith(VIRTUAL_ATTRIBUTE_PREFIX);
    }

    /** Returns the path of {@code name}. Needless quotes could make it longer than the one that created the attribute. */
    public static String quoteName(String name) {
        boolean needsQuotes = name.contains(".") || name.contains("[") || name.contains("`");
        return needsQuotes ? "`" + name.replace("`", "``") + "`" : name;
    }

    public static boolean isValidJson(String text) {
        try {
            return !JSON.readTree(text).isMissingNode();
        } catch (JsonProcessingException | NumberFormatException exception) {
            return false;
        }
    }
}
