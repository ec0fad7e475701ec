package io.twinsite.partition.compression;

import static io.twinsite.model.BodyDecompressor.BLOCK_BYTES;
import static io.twinsite.model.BodyDecompressor.MAX_BLOCK_RATIO;

import io.twinsite.model.BodyDecompressor;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Limits;
import org.jspecify.annotations.Nullable;

/**
 * Compresses one large body a block at a time, so that a shard can serve other requests in between. The result has {@link
 * BodyDecompressor#BLOCK_ENCODING}, and needs no dictionary.
 */
public final class BlockCompression {
    /** No body in this format is smaller. */
    public static final int MIN_STORED_BYTES = BodyCompressor.MAX_BODY_BYTES / MAX_BLOCK_RATIO;

    /** A body stays raw as soon as its blocks so far have shrunk by less than the inverse of this. */
    private static final int MIN_SAVING_DIVISOR = 8;

    private final BodyCompressor compressor;
    private final byte[] body;
    private final ByteWriter output;
    private int compressedLength;

    public BlockCompression(BodyCompressor compressor, byte[] body) {
        this.compressor = compressor;
        this.body = body;
        this.output = new ByteWriter(BLOCK_BYTES);
        output.writeVarLong(body.length);
    }

    /** Returns whether a body is too large for {@link BodyCompressor}'s format. */
    public static boolean isSizeSupported(int bodyBytes) {
        return bodyBytes > BodyCompressor.MAX_BODY_BYTES && bodyBytes <= Limits.MAX_BODY_BYTES;
    }

    /** Compresses the next block, and returns whether {@link #finishBody} may be called. */
    public boolean compressBlock() {
        int length = Math.min(BLOCK_BYTES, body.length - compressedLength);
        compressor.compressBlock(body, compressedLength, length, output);
        compressedLength += length;
        return compressedLength == body.length || !isShrinking();
    }

    /** Returns the compressed body, or null if it should stay raw. */
    public byte @Nullable [] finishBody() {
        if (!isShrinking()) {
            return null;
        }
        var result = new byte[Math.max(output.getSize(), Math.ceilDiv(body.length, MAX_BLOCK_RATIO))];
        System.arraycopy(output.getBuffer(), 0, result, 0, output.getSize());
        return result;
    }

    /** Compresses all remaining blocks, and returns the result of {@link #finishBody}. */
    public byte @Nullable [] compressBody() {
        boolean isFinished = false;
        while (!isFinished) {
            isFinished = compressBlock();
        }
        return finishBody();
    }

    private boolean isShrinking() {
        return output.getSize() <= compressedLength - compressedLength / MIN_SAVING_DIVISOR;
    }
}
