import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;

/**
 * Writes and checks records of the sizes of Twinsite's: a CRC32C, the length, the key, a version, an import count, and
 * filler. A location is a segment ID (19 bits), an offset (29) and a length (16).
 */
final class Records {
    /** The sizes of a put's head and of an import record in release 0.3.0, and of the attribute within the latter. */
    static final int PUT_HEAD_BYTES = 68, IMPORT_BYTES = 125, ATTRIBUTE_BYTES = 59;

    static final int LENGTH = 4, KEY = 8, VERSION = 12, IMPORT_COUNT = 16, FIXED_BYTES = 20;

    private static final byte[] FILLER = new byte[1 << 20];
    private static final CRC32C CHECKSUM = new CRC32C();

    static {
        new SplittableRandom(1).nextBytes(FILLER);
    }

    private Records() {}

    static long encodeLocation(int segmentId, int offset, int length) {
        return (long) segmentId << 45 | (long) offset << 16 | length;
    }

    static int getSegmentId(long location) {
        return (int) (location >>> 45);
    }

    static int getOffset(long location) {
        return (int) (location >>> 16) & (1 << 29) - 1;
    }

    static int getLength(long location) {
        return (int) location & 0xFFFF;
    }

    static void appendRecord(ByteBuffer target, int length, int key, int version, int importCount) {
        int offset = target.position();
        target.putInt(0).putInt(length).putInt(key).putInt(version).putInt(importCount);
        target.put(FILLER, key & 0x7FFFF, length - FIXED_BYTES);
        target.putInt(offset, computeChecksum(target, offset));
    }

    /** Appends a verified copy of the record at {@code offset}. */
    static void appendCopy(ByteBuffer target, ByteBuffer source, int offset) {
        verifyChecksum(source, offset);
        appendBytes(target, source, offset, source.getInt(offset + LENGTH));
    }

    /** Adds the attribute at the end of another record to the last record of {@code target}, which starts at {@code offset}. */
    static void mergeImport(ByteBuffer target, int offset, ByteBuffer source, int importOffset) {
        verifyChecksum(source, importOffset);
        if (target.getInt(offset + IMPORT_COUNT) != 0) {
            target.position(target.position() - ATTRIBUTE_BYTES);
        }
        appendBytes(
                target, source, importOffset + source.getInt(importOffset + LENGTH) - ATTRIBUTE_BYTES, ATTRIBUTE_BYTES);
        target.putInt(offset + LENGTH, target.position() - offset);
        target.putInt(offset + IMPORT_COUNT, source.getInt(importOffset + IMPORT_COUNT));
        target.putInt(offset, computeChecksum(target, offset));
    }

    static void verifyChecksum(ByteBuffer source, int offset) {
        if (source.getInt(offset) != computeChecksum(source, offset)) {
            throw new IllegalStateException("checksum mismatch: offset=" + offset);
        }
    }

    private static void appendBytes(ByteBuffer target, ByteBuffer source, int offset, int length) {
        target.put(target.position(), source, offset, length).position(target.position() + length);
    }

    private static int computeChecksum(ByteBuffer buffer, int offset) {
        int position = buffer.position();
        CHECKSUM.reset();
        CHECKSUM.update(buffer.limit(offset + buffer.getInt(offset + LENGTH)).position(offset + LENGTH));
        buffer.clear().position(position);
        return (int) CHECKSUM.getValue();
    }
}
