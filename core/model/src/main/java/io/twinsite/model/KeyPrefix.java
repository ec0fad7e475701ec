package io.twinsite.model;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Selects the keys of one collection that start with {@code bytes}, which may be empty. */
@SuppressWarnings("ArrayRecordComponent")
public record KeyPrefix(CollectionName collection, byte[] bytes) {
    public static KeyPrefix of(CollectionName collection, String text) {
        return new KeyPrefix(collection, text.getBytes(StandardCharsets.UTF_8));
    }

    /** Returns a prefix in the default collection. */
    public static KeyPrefix of(String text) {
        return of(CollectionName.DEFAULT, text);
    }

    public static KeyPrefix readFrom(ByteReader reader) {
        return new KeyPrefix(Key.readCollection(reader), reader.readBytes());
    }

    /** Writes what {@link Key#writeTo} would, which release 0.3.0 expects. */
    public void writeTo(ByteWriter writer) {
        if (collection.isDefault() && bytes.length == 0) {
            Key.writeMarkedCollection(collection, writer);
        }
        Key.writeCollection(collection, writer);
        writer.writeBytes(bytes);
    }

    public boolean matchesKey(Key key) {
        return matchesBytes(key.getCollection(), key.getBytes(), 0, key.getBytes().length);
    }

    public boolean matchesRecord(RecordView record) {
        return matchesBytes(record.getCollection(), record.getBuffer(), record.getKeyOffset(), record.getKeyLength());
    }

    private boolean matchesBytes(CollectionName keyCollection, byte[] buffer, int offset, int length) {
        return collection.equals(keyCollection)
                && length >= bytes.length
                && Arrays.equals(buffer, offset, offset + bytes.length, bytes, 0, bytes.length);
    }

    /** Returns the bytes as text, without the collection. */
    public String decodeText() {
        return new String(bytes, StandardCharsets.UTF_8);
    }
}
