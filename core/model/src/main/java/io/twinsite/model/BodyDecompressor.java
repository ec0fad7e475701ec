package io.twinsite.model;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictDecompress;
import java.nio.ByteBuffer;
import java.util.function.LongFunction;

/**
 * One thread's zstd contexts. A small compressed body is the dictionary's ID, the raw length as a varint, and a zstd frame
 * without its optional header fields. A large one is the raw length, a byte string with such a frame per block, and padding.
 */
public final class BodyDecompressor implements AutoCloseable {
    /** The value of {@link Content#encoding} for the format with a dictionary. */
    public static final int ENCODING = 1;

    /** The value of {@link Content#encoding} for the format with blocks, from cluster version 4. */
    public static final int BLOCK_ENCODING = 2;

    public static final int BLOCK_BYTES = 64 << 10;

    /** Padding limits the ratio of a body in blocks to this, so that its stored size bounds the memory of a read. */
    public static final int MAX_BLOCK_RATIO = 4;

    private final ZstdDecompressCtx context = new ZstdDecompressCtx().setMagicless(true);
    private final ZstdDecompressCtx blockContext = new ZstdDecompressCtx().setMagicless(true);

    /** Throws {@link MalformedDataException} for an unknown encoding. */
    public static boolean usesDictionary(int encoding) {
        if (encoding != Content.RAW && encoding != ENCODING && encoding != BLOCK_ENCODING) {
            throw new MalformedDataException("unknown body encoding: encoding=" + encoding);
        }
        return encoding == ENCODING;
    }

    /** Returns the largest raw size of {@code storedBytes} if {@code encoding} has blocks, and otherwise that size. */
    public static int getMaxRawBytes(int encoding, int storedBytes) {
        return encoding == BLOCK_ENCODING
                ? (int) Math.min((long) storedBytes * MAX_BLOCK_RATIO, Math.max(storedBytes, Limits.MAX_BODY_BYTES))
                : storedBytes;
    }

    /** The ID is a hash, so a site that is restored from old disks cannot reuse one. */
    public static long computeDictionaryId(byte[] dictionary) {
        return ByteBuffer.wrap(Checksums.createSha256().digest(dictionary)).getLong();
    }

    public static long readDictionaryId(ContentView compressed) {
        return new ByteReader(compressed.getBodyBuffer(), compressed.getBodyOffset(), compressed.getBodyBytes())
                .readLong();
    }

    /** Like {@link #decompressBody}, for any encoding. {@code dictionaries} finds one by its ID. */
    public void decodeBody(ContentView content, LongFunction<ZstdDictDecompress> dictionaries, byte[] reusableBuffer) {
        if (usesDictionary(content.getEncoding())) {
            decompressBody(content, dictionaries.apply(readDictionaryId(content)), reusableBuffer);
        } else if (content.getEncoding() == BLOCK_ENCODING) {
            decompressBlocks(content);
        }
    }

    /** Makes {@code content} view its raw body: in {@code reusableBuffer} if that has room, or else in an array of its size. */
    public void decompressBody(ContentView content, ZstdDictDecompress dictionary, byte[] reusableBuffer) {
        var reader = new ByteReader(content.getBodyBuffer(), content.getBodyOffset(), content.getBodyBytes());
        reader.skipBytes(Long.BYTES);
        int bodyBytes = readRawLength(reader, Limits.MAX_BODY_BYTES);
        byte[] body = bodyBytes <= reusableBuffer.length ? reusableBuffer : new byte[bodyBytes];
        context.loadDict(dictionary);
        int actualBytes = context.decompressByteArray(
                body, 0, bodyBytes, reader.getBuffer(), reader.getPosition(), reader.getRemainingBytes());
        requireLength(actualBytes, bodyBytes);
        content.replaceBody(Content.RAW, body, 0, bodyBytes);
    }

    /** Makes {@code content}, which has {@link #BLOCK_ENCODING}, view its raw body in an array of that size. */
    public void decompressBlocks(ContentView content) {
        var reader = new ByteReader(content.getBodyBuffer(), content.getBodyOffset(), content.getBodyBytes());
        var body = new byte[readRawLength(reader, getMaxRawBytes(BLOCK_ENCODING, content.getBodyBytes()))];
        for (int offset = 0; offset < body.length; offset += BLOCK_BYTES) {
            int length = Math.min(BLOCK_BYTES, body.length - offset);
            int frameBytes = reader.readVarInt();
            int frameOffset = reader.skipBytes(frameBytes);
            requireLength(
                    blockContext.decompressByteArray(body, offset, length, reader.getBuffer(), frameOffset, frameBytes),
                    length);
        }
        content.replaceBody(Content.RAW, body, 0, body.length);
    }

    @Override
    public void close() {
        context.close();
        blockContext.close();
    }

    private static int readRawLength(ByteReader reader, int maxBytes) {
        int bodyBytes = reader.readVarInt();
        if (bodyBytes > maxBytes) {
            throw new MalformedDataException(
                    "compressed body is too large: body_bytes=%d, limit=%d".formatted(bodyBytes, maxBytes));
        }
        return bodyBytes;
    }

    private static void requireLength(int actualBytes, int expectedBytes) {
        if (actualBytes != expectedBytes) {
            throw new MalformedDataException("compressed body has the wrong length: body_bytes=%d, expected=%d"
                    .formatted(actualBytes, expectedBytes));
        }
    }
}
