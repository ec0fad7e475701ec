package io.twinsite.model;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictDecompress;
import java.nio.ByteBuffer;

/**
 * One thread's zstd context. A compressed body is the dictionary's ID, the raw length as a varint, and a zstd frame
 * without its optional header fields.
 */
public final class BodyDecompressor implements AutoCloseable {
    /** The value of {@link Content#encoding} for this format. */
    public static final int ENCODING = 1;

    private final ZstdDecompressCtx context = new ZstdDecompressCtx().setMagicless(true);

    public static boolean isCompressed(int encoding) {
        if (encoding != Content.RAW && encoding != ENCODING) {
            throw new MalformedDataException("unknown body encoding: encoding=" + encoding);
        }
        return encoding != Content.RAW;
    }

    /** The ID is a hash, so a site that is restored from old disks cannot reuse one. */
    public static long computeDictionaryId(byte[] dictionary) {
        return ByteBuffer.wrap(Checksums.createSha256().digest(dictionary)).getLong();
    }

    public static long readDictionaryId(ContentView compressed) {
        return new ByteReader(compressed.getBodyBuffer(), compressed.getBodyOffset(), compressed.getBodyBytes())
                .readLong();
    }

    /** Makes {@code content} view its raw body: in {@code reusableBuffer} if that has room, or else in an array of its size. */
    public void decompressBody(ContentView content, ZstdDictDecompress dictionary, byte[] reusableBuffer) {
        var reader = new ByteReader(content.getBodyBuffer(), content.getBodyOffset(), content.getBodyBytes());
        reader.skipBytes(Long.BYTES);
        int bodyBytes = reader.readVarInt();
        if (bodyBytes > Limits.MAX_BODY_BYTES) {
            throw new MalformedDataException("compressed body is too large: body_bytes=%d, limit=%d"
                    .formatted(bodyBytes, Limits.MAX_BODY_BYTES));
        }
        byte[] body = bodyBytes <= reusableBuffer.length ? reusableBuffer : new byte[bodyBytes];
        context.loadDict(dictionary);
        int actualBytes = context.decompressByteArray(
                body, 0, bodyBytes, reader.getBuffer(), reader.getPosition(), reader.getRemainingBytes());
        if (actualBytes != bodyBytes) {
            throw new MalformedDataException("compressed body has the wrong length: body_bytes=%d, expected=%d"
                    .formatted(actualBytes, bodyBytes));
        }
        content.replaceBody(Content.RAW, body, 0, bodyBytes);
    }

    @Override
    public void close() {
        context.close();
    }
}
