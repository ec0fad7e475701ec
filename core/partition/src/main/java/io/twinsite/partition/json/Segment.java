package io.twinsite.partition.json;

import org.jspecify.annotations.Nullable;

/** A part of an object or array. The text between its brackets is that of its segments, joined by commas. */
sealed interface Segment {
    int memberCount();

    /**
     * One field, or one element if {@code name} is null.
     *
     * @param prefix the whitespace, name and colon before the value
     * @param suffix the whitespace after the value
     */
    record Member(Slice prefix, @Nullable String name, JsonValue value, Slice suffix) implements Segment {
        @Override
        public int memberCount() {
            return 1;
        }
    }

    /**
     * Consecutive small members, which are parsed again only if an operation needs one of them.
     *
     * @param keyBits the {@link SearchKeys} that occur among the members
     */
    record Run(Slice text, int memberCount, long keyBits) implements Segment {}
}
