package io.twinsite.storage;

import java.util.Arrays;
import java.util.HexFormat;

/** The store keys in [fromKey, toKey), which lie within one key space. */
@SuppressWarnings("ArrayRecordComponent")
public record KeyRange(byte[] fromKey, byte[] toKey) {
    public boolean isEmpty() {
        return Arrays.compareUnsigned(fromKey, toKey) >= 0;
    }

    public boolean containsRange(KeyRange other) {
        return intersectRange(other).equals(other);
    }

    public KeyRange intersectRange(KeyRange other) {
        return new KeyRange(
                Arrays.compareUnsigned(fromKey, other.fromKey) >= 0 ? fromKey : other.fromKey,
                Arrays.compareUnsigned(toKey, other.toKey) <= 0 ? toKey : other.toKey);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof KeyRange range
                && Arrays.equals(fromKey, range.fromKey)
                && Arrays.equals(toKey, range.toKey);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(fromKey);
    }

    @Override
    public String toString() {
        return "[%s, %s)"
                .formatted(HexFormat.of().formatHex(fromKey), HexFormat.of().formatHex(toKey));
    }
}
