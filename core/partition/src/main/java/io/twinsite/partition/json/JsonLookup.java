package io.twinsite.partition.json;

import java.util.List;

/** Reads several paths of one JSON text with a single pass, which runs at the first read. */
public final class JsonLookup {
    private final SearchKeys keys = new SearchKeys();
    private final JsonScanner scanner;

    /** Only {@code paths} may be read. {@code maxDepth} limits the nesting of {@code json}. */
    public JsonLookup(byte[] json, List<JsonPath> paths, int maxDepth) {
        paths.forEach(keys::addPath);
        scanner = new JsonScanner(json, keys, 0, maxDepth);
    }

    /** Returns the value's original text. */
    public byte[] readValue(JsonPath path) throws PathException {
        return findValue(path).toBytes();
    }

    public void requireValue(JsonPath path) throws PathException {
        var _ = findValue(path);
    }

    /** Returns the number of an object's fields or an array's elements. */
    public int countMembers(JsonPath path) throws PathException {
        return findValue(path).countMembers();
    }

    private JsonValue findValue(JsonPath path) throws PathException {
        JsonValue value = scanner.readDocument();
        path.requireValid();
        for (int depth = 0; depth < path.getComponents().size(); depth++) {
            int memberIndex = value.findMember(path.getComponents().get(depth), keys, depth);
            if (memberIndex == JsonValue.NOT_FOUND) {
                throw PathException.ofNotFound();
            }
            value = value.getValue(memberIndex);
        }
        return value;
    }
}
