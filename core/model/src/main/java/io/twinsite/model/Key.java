package io.twinsite.model;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A document's identity: its collection and a key of 1 to 250 bytes. Ordered by collection, then as unsigned bytes. */
public final class Key implements Comparable<Key> {
    /** Stands in place of the length, which is never 0, before a collection other than the default. */
    private static final int COLLECTION_MARKER = 0;

    private final CollectionName collection;
    private final byte[] bytes;
    private final int checksum;
    private final int scanHash;

    /** Creates a key of the default collection. */
    public Key(byte[] bytes) {
        this(CollectionName.DEFAULT, bytes);
    }

    public Key(CollectionName collection, byte[] bytes) {
        this.collection = collection;
        this.bytes = bytes;
        this.checksum = Checksums.computeCrc32(bytes, 0, requireValidLength(bytes.length));
        this.scanHash = Checksums.computeCrc32c(bytes, 0, bytes.length) ^ collection.hashCode();
    }

    /** Returns {@code length}, or throws {@link MalformedDataException} if no key has it. */
    public static int requireValidLength(int length) {
        if (length == 0 || length > Limits.MAX_KEY_BYTES) {
            throw new MalformedDataException(
                    "key length must be in [1, limit]: key_bytes=%d, limit=%d".formatted(length, Limits.MAX_KEY_BYTES));
        }
        return length;
    }

    public static Key of(String text) {
        return of(CollectionName.DEFAULT, text);
    }

    public static Key of(CollectionName collection, String text) {
        return new Key(collection, text.getBytes(StandardCharsets.UTF_8));
    }

    public static Key readFrom(ByteReader reader) {
        return new Key(readCollection(reader), reader.readBytes());
    }

    /** Reads what {@link #writeTo} wrote before the length of the key's bytes. */
    static CollectionName readCollection(ByteReader reader) {
        if (!reader.hasRemaining() || reader.getBuffer()[reader.getPosition()] != COLLECTION_MARKER) {
            return CollectionName.DEFAULT;
        }
        reader.skipBytes(1);
        return CollectionName.readFrom(reader);
    }

    /** The counterpart of {@link #readCollection}. Writes nothing for the default collection. */
    static void writeCollection(CollectionName collection, ByteWriter writer) {
        if (!collection.isDefault()) {
            writeMarkedCollection(collection, writer);
        }
    }

    static void writeMarkedCollection(CollectionName collection, ByteWriter writer) {
        writer.writeByte(COLLECTION_MARKER);
        collection.writeTo(writer);
    }

    public void writeTo(ByteWriter writer) {
        writeCollection(collection, writer);
        writer.writeBytes(bytes);
    }

    public CollectionName getCollection() {
        return collection;
    }

    /** Returns the key's bytes, which do not identify a document without {@link #getCollection}. */
    public byte[] getBytes() {
        return bytes;
    }

    /** Returns the CRC32C of the bytes XOR the collection's hash, from which its position in a scan derives. */
    public int getScanHash() {
        return scanHash;
    }

    /** Returns the partition that the Couchbase SDKs compute for this key, which is the same in every collection. */
    public int getPartition(int partitionCount) {
        return ((checksum >>> 16) & 0x7FFF) % partitionCount;
    }

    @Override
    public int compareTo(Key other) {
        return collection.equals(other.collection)
                ? Arrays.compareUnsigned(bytes, other.bytes)
                : collection.compareTo(other.collection);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Key key
                && checksum == key.checksum
                && Arrays.equals(bytes, key.bytes)
                && collection.equals(key.collection);
    }

    @Override
    public int hashCode() {
        return checksum ^ collection.hashCode();
    }

    /** Returns the key's bytes as text, without its collection. */
    public String decodeText() {
        return new String(bytes, StandardCharsets.UTF_8);
    }

    /** Returns text for messages, which names any collection but the default. */
    @Override
    public String toString() {
        return formatKey(decodeText(), collection.formatUnlessDefault());
    }

    /** Returns the {@link #toString} of a key that a JSON document names. */
    public static String formatKey(String text, @Nullable String collectionText) {
        return collectionText == null ? text : text + " (collection " + collectionText + ")";
    }
}
