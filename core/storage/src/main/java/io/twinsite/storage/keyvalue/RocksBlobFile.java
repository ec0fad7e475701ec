package io.twinsite.storage.keyvalue;

import io.twinsite.storage.BitErrors;
import java.io.BufferedInputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One of RocksDB's blob files, for which it offers no verification. Between a header and a footer, each record has the
 * key's length (8 bytes), the value's length (8), an expiry (8), the masked CRC32C of these (4) and of the rest (4), the
 * key and the value.
 */
record RocksBlobFile(Path file) {
    private static final Logger LOGGER = LoggerFactory.getLogger(RocksBlobFile.class);
    private static final int FILE_HEADER_BYTES = 30;
    private static final int RECORD_HEADER_BYTES = 32;
    private static final int HEADER_CHECKSUM_OFFSET = 24;
    private static final int CONTENT_CHECKSUM_OFFSET = 28;
    private static final int FOOTER_BYTES = 32;
    private static final int MAGIC_NUMBER = 0x248F37;
    private static final int READ_BUFFER_BYTES = 256 << 10;

    /** Bounds the time that a failed read, perhaps on a shard thread, spends in search of the damaged record. */
    private static final long MAX_SEARCH_BYTES = 512L << 20;

    /** Corrects the oldest files, which a backlog reads first. RocksDB's error does not name the damaged one. */
    static void correctOldestFiles(Path directory) {
        File[] files = Objects.requireNonNullElse(
                directory.toFile().listFiles((_, name) -> name.endsWith(".blob")), new File[0]);
        Arrays.sort(files);
        long searchedBytes = 0;
        for (int index = 0; index < files.length && searchedBytes < MAX_SEARCH_BYTES; index++) {
            searchedBytes += files[index].length();
            new ProtectedFile(files[index].toPath()).repairFile();
            try {
                var _ = new RocksBlobFile(files[index].toPath()).tryCorrectRecords();
            } catch (IOException exception) {
                LOGGER.warn("cannot verify a blob file of RocksDB: file={}", files[index], exception);
            }
        }
    }

    /** Corrects flipped bits in place, and returns whether the file is complete and valid afterwards. */
    boolean tryCorrectRecords() throws IOException {
        long endOffset = Files.size(file) - FOOTER_BYTES;
        if (endOffset < FILE_HEADER_BYTES) {
            return false;
        }
        try (InputStream input = new BufferedInputStream(Files.newInputStream(file), READ_BUFFER_BYTES)) {
            ByteBuffer fileHeader = readBytes(input, FILE_HEADER_BYTES);
            boolean isIntact = fileHeader.limit() == FILE_HEADER_BYTES && fileHeader.getInt(0) == MAGIC_NUMBER;
            long offset = FILE_HEADER_BYTES;
            while (offset + RECORD_HEADER_BYTES <= endOffset) {
                ByteBuffer header = readBytes(input, RECORD_HEADER_BYTES);
                if (header.limit() < RECORD_HEADER_BYTES
                        || !tryCorrectBytes(
                                header.slice(0, HEADER_CHECKSUM_OFFSET),
                                offset,
                                header.getInt(HEADER_CHECKSUM_OFFSET))) {
                    return false;
                }
                int contentBytes = Math.toIntExact(header.getLong(0) + header.getLong(Long.BYTES));
                long contentOffset = offset + RECORD_HEADER_BYTES;
                offset = contentOffset + contentBytes;
                if (offset <= endOffset) {
                    var content = ByteBuffer.wrap(input.readNBytes(contentBytes));
                    isIntact &= tryCorrectBytes(content, contentOffset, header.getInt(CONTENT_CHECKSUM_OFFSET));
                }
            }
            return isIntact && offset == endOffset && isFooterValid(readBytes(input, FOOTER_BYTES), offset);
        }
    }

    // RocksDB reads no record of a file whose footer is invalid.
    private boolean isFooterValid(ByteBuffer footer, long offset) throws IOException {
        int checksumOffset = FOOTER_BYTES - Integer.BYTES;
        return footer.limit() == FOOTER_BYTES
                && tryCorrectBytes(footer.slice(0, checksumOffset), offset, footer.getInt(checksumOffset));
    }

    private static ByteBuffer readBytes(InputStream input, int byteCount) throws IOException {
        return ByteBuffer.wrap(input.readNBytes(byteCount)).order(ByteOrder.LITTLE_ENDIAN);
    }

    private boolean tryCorrectBytes(ByteBuffer bytes, long offset, int maskedChecksum) throws IOException {
        int syndrome = MaskedChecksum.computeSyndrome(maskedChecksum, bytes);
        if (syndrome == 0) {
            return true;
        }
        if (bytes.limit() > TableBlocks.MAX_BLOCK_BYTES || !BitErrors.tryCorrectBit(bytes.rewind(), syndrome)) {
            return false;
        }
        try (var channel = FileChannel.open(file, StandardOpenOption.WRITE, StandardOpenOption.DSYNC)) {
            LOGGER.error("correcting a flipped bit in RocksDB: file={}, offset={}", file, offset);
            return channel.write(bytes, offset) == bytes.limit();
        }
    }
}
