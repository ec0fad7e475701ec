package io.twinsite.model;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A document key of 1 to 250 bytes, ordered as unsigned bytes. */
public final class Key implements Comparable<Key> {
    private final byte[] bytes;
    private final int checksum;
    private final int scanHash;

    public Key(byte[] bytes) {
        this.bytes = bytes;
        this.checksum = Checksums.computeCrc32(bytes, 0, requireValidLength(bytes.length));
        this.scanHash = Checksums.computeCrc32c(bytes, 0, bytes.length);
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
        return new Key(text.getBytes(StandardCharsets.UTF_8));
    }

    public static Key readFrom(ByteReader reader) {
        return new Key(reader.readBytes());
    }

    public void writeTo(ByteWriter writer) {
        writer.writeBytes(bytes);
    }

    public byte[] getBytes() {
        return bytes;
    }

    /** Returns the CRC32C of the key, from which its position in a scan derives. */
    public int getScanHash() {
        return scanHash;
    }

    /** Returns the partition that the Couchbase SDKs compute for this key. */
    public int getPartition(int partitionCount) {
        return ((checksum >>> 16) & 0x7FFF) % partitionCount;
    }

    @Override
    public int compareTo(Key other) {
        return Arrays.compareUnsigned(bytes, other.bytes);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Key key && checksum == key.checksum && Arrays.equals(bytes, key.bytes);
    }

    @Override
    public int hashCode() {
        return checksum;
    }

    @Override
    public String toString() {
        return new String(bytes, StandardCharsets.UTF_8);
    }
}
