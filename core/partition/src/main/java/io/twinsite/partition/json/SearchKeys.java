package io.twinsite.partition.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The field names and array elements that a request will search for. Each has a bit among those of its depth, so that
 * one pass can record where they occur. Keys that share a bit only cost time.
 */
final class SearchKeys {
    /** The key of every array element that is an object or an array. */
    static final String CONTAINER_KEY = "[";

    private final List<Map<String, Long>> bitMaps = new ArrayList<>();

    /** Returns {@link #CONTAINER_KEY}, or a scalar's bytes as characters. All spellings of a string have one key. */
    static String getElementKey(Slice text) {
        if (text.getFirstByte() == '[' || text.getFirstByte() == '{') {
            return CONTAINER_KEY;
        }
        return getScalarKey(text.toLatin1());
    }

    /** {@code latin1Json} has one character for each byte, and need not be valid. */
    static String getScalarKey(String latin1Json) {
        String value = latin1Json.indexOf('\\') < 0
                ? null
                : JsonStrings.decodeString(new String(latin1Json.getBytes(ISO_8859_1), UTF_8));
        if (value == null) {
            return latin1Json;
        }
        var key = new StringBuilder("\"");
        // An unpaired surrogate has no UTF-8 encoding, and as a character it equals no byte.
        value.codePoints().forEach(codePoint -> {
            if (codePoint < 0x80 || Character.getType(codePoint) == Character.SURROGATE) {
                key.append((char) codePoint);
            } else {
                key.append(Slice.ofText(Character.toString(codePoint)).toLatin1());
            }
        });
        return key.append('"').toString();
    }

    void addPath(JsonPath path) {
        for (int depth = 0; depth < path.getComponents().size(); depth++) {
            String name = path.getComponents().get(depth).name();
            if (name != null) {
                addKey(depth, /* isArray= */ false, name);
            }
        }
    }

    /** {@code depth} is the number of components in the path of the container. */
    void addKey(int depth, boolean isArray, String key) {
        while (bitMaps.size() <= getMapIndex(depth, isArray)) {
            bitMaps.add(new HashMap<>());
        }
        var bitsByKey = getBitsByKey(depth, isArray);
        bitsByKey.putIfAbsent(key, 1L << bitsByKey.size());
    }

    Map<String, Long> getBitsByKey(int depth, boolean isArray) {
        int index = getMapIndex(depth, isArray);
        return index < bitMaps.size() ? bitMaps.get(index) : Map.of();
    }

    private static int getMapIndex(int depth, boolean isArray) {
        return 2 * depth + (isArray ? 1 : 0);
    }
}
