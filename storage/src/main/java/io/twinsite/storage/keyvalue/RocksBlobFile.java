package io.twinsite.storage.keyvalue;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * One of RocksDB's blob files, for which it offers no verification. Between a header and a footer, each record has the
 * key's length (8 bytes), the value's length (8), an expiry (8), the masked CRC32C of these (4) and of the rest (4), the
 * key and the value.
 */
record RocksBlobFile(Path file) {
    private static final int FILE_HEADER_BYTES = 30;
    private static final int RECORD_HEADER_BYTES = 32;
    private static final int HEADER_CHECKSUM_OFFSET = 24;
    private static final int CONTENT_CHECKSUM_OFFSET = 28;
    private static final int FOOTER_BYTES = 32;
    private static final int READ_BUFFER_BYTES = 256 << 10;

    /** Returns whether every complete record is valid. */
    boolean isIntact() throws IOException {
        long remainingBytes = Files.size(file) - FILE_HEADER_BYTES - FOOTER_BYTES;
        try (InputStream input = new BufferedInputStream(Files.newInputStream(file), READ_BUFFER_BYTES)) {
            input.skipNBytes(FILE_HEADER_BYTES);
            while (remainingBytes >= RECORD_HEADER_BYTES) {
                var header =
                        ByteBuffer.wrap(input.readNBytes(RECORD_HEADER_BYTES)).order(ByteOrder.LITTLE_ENDIAN);
                if (header.limit() < RECORD_HEADER_BYTES
                        || MaskedChecksum.computeSyndrome(
                                        header.getInt(HEADER_CHECKSUM_OFFSET), header.slice(0, HEADER_CHECKSUM_OFFSET))
                                != 0) {
                    return false;
                }
                int contentBytes = Math.toIntExact(header.getLong(0) + header.getLong(Long.BYTES));
                remainingBytes -= (long) RECORD_HEADER_BYTES + contentBytes;
                if (remainingBytes >= 0
                        && MaskedChecksum.computeSyndrome(
                                        header.getInt(CONTENT_CHECKSUM_OFFSET),
                                        ByteBuffer.wrap(input.readNBytes(contentBytes)))
                                != 0) {
                    return false;
                }
            }
            return true;
        }
    }
}
