package io.twinsite.partition.compression;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Content;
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
        var content = new ContentView().wrapBody(0, ENCODING, compressedBody, 0, compressedBody.length);
        decompressBody(content, dictionary, /* mayReuseBuffer= */ false);
        return content.getBodyBuffer();
    }

    /** Makes {@code content} view its raw body, which is valid until the next call if {@code mayReuseBuffer}. */
    void decompressBody(ContentView content, BodyDictionary dictionary, boolean mayReuseBuffer) {
        var reader = new ByteReader(content.getBodyBuffer(), content.getBodyOffset(), content.getBodyBytes());
        reader.skipBytes(Long.BYTES);
        int bodyBytes = reader.readVarInt();
        if (bodyBytes > Limits.MAX_BODY_BYTES) {
            throw new MalformedDataException("compressed body is too large: body_bytes=%d, limit=%d"
                    .formatted(bodyBytes, Limits.MAX_BODY_BYTES));
        }
        byte[] body = mayReuseBuffer && bodyBytes <= MAX_BODY_BYTES ? output.getBuffer() : new byte[bodyBytes];
        decompressContext.loadDict(dictionary.getDecompressionTables());
        int actualBytes = decompressContext.decompressByteArray(
                body, 0, bodyBytes, reader.getBuffer(), reader.getPosition(), reader.getRemainingBytes());
        if (actualBytes != bodyBytes) {
            throw new MalformedDataException("compressed body has the wrong length: body_bytes=%d, expected=%d"
                    .formatted(actualBytes, bodyBytes));
        }
        content.replaceBody(Content.RAW, body, 0, bodyBytes);
    }

    @Override
    public void close() {
        compressContext.close();
        decompressContext.close();
    }
}
