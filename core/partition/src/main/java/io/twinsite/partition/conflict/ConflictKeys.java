package io.twinsite.partition.conflict;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.CollectionName;
import io.twinsite.model.Key;
import io.twinsite.model.KeyPrefix;
import io.twinsite.model.Version;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Builds the order-preserving keys of the conflict tables, which are also the positions and cursors of queries. */
public final class ConflictKeys {
    private static final int ZERO_ESCAPE = 0xFF;

    /** Follows a leading zero byte in no key of the default collection. */
    private static final int COLLECTION_MARKER = 1;

    private static final int VERSION_BYTES = Long.BYTES + 1;

    private ConflictKeys() {}

    /** Returns a conflict's ID, which sorts by document key and then by the loser's version. */
    public static byte[] encodeId(Key key, Version loserVersion) {
        var writer = writeKey(key);
        loserVersion.writeTo(writer);
        return writer.toByteArray();
    }

    /** Returns the common prefix of the IDs of {@code key}. */
    static byte[] encodeIdPrefix(Key key) {
        return writeKey(key).toByteArray();
    }

    /** Returns the common prefix of the IDs of all keys that match {@code prefix}, and perhaps of others. */
    static byte[] encodeIdPrefix(KeyPrefix prefix) {
        return writePrefix(prefix.collection(), prefix.bytes()).toByteArray();
    }

    static byte[] encodeTimeKey(long detectedMillis, byte[] id) {
        // Flipping the sign bit makes unsigned byte order agree with signed order.
        return ByteBuffer.allocate(Long.BYTES + id.length)
                .putLong(detectedMillis ^ Long.MIN_VALUE)
                .put(id)
                .array();
    }

    static byte[] encodeSequenceKey(long sequence) {
        return ByteBuffer.allocate(Long.BYTES).putLong(sequence).array();
    }

    static byte[] encodeTimePrefix(long detectedMillis) {
        return encodeTimeKey(detectedMillis, new byte[0]);
    }

    static long extractMillis(byte[] timeKey) {
        return ByteBuffer.wrap(timeKey).getLong() ^ Long.MIN_VALUE;
    }

    static Key extractKey(byte[] id) {
        return readKey(new ByteReader(id));
    }

    static Version extractVersion(byte[] id) {
        var reader = new ByteReader(id);
        reader.skipBytes(id.length - VERSION_BYTES);
        return Version.readFrom(reader);
    }

    static byte[] extractId(byte[] timeKey) {
        return Arrays.copyOfRange(timeKey, Long.BYTES, timeKey.length);
    }

    /** Returns the lowest key above all keys that start with {@code prefix}, or null if there is none. */
    static byte @Nullable [] getPrefixEnd(byte[] prefix) {
        for (int length = prefix.length; length > 0; length--) {
            if (prefix[length - 1] != (byte) 0xFF) {
                byte[] end = Arrays.copyOf(prefix, length);
                end[length - 1]++;
                return end;
            }
        }
        return null;
    }

    private static Key readKey(ByteReader reader) {
        var collection = CollectionName.DEFAULT;
        byte[] buffer = reader.getBuffer();
        if (reader.getRemainingBytes() > 1
                && buffer[reader.getPosition()] == 0
                && buffer[reader.getPosition() + 1] == COLLECTION_MARKER) {
            reader.skipBytes(2);
            collection = CollectionName.readFrom(reader);
        }
        var keyBytes = new ByteWriter();
        for (int keyByte = reader.readByte(); keyByte != 0 || reader.readByte() != 0; keyByte = reader.readByte()) {
            keyBytes.writeByte(keyByte);
        }
        return new Key(collection, keyBytes.toByteArray());
    }

    // A zero byte is written as 00 FF and the terminator as 00 00, so a key sorts before its extensions.
    private static ByteWriter writeKey(Key key) {
        var writer = writePrefix(key.getCollection(), key.getBytes());
        writer.writeByte(0);
        writer.writeByte(0);
        return writer;
    }

    private static ByteWriter writePrefix(CollectionName collection, byte[] keyBytes) {
        var writer = new ByteWriter();
        if (!collection.isDefault()) {
            writer.writeByte(0);
            writer.writeByte(COLLECTION_MARKER);
            collection.writeTo(writer);
        }
        for (byte keyByte : keyBytes) {
            writer.writeByte(keyByte);
            if (keyByte == 0) {
                writer.writeByte(ZERO_ESCAPE);
            }
        }

        return writer;
    }
}
