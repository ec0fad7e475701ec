package io.twinsite.partition.json;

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

    static String getElementKey(Slice text) {
        return text.getFirstByte() == '[' || text.getFirstByte() == '{' ? CONTAINER_KEY : text.toLatin1();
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
