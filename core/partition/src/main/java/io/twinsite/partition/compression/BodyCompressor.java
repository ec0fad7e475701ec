package io.twinsite.partition.compression;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.twinsite.model.BodyDecompressor;
import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Content;
import io.twinsite.model.ContentView;
import org.jspecify.annotations.Nullable;

/** One thread's zstd contexts, for the format of {@link BodyDecompressor}. */
public final class BodyCompressor implements AutoCloseable {
    /** The value of {@link Content#encoding} for this format. */
    public static final int ENCODING = BodyDecompressor.ENCODING;

    static final int ZSTD_LEVEL = 1;

    private static final int MIN_MATCH_BYTES = 6;

    /** The default's tables of up to 128 KiB miss the processor's cache, and save 1% of a small body's bytes. */
    private static final int HASH_LOG = 12;

    private static final int MIN_BODY_BYTES = 64;

    /** Larger bodies take {@link BlockCompression}, so that none occupies the shard's thread for long. */
    static final int MAX_BODY_BYTES = 128 << 10;

    private final ZstdCompressCtx compressContext = createCompressContext().setHashLog(HASH_LOG);
    private final ZstdCompressCtx blockContext = createCompressContext();
    private final BodyDecompressor decompressor = new BodyDecompressor();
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
        return BodyDecompressor.readDictionaryId(compressed);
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
        decompressor.decompressBody(
                content,
                dictionary.getDecompressionTables(),
                mayReuseBuffer ? output.getBuffer() : Content.EMPTY.body());
    }

    /** Appends a byte string with the zstd frame of a part of {@code body} to {@code target}. */
    void compressBlock(byte[] body, int offset, int length, ByteWriter target) {
        byte[] buffer = output.getBuffer();
        int frameBytes = blockContext.compressByteArray(buffer, 0, buffer.length, body, offset, length);
        target.writeVarLong(frameBytes);
        target.writeRaw(buffer, 0, frameBytes);
    }

    /** See {@link BodyDecompressor#decompressBlocks}. */
    void decompressBlocks(ContentView content) {
        decompressor.decompressBlocks(content);
    }

    @Override
    public void close() {
        compressContext.close();
        blockContext.close();
        decompressor.close();
    }

    private static ZstdCompressCtx createCompressContext() {
        return new ZstdCompressCtx()
                .setLevel(ZSTD_LEVEL)
                .setMinMatch(MIN_MATCH_BYTES)
                .setMagicless(true)
                .setDictID(false)
                .setContentSize(false);
    }
}
