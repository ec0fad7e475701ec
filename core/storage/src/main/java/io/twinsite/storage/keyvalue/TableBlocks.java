package io.twinsite.storage.keyvalue;

import io.twinsite.storage.BitErrors;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Corrects the damage that a read meets, in place: a flipped bit from its checksum, and more from parity. A block of
 * small records covers many partitions, so without this the damage of three nodes could meet in one partition.
 */
final class TableBlocks {
    private static final Logger LOGGER = LoggerFactory.getLogger(TableBlocks.class);

    /** RocksDB names a damaged block only in its message. Type 1 is CRC32C. */
    private static final Pattern CHECKSUM_MISMATCH =
            Pattern.compile("block checksum mismatch: stored[^=]*= (?<checksum>\\d+), computed = \\d+, type = 1 +"
                    + "in (?<file>.+?\\.sst) offset (?<offset>\\d+) size (?<size>\\d+)");

    private static final Pattern FILE_NAME = Pattern.compile("[0-9]+\\.(sst|blob)");
    private static final Pattern BLOB_DAMAGE = Pattern.compile("(?i)blob");

    /** Bounds the probability that {@link BitErrors} mistakes other damage for one bit. Covers a full chunk of a backlog. */
    static final int MAX_BLOCK_BYTES = 68 << 10;

    static final int COMPRESSION_TYPE_BYTES = 1;

    private TableBlocks() {}

    /** An operation on RocksDB that changes nothing if it fails. */
    @FunctionalInterface
    interface Read<T extends @Nullable Object> {
        T run() throws RocksDBException;
    }

    /** Runs {@code read} on the database in {@code directory}, and repeats it after each correction. */
    static <T extends @Nullable Object> T readCorrected(Path directory, Read<T> read) throws RocksDBException {
        return readCorrected(directory, new HashSet<>(), read);
    }

    /** A correction may read whole files, so none is tried again for a message in {@code uncorrectableErrors}. */
    static <T extends @Nullable Object> T readCorrected(Path directory, Set<String> uncorrectableErrors, Read<T> read)
            throws RocksDBException {
        String previousMessage = null;
        while (true) {
            try {
                return read.run();
            } catch (RocksDBException failure) {
                String message = String.valueOf(failure.getMessage());
                if (message.equals(previousMessage)
                        || uncorrectableErrors.contains(message)
                        || !tryCorrectCause(directory, failure)) {
                    uncorrectableErrors.add(message);
                    throw failure;
                }
                previousMessage = message;
            }
        }
    }

    /** Returns whether the operation that ended with {@code failure} may now succeed. */
    private static boolean tryCorrectCause(Path directory, Exception failure) {
        String message = String.valueOf(failure.getMessage());
        if (!RocksStore.isDamage(failure)) {
            return false;
        }
        var mismatch = CHECKSUM_MISMATCH.matcher(message);
        var fileName = FILE_NAME.matcher(message);
        if (mismatch.find()) {
            Path file = Path.of(mismatch.group("file"));
            long offset = Long.parseLong(mismatch.group("offset"));
            long sizeBytes = Long.parseLong(mismatch.group("size"));
            var protectedFile = new ProtectedFile(file);
            // The stored checksum may be damaged too, so the repair from parity follows the correction.
            var _ = tryCorrectBlock(file, offset, sizeBytes, Integer.parseUnsignedInt(mismatch.group("checksum")));
            protectedFile.repairRange(offset, offset + sizeBytes + COMPRESSION_TYPE_BYTES + Integer.BYTES);
        } else if (fileName.find()) {
            new ProtectedFile(directory.resolve(fileName.group())).repairFile();
        } else if (BLOB_DAMAGE.matcher(message).find()) {
            RocksBlobFile.correctOldestFiles(directory);
        } else {
            return false;
        }
        return true;
    }

    /** Returns whether the block is now intact. */
    static synchronized boolean tryCorrectBlock(Path path, long offset, long sizeBytes, int expectedChecksum) {
        if (sizeBytes > MAX_BLOCK_BYTES) {
            return false;
        }
        var block = ByteBuffer.allocate((int) sizeBytes + COMPRESSION_TYPE_BYTES);
        try (var channel =
                FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE, StandardOpenOption.DSYNC)) {
            if (channel.read(block, offset) != block.capacity()) {
                return false;
            }
            var checksum = new CRC32C();
            checksum.update(block.flip());
            int syndrome = expectedChecksum ^ (int) checksum.getValue();
            // Another thread may have corrected the block since the failure.
            if (syndrome == 0) {
                return true;
            }
            if (!BitErrors.tryCorrectBit(block.rewind(), syndrome)
                    || channel.write(block, offset) != block.capacity()) {
                return false;
            }
            LOGGER.error("corrected a flipped bit in RocksDB: file={}, offset={}", path, offset);
            return true;
        } catch (IOException exception) {
            LOGGER.warn("cannot correct a block of RocksDB: file={}, offset={}", path, offset, exception);
            return false;
        }
    }
}
