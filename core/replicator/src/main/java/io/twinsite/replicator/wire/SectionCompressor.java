package io.twinsite.replicator.wire;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.twinsite.model.ByteReader;
import io.twinsite.model.MalformedDataException;

/** Compresses and decompresses message sections with reused zstd contexts, which hold native memory. */
public final class SectionCompressor implements AutoCloseable {
    private static final int ZSTD_LEVEL = 1;

    private final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(ZSTD_LEVEL);
    private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();

    /** Grows to the bound of the largest frame, which holds at most one fragment or batch beyond its limit. */
    private byte[] output = {};

    /** Returns the compressed bytes, which start their array and are valid until the next call. */
    ByteReader compressSection(byte[] section, int length) {
        int maxBytes = Math.toIntExact(Zstd.compressBound(length));
        if (output.length < maxBytes) {
            output = new byte[Math.max(maxBytes, 2 * output.length)];
        }
        return new ByteReader(output, 0, compressor.compressByteArray(output, 0, output.length, section, 0, length));
    }

    byte[] decompressSection(byte[] buffer, int offset, int length, int expectedLength) {
        if (expectedLength > WireFormat.MAX_DECOMPRESSED_BYTES) {
            throw new MalformedDataException("message section is too large: length=%d, limit=%d"
                    .formatted(expectedLength, WireFormat.MAX_DECOMPRESSED_BYTES));
        }
        var section = new byte[expectedLength];
        int actualLength;
        try {
            actualLength = length == 0
                    ? 0
                    : decompressor.decompressByteArray(section, 0, expectedLength, buffer, offset, length);
        } catch (ZstdException exception) {
            throw new MalformedDataException("message section is not valid zstd: " + exception.getMessage());
        }
        if (actualLength != expectedLength) {
            throw new MalformedDataException(
                    "message section is truncated: length=%d, expected=%d".formatted(actualLength, expectedLength));
        }
        return section;
    }

    @Override
    public void close() {
        compressor.close();
        decompressor.close();
    }
}
