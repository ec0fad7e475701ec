package io.twinsite.partition.compression;

import com.github.luben.zstd.ZstdDictDecompress;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** An immutable zstd dictionary. Its ID is a hash of its bytes, so a site restored from old disks cannot reuse one. */
public final class BodyDictionary implements AutoCloseable {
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
        try {
            return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(bytes))
                    .getLong();
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("every Java runtime must provide SHA-256", exception);
        }
    }

    public long getId() {
        return id;
    }

    public byte[] getBytes() {
        return bytes;
    }

    ZstdDictDecompress getDecompressionTables() {
        return decompressionTables;
    }

    @Override
    public void close() {
        decompressionTables.close();
    }
}
