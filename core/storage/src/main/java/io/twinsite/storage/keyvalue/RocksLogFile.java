package io.twinsite.storage.keyvalue;

import io.twinsite.storage.BitErrors;
import io.twinsite.storage.StorageException;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One of RocksDB's logs or manifests. RocksDB cannot read past a damaged record, and a record covers many partitions.
 *
 * <p>The file consists of 32 KiB blocks of records: a masked CRC32C of the type and the payload (4 bytes), the payload's
 * length (2), the type (1) and the payload. A longer payload is split into fragments.
 */
record RocksLogFile(Path file) {
    private static final int BLOCK_BYTES = 32 << 10;
    private static final int TYPE_OFFSET = 6;
    private static final int HEADER_BYTES = 7;
    private static final int HEAD_BYTES = 64;
    private static final int FULL_TYPE = 1;
    private static final int FIRST_TYPE = 2;
    private static final int LAST_TYPE = 4;

    static List<RocksLogFile> listFiles(Path directory) {
        File[] files = directory.toFile().listFiles((_, name) -> name.matches("[0-9]+\\.log|MANIFEST-[0-9]+"));
        return Arrays.stream(Objects.requireNonNullElse(files, new File[0]))
                .map(file -> new RocksLogFile(file.toPath()))
                .toList();
    }

    /** Lists the logs from {@code minNumber} on, oldest first. */
    static List<RocksLogFile> listLogs(Path directory, long minNumber) {
        return listFiles(directory).stream()
                .filter(file -> !file.isManifest() && file.getNumber() >= minNumber)
                .sorted(Comparator.comparingLong(RocksLogFile::getNumber))
                .toList();
    }

    boolean isManifest() {
        return !file.toString().endsWith(".log");
    }

    long getNumber() {
        return Long.parseLong(String.valueOf(file.getFileName()).replaceAll("[^0-9]", ""));
    }

    /** Passes the first bytes of each complete payload before the first invalid record, and returns where they end. */
    long readRecordHeads(Consumer<ByteBuffer> headConsumer) throws IOException {
        long validBytes = 0;
        var head = ByteBuffer.allocate(HEAD_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        try (var channel = FileChannel.open(file)) {
            long sizeBytes = channel.size();
            for (long position = 0; position < sizeBytes; position += BLOCK_BYTES) {
                ByteBuffer block = readBlock(channel, position, sizeBytes);
                for (int offset = 0; offset + HEADER_BYTES <= block.limit(); offset = getEndOffset(block, offset)) {
                    if (!isValidRecord(block, offset)) {
                        return validBytes;
                    }
                    int type = block.get(offset + TYPE_OFFSET);
                    if (type == FULL_TYPE || type == FIRST_TYPE) {
                        head.clear();
                    }
                    ByteBuffer payload = slicePayload(block, offset);
                    head.put(payload.limit(Math.min(payload.limit(), head.remaining())));
                    if (type == FULL_TYPE || type == LAST_TYPE) {
                        headConsumer.accept(head.flip());
                        validBytes = position + getEndOffset(block, offset);
                    }
                }
            }
        }
        return validBytes;
    }

    /** Returns the payload of the first record, or null if that is invalid. */
    @Nullable
    ByteBuffer readFirstFragment() throws IOException {
        try (var channel = FileChannel.open(file)) {
            ByteBuffer block = readBlock(channel, 0, channel.size());
            return block.limit() >= HEADER_BYTES && isValidRecord(block, 0) ? slicePayload(block, 0) : null;
        }
    }

    void syncIfPresent() throws IOException {
        try (var channel = FileChannel.open(file)) {
            channel.force(false);
        } catch (NoSuchFileException _) {
            // RocksDB deletes obsolete files in the background.
        }
    }

    /** Returns whether every record is valid. The last may be incomplete if {@code isBeingWritten}. */
    boolean isIntact(boolean isBeingWritten) throws IOException {
        try (var channel = FileChannel.open(file)) {
            long sizeBytes = channel.size();
            for (long position = 0; position < sizeBytes; position += BLOCK_BYTES) {
                ByteBuffer block = readBlock(channel, position, sizeBytes);
                int offset = findInvalidRecord(block, 0);
                if (offset >= 0) {
                    int endOffset = getEndOffset(block, offset);
                    return isBeingWritten && endOffset > block.limit() && endOffset <= BLOCK_BYTES;
                }
            }
            return true;
        }
    }

    /** Corrects each record that has one flipped bit, and returns their number. The database must be closed. */
    int correctFlippedBits() {
        int correctedCount = 0;
        try (var channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            for (long position = 0; position < channel.size(); position += BLOCK_BYTES) {
                ByteBuffer block = readBlock(channel, position, channel.size());
                int offset = findInvalidRecord(block, 0);
                while (offset >= 0 && tryCorrectRecord(block, offset)) {
                    ByteBuffer record = block.slice(offset, getEndOffset(block, offset) - offset);
                    while (record.hasRemaining()) {
                        channel.write(record, position + offset + record.position());
                    }
                    channel.force(false);
                    correctedCount++;
                    offset = findInvalidRecord(block, offset);
                }
            }
        } catch (IOException exception) {
            throw new StorageException("cannot correct a RocksDB log: file=" + file, exception);
        }
        return correctedCount;
    }

    /** Removes everything from the first invalid or incomplete record on. The database must be closed. */
    void truncateInvalidRecords() {
        try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.truncate(readRecordHeads(_ -> {})).force(true);
        } catch (IOException exception) {
            throw new StorageException("cannot truncate a RocksDB log: file=" + file, exception);
        }
    }

    private static ByteBuffer readBlock(FileChannel channel, long position, long sizeBytes) throws IOException {
        var block = ByteBuffer.allocate((int) Math.min(BLOCK_BYTES, sizeBytes - position));
        int readBytes = 0;
        while (block.hasRemaining() && readBytes >= 0) {
            readBytes = channel.read(block, position + block.position());
        }
        return block.flip().order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Returns the offset of the first invalid record from {@code fromOffset} on, or -1. */
    private static int findInvalidRecord(ByteBuffer block, int fromOffset) {
        for (int offset = fromOffset; offset + HEADER_BYTES <= block.limit(); offset = getEndOffset(block, offset)) {
            if (!isValidRecord(block, offset)) {
                return offset;
            }
        }
        return -1;
    }

    private static boolean tryCorrectRecord(ByteBuffer block, int offset) {
        for (int bitIndex = offset * Byte.SIZE; bitIndex < (offset + TYPE_OFFSET) * Byte.SIZE; bitIndex++) {
            BitErrors.flipBit(block, bitIndex);
            if (isValidRecord(block, offset)) {
                return true;
            }
            BitErrors.flipBit(block, bitIndex);
        }
        return getEndOffset(block, offset) <= block.limit()
                && BitErrors.tryCorrectBit(sliceCheckedBytes(block, offset), computeSyndrome(block, offset));
    }

    private static boolean isValidRecord(ByteBuffer block, int offset) {
        return getEndOffset(block, offset) <= block.limit() && computeSyndrome(block, offset) == 0;
    }

    private static int computeSyndrome(ByteBuffer block, int offset) {
        return MaskedChecksum.computeSyndrome(block.getInt(offset), sliceCheckedBytes(block, offset));
    }

    private static ByteBuffer sliceCheckedBytes(ByteBuffer block, int offset) {
        return block.slice(offset + TYPE_OFFSET, getEndOffset(block, offset) - offset - TYPE_OFFSET);
    }

    private static ByteBuffer slicePayload(ByteBuffer block, int offset) {
        return block.slice(offset + HEADER_BYTES, getEndOffset(block, offset) - offset - HEADER_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN);
    }

    private static int getEndOffset(ByteBuffer block, int offset) {
        return offset + HEADER_BYTES + Short.toUnsignedInt(block.getShort(offset + Integer.BYTES));
    }
}
