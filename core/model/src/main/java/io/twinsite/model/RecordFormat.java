package io.twinsite.model;

/** The fixed fields that start a record. The module's README describes the whole format. */
public final class RecordFormat {
    public static final int HEAD_CHECKSUM_OFFSET = 0;
    public static final int FIXED_BYTES = 16;

    // The flags are the first byte of the head length. The head's checksum covers everything from there on.
    static final int FLAGS_OFFSET = 4;
    static final int BODY_BYTES_OFFSET = 8;
    static final int BODY_CHECKSUM_OFFSET = 12;
    static final int FLAGS_SHIFT = 24;
    static final int MAX_HEAD_BYTES = (1 << FLAGS_SHIFT) - 1;

    static final int HAS_COLLECTION = 1;
    static final int KNOWN_FLAGS = HAS_COLLECTION;

    private RecordFormat() {}

    /** Returns the unverified head length of the record at {@code offset}. Reads only its fixed fields. */
    public static int getHeadBytes(byte[] buffer, int offset) {
        return getInt(buffer, offset + FLAGS_OFFSET) & MAX_HEAD_BYTES;
    }

    /** Returns the unverified body length of the record at {@code offset}. Reads only its fixed fields. */
    public static int getBodyBytes(byte[] buffer, int offset) {
        return getInt(buffer, offset + BODY_BYTES_OFFSET);
    }

    /** Returns the checksum that the record at {@code offset} holds for its head. */
    public static int getHeadChecksum(byte[] buffer, int offset) {
        return getInt(buffer, offset + HEAD_CHECKSUM_OFFSET);
    }

    /** Returns the checksum of the head of {@code headBytes} at {@code offset}. */
    public static int computeHeadChecksum(byte[] buffer, int offset, int headBytes) {
        return Checksums.computeCrc32c(buffer, offset + FLAGS_OFFSET, headBytes - FLAGS_OFFSET);
    }

    static int getInt(byte[] buffer, int offset) {
        return (int) ByteWriter.INT_VIEW.get(buffer, offset);
    }
}
