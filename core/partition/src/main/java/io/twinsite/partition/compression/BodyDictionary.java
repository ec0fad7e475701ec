package io.twinsite.partition.compression;

import com.github.luben.zstd.ZstdDictDecompress;
import io.twinsite.model.BodyDecompressor;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.time.Instant;

/** An immutable zstd dictionary. Its ID is a hash of its bytes, so a site restored from old disks cannot reuse one. */
public final class BodyDictionary implements AutoCloseable {
    /** The offset of zstd's own 32-bit dictionary ID, which the frames omit (RFC 8878, section 5). */
    private static final int ZSTD_ID_OFFSET = 4;

    /** Marks a zstd ID whose other bits are seconds since {@link #EPOCH}. Earlier releases and zstd never set it. */
    private static final int DATED_FLAG = 1 << 31;

    private static final Instant EPOCH = Instant.parse("2025-01-01T00:00:00Z");

    private final long id;
    private final byte[] bytes;
    private final ZstdDictDecompress decompressionTables;

    BodyDictionary(byte[] bytes) {
        this.id = computeId(bytes);
        this.bytes = bytes;
        this.decompressionTables = new ZstdDictDecompress(bytes);
    }

    /** Returns the key under which a partition stores the dictionary with {@code id}. */
    public static byte[] encodeRecordKey(long id) {
        return ByteBuffer.allocate(Long.BYTES).putLong(id).array();
    }

    public static long computeId(byte[] bytes) {
        return BodyDecompressor.computeDictionaryId(bytes);
    }

    /** Records in the {@code bytes} of a new dictionary when its first sample was taken. */
    static void setSampleTime(byte[] bytes, Instant time) {
        int seconds = Math.clamp(EPOCH.until(time).toSeconds(), 0, Integer.MAX_VALUE);
        ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).putInt(ZSTD_ID_OFFSET, DATED_FLAG | seconds);
    }

    /** Also true for a dictionary of release 0.3.0 or earlier, and for one that a wrong clock dated that far ahead. */
    boolean hasReachedAge(Duration age, Instant now) {
        int zstdId = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(ZSTD_ID_OFFSET);
        return (zstdId & DATED_FLAG) == 0
                || EPOCH.plusSeconds(zstdId & ~DATED_FLAG).until(now).abs().compareTo(age) >= 0;
    }

    public long getId() {
        return id;
    }

    public byte[] getBytes() {
        return bytes;
    }

    public ZstdDictDecompress getDecompressionTables() {
        return decompressionTables;
    }

    @Override
    public void close() {
        decompressionTables.close();
    }
}
