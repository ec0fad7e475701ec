package io.twinsite.storage.keyvalue;

import io.twinsite.model.ByteReader;
import io.twinsite.model.MalformedDataException;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Objects;

/**
 * Corrects a flipped bit in the properties block of a table file. RocksDB parses that block before it verifies it, so
 * its error names no block, and the whole file would be lost.
 *
 * <p>The file ends with the properties, the metaindex that locates them, and a footer.
 */
final class TableProperties {
    private static final int TAIL_BYTES = 8 << 10;
    private static final int FOOTER_BYTES = 53;
    private static final int FOOTER_SALT_OFFSET = 9;
    private static final int CRC32C_TYPE = 1;
    private static final String METAINDEX_KEY = "rocksdb.properties";

    private TableProperties() {}

    /** The database must be closed. */
    static void correctFiles(Path directory) {
        File[] files = directory.toFile().listFiles((_, name) -> name.endsWith(".sst"));
        for (File file : Objects.requireNonNullElse(files, new File[0])) {
            try {
                correctFile(file.toPath());
            } catch (IOException | MalformedDataException _) {
                // RocksDB reports the damage, unless the file is an unfinished one that it does not need.
            }
        }
    }

    private static void correctFile(Path file) throws IOException {
        byte[] bytes;
        long tailOffset;
        try (var channel = FileChannel.open(file)) {
            tailOffset = Math.max(0, channel.size() - TAIL_BYTES);
            bytes = new byte[(int) (channel.size() - tailOffset)];
            if (bytes.length < FOOTER_BYTES || channel.read(ByteBuffer.wrap(bytes), tailOffset) != bytes.length) {
                return;
            }
        }
        int footerIndex = bytes.length - FOOTER_BYTES;
        int keyIndex = new String(bytes, StandardCharsets.ISO_8859_1).lastIndexOf(METAINDEX_KEY);
        if (bytes[footerIndex] != CRC32C_TYPE || keyIndex < 0) {
            return;
        }
        int handleIndex = keyIndex + METAINDEX_KEY.length();
        var handle = new ByteReader(bytes, handleIndex, bytes.length - handleIndex);
        long offset = handle.readVarLong();
        int sizeBytes = handle.readVarInt();
        long checksumIndex = offset - tailOffset + sizeBytes + TableBlocks.COMPRESSION_TYPE_BYTES;
        if (offset >= tailOffset && checksumIndex >= 0 && checksumIndex < keyIndex) {
            var tail = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
            // Each stored checksum is offset by a value that depends on the file and the block's position.
            int salt = tail.getInt(footerIndex + FOOTER_SALT_OFFSET) ^ ((int) offset + (int) (offset >>> Integer.SIZE));
            int checksum = MaskedChecksum.unmaskChecksum(tail.getInt((int) checksumIndex) - salt);
            var _ = TableBlocks.tryCorrectBlock(file, offset, sizeBytes, checksum);
        }
    }
}
