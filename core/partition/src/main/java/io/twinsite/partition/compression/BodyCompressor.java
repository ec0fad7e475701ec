package io.twinsite.partition.compression;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.ContentView;
import io.twinsite.model.Limits;
import io.twinsite.model.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * One thread's zstd contexts. A compressed body is the dictionary's ID, the raw length as a varint, and a zstd frame
 * without its optional header fields.
 */
public final class BodyCompressor implements AutoCloseable {
    /** The value of {@link Content#encoding} for this format. */
    public static final int ENCODING = 1;

    static final int ZSTD_LEVEL = 1;

    private static final int MIN_MATCH_BYTES = 6;
    private static final int MIN_BODY_BYTES = 64;
    /** Larger bodies stay raw, so that none occupies the shard's thread for more than about a millisecond. */
    private static final int MAX_BODY_BYTES = 128 << 10;

    private final ZstdCompressCtx compressContext = new ZstdCompressCtx()
            .setLevel(ZSTD_LEVEL)
            .setMinMatch(MIN_MATCH_BYTES)
            .setMagicless(true)
            .setDictID(false)
            .setContentSize(false);
    private final ZstdDecompressCtx decompressContext = new ZstdDecompressCtx().setMagicless(true);
    private final ByteWriter output = new ByteWriter(2 * Long.BYTES + (int) Zstd.compressBound(MAX_BODY_BYTES));
    private @Nullable BodyDictionary loadedDictionary;

    BodyCompressor() {}

    public static boolean isSizeSupported(byte[] body) {
        return isSizeSupported(body.length);
    }

    public static boolean isSizeSupported(int bodyBytes) {
        return bodyBytes >= MIN_BODY_BYTES && bodyBytes <= MAX_BODY_BYTES;
    }

    public static long readDictionaryId(byte[] compressedBody) {
        return new ByteReader(compressedBody).readLong();
    }

    public static long readDictionaryId(ContentView compressed) {
        return new ByteReader(compressed.getBodyBuffer(), compressed.getBodyOffset(), compressed.getBodyBytes())
                .readLong();
    }

    /** Returns the array that {@link #compressBody} writes to, from its start. */
    public byte[] getOutputBuffer() {
        return output.getBuffer();
    }

    /** Returns the length of the compressed body, which {@link #getOutputBuffer} holds until the next call. */
    public int compressBody(byte[] bodyBuffer, int bodyOffset, int bodyBytes, BodyDictionary dictionary) {
        if (dictionary != loadedDictionary) {
            compressContext.loadDict(dictionary.getBytes());
            loadedDictionary = dictionary;
        }
        output.clear();
        output.writeLong(dictionary.getId());
        output.writeVarLong(bodyBytes);
        byte[] buffer = output.getBuffer();
        int headerBytes = output.getSize();
        int frameBytes = compressContext.compressByteArray(
                buffer, headerBytes, buffer.length - headerBytes, bodyBuffer, bodyOffset, bodyBytes);
        return headerBytes + frameBytes;
    }

    byte[] decompressBody(byte[] compressedBody, BodyDictionary dictionary) {
        var reader = new ByteReader(compressedBody);
        reader.skipBytes(Long.BYTES);
        int bodyBytes = reader.readVarInt();
        if (bodyBytes > Limits.MAX_BODY_BYTES) {
            throw new MalformedDataException("compressed body is too large: body_bytes=%d, limit=%d"
                    .formatted(bodyBytes, Limits.MAX_BODY_BYTES));
        }
        decompressContext.loadDict(dictionary.getDecompressionTables());
        return decompressContext.decompress(
                compressedBody, reader.getPosition(), reader.getRemainingBytes(), bodyBytes);
    }

    @Override
    public void close() {
        compressContext.close();
        decompressContext.close();
    }
}
