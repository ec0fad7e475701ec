package io.twinsite.protocol.scan;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Key;
import io.twinsite.model.KeyPrefix;
import org.jspecify.annotations.Nullable;

/** A key with its 32-bit scan position. The natural order is that of a scan, and is the same in every cluster. */
public record ScanKey(long position, Key key) implements Comparable<ScanKey> {
    public static ScanKey readFrom(ByteReader reader) {
        return new ScanKey(Integer.toUnsignedLong(reader.readInt()), Key.readFrom(reader));
    }

    public void writeTo(ByteWriter writer) {
        writer.writeInt((int) position);
        key.writeTo(writer);
    }

    /** Returns whether {@code key} starts with {@code prefix}; a null prefix matches every key. */
    public static boolean hasPrefix(Key key, @Nullable KeyPrefix prefix) {
        return prefix == null || prefix.matchesKey(key);
    }

    @Override
    public int compareTo(ScanKey other) {
        return position == other.position ? key.compareTo(other.key) : Long.compare(position, other.position);
    }
}
