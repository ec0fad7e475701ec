package io.twinsite.partition.document;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinsite.model.Attributes;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * Accumulates changes to attributes. The first few each copy the encoding, which decodes nothing. Later ones go to a
 * map, so that the cost of many changes is not quadratic.
 */
final class MutableAttributes {
    private static final int MAX_COPY_COUNT = 4;

    private Attributes attributes;
    private int copyCount;

    /** Replaces {@code attributes} if it is not null. */
    private @Nullable SortedMap<String, String> jsonByName;

    MutableAttributes(Attributes attributes) {
        this.attributes = attributes;
    }

    @Nullable
    String findJson(String name) {
        return jsonByName == null ? attributes.findJson(name) : jsonByName.get(name);
    }

    byte @Nullable [] findJsonBytes(String name) {
        if (jsonByName == null) {
            return attributes.findJsonBytes(name);
        }
        String json = jsonByName.get(name);
        return json == null ? null : json.getBytes(UTF_8);
    }

    /** Null {@code json} removes the attribute. */
    void setJson(String name, @Nullable String json) {
        setJsonBytes(name, json == null ? null : json.getBytes(UTF_8));
    }

    void setJsonBytes(String name, byte @Nullable [] json) {
        if (jsonByName == null && copyCount++ == MAX_COPY_COUNT) {
            jsonByName = attributes.toMap();
        }
        if (jsonByName == null) {
            attributes = json == null ? attributes.withoutAttribute(name) : attributes.withAttributeBytes(name, json);
        } else if (json == null) {
            jsonByName.remove(name);
        } else {
            jsonByName.put(name, new String(json, UTF_8));
        }
    }

    Attributes toAttributes() {
        if (jsonByName != null) {
            attributes = Attributes.fromMap(jsonByName);
            jsonByName = null;
            copyCount = 0;
        }
        return attributes;
    }
}
