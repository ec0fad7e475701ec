package io.twinsite.storage.keyvalue;

import static io.twinsite.storage.disk.Disk.BLOCK_BYTES;
import static io.twinsite.storage.disk.Disk.SECTOR_BYTES;
import static io.twinsite.storage.disk.ParityStripe.ROW_BYTES;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.twinsite.files.Directories;
import io.twinsite.storage.disk.DiskFull;
import io.twinsite.storage.disk.ParityStripe;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One of RocksDB's append-only files, with a parity file of {@link ParityStripe}s that restores its damaged sectors in
 * place. Parity is redundant, so a failed read or a full disk is only logged. Any other failed write or sync throws
 * {@link FailedWriteException}.
 */
record ProtectedFile(Path file) {
    private static final Logger LOGGER = LoggerFactory.getLogger(ProtectedFile.class);
    private static final String DIRECTORY_NAME = "parity";
    private static final String SUFFIX = ".parity";

    @FunctionalInterface
    private interface FileOperation {
        void run() throws IOException;
    }

    /** Lists the files that have parity, including missing ones. */
    static List<ProtectedFile> listFiles(Path directory) {
        String[] names = directory.resolve(DIRECTORY_NAME).toFile().list((_, name) -> name.endsWith(SUFFIX));
        return Arrays.stream(Objects.requireNonNullElse(names, new String[0]))
                .map(name -> new ProtectedFile(directory.resolve(name.substring(0, name.length() - SUFFIX.length()))))
                .toList();
    }

    /** Deletes the parity of the missing files, other than {@code liveFiles}. */
    static void deleteObsoleteParity(Path directory, Set<Path> liveFiles) {
        listFiles(directory).stream()
                .filter(other -> !liveFiles.contains(other.file) && !Files.exists(other.file))
                .forEach(ProtectedFile::deleteParity);
    }

    Path getParityFile() {
        return file.resolveSibling(DIRECTORY_NAME).resolve(file.getFileName() + SUFFIX);
    }

    /** Returns whether the file has content, and a parity file of the length that its size requires. */
    boolean hasCompleteParity() {
        long fileBytes = file.toFile().length();
        return fileBytes > 0 && getParityFile().toFile().length() == getParityBytes(fileBytes);
    }

    /** Covers the bytes that were appended since the last call. */
    void extendParity() {
        runOperation("write the parity of", () -> writeParity(getLastStripeIndex(), false));
    }

    /** Also replaces the stripes that are damaged or cover removed bytes. The file must be known to be intact. */
    void renewParity() {
        runOperation("write the parity of", () -> writeParity(0, true));
    }

    void deleteParity() {
        runOperation("delete the parity of", () -> Files.delete(getParityFile()));
    }

    void repairFile() {
        repairRange(0, Long.MAX_VALUE);
    }

    /** Recreates the file if it is missing and its parity is a copy. The database must be closed. */
    void restoreIfMissing() {
        long parityBytes = getParityFile().toFile().length();
        if (!Files.exists(file)
                && parityBytes > 0
                && (isMirrored() || parityBytes <= ParityStripe.getEncodedBytes(ROW_BYTES))) {
            runOperation("recreate", () -> Files.createFile(file));
            repairFile();
        }
    }

    void repairTail() {
        repairRange(getLastStripeIndex() * getStripeBytes(), Long.MAX_VALUE);
    }

    /** Repairs the stripes that overlap [fromOffset, toOffset). */
    void repairRange(long fromOffset, long toOffset) {
        runOperation("repair", () -> {
            try (var parity = FileChannel.open(getParityFile());
                    var data = FileChannel.open(file, READ, WRITE)) {
                long lastIndex = Math.min(getLastStripeIndex(), (toOffset - 1) / getStripeBytes());
                var stripe = new ParityStripe();
                byte[] encoding = allocateEncoding();
                for (long index = fromOffset / getStripeBytes(); index <= lastIndex; index++) {
                    readStripe(parity, index, encoding, stripe);
                    repairStripe(data, index * getStripeBytes(), stripe);
                }
            }
        });
    }

    private void writeParity(long firstIndex, boolean isFileIntact) throws IOException {
        Path parityDirectory = file.resolveSibling(DIRECTORY_NAME);
        boolean isNew = !Files.exists(getParityFile());
        if (isNew) {
            Directories.createDirectories(parityDirectory);
        }
        try (var data = FileChannel.open(file);
                var parity = FileChannel.open(getParityFile(), CREATE, READ, WRITE)) {
            long sizeBytes = data.size();
            boolean isChanged = false;
            // A log has a stripe for every 64 KiB, so all of them share these buffers.
            var stripe = new ParityStripe();
            byte[] encoding = allocateEncoding();
            byte[] row = new byte[ROW_BYTES];
            for (long index = firstIndex; index * getStripeBytes() < sizeBytes; index++) {
                int byteCount = (int) Math.min(getStripeBytes(), sizeBytes - index * getStripeBytes());
                readStripe(parity, index, encoding, stripe);
                if (isFileIntact && stripe.getCoveredBytes() > byteCount) {
                    stripe.clear();
                }
                if (stripe.getCoveredBytes() < byteCount) {
                    if (!isChanged) {
                        // Parity covers only durable bytes, so that a repair never revives a write that a crash undid.
                        runSync(file, () -> data.force(false));
                        isChanged = true;
                    }
                    extendStripe(data, index * getStripeBytes(), stripe, byteCount, row);
                    var output = ByteBuffer.wrap(encoding);
                    stripe.writeTo(output);
                    writeBytes(getParityFile(), parity, getParityOffset(index), output.flip());
                }
            }
            if (isFileIntact) {
                parity.truncate(getParityBytes(sizeBytes));
            }
            if (isChanged) {
                runSync(getParityFile(), () -> parity.force(false));
            }
        }
        if (isNew) {
            try (var directory = FileChannel.open(parityDirectory)) {
                runSync(parityDirectory, () -> directory.force(true));
            }
        }
    }

    private static void extendStripe(
            FileChannel data, long stripeOffset, ParityStripe stripe, int totalBytes, byte[] row) throws IOException {
        while (stripe.getCoveredBytes() < totalBytes) {
            int rowOffset = stripe.getCoveredBytes() % ROW_BYTES;
            int byteCount = Math.min(ROW_BYTES - rowOffset, totalBytes - stripe.getCoveredBytes());
            Arrays.fill(row, (byte) 0);
            readBytes(
                    data,
                    stripeOffset + stripe.getCoveredBytes(),
                    ByteBuffer.wrap(row).slice(rowOffset, byteCount));
            stripe.appendBytes(row, byteCount);
        }
    }

    private void repairStripe(FileChannel data, long stripeOffset, ParityStripe stripe) throws IOException {
        byte[] bytes = new byte[Math.ceilDiv(stripe.getCoveredBytes(), SECTOR_BYTES) * SECTOR_BYTES];
        var covered = ByteBuffer.wrap(bytes, 0, stripe.getCoveredBytes());
        for (int offset = 0; offset < covered.limit(); offset += BLOCK_BYTES) {
            try {
                readBytes(data, stripeOffset + offset, sliceBlock(covered, offset));
            } catch (IOException _) {
                // The sectors of an unreadable block fail their checksums.
            }
        }
        BitSet damagedSectors = stripe.findDamagedSectors(bytes);
        // An obsolete file is renamed and then truncated, which may happen during the read.
        if (damagedSectors.isEmpty() || !Files.exists(file)) {
            return;
        }
        var restoredBlocks = new BitSet();
        var lostBlocks = new BitSet();
        damagedSectors.stream()
                .forEach(sector -> (stripe.tryRestoreSector(bytes, sector) ? restoredBlocks : lostBlocks)
                        .set(sector * SECTOR_BYTES / BLOCK_BYTES));
        restoredBlocks.andNot(lostBlocks);
        // The kernel would have to read an unreadable block in order to write a part of it.
        for (int block : restoredBlocks.stream().toArray()) {
            int offset = block * BLOCK_BYTES;
            writeBytes(file, data, stripeOffset + offset, sliceBlock(covered, offset));
        }
        runSync(file, () -> data.force(false));
        LOGGER.error(
                "a RocksDB file has damaged sectors: file={}, offset={}, restored_block_count={}, lost_block_count={}",
                file,
                stripeOffset + (long) damagedSectors.nextSetBit(0) * SECTOR_BYTES,
                restoredBlocks.cardinality(),
                lostBlocks.cardinality());
    }

    private byte[] allocateEncoding() {
        return new byte[ParityStripe.getEncodedBytes(getStripeBytes())];
    }

    private void readStripe(FileChannel parity, long index, byte[] encoding, ParityStripe target) throws IOException {
        Arrays.fill(encoding, (byte) 0);
        readBytes(parity, getParityOffset(index), ByteBuffer.wrap(encoding));
        target.readFrom(encoding);
    }

    // The parity of one row is a copy. Damage to a manifest or a log cannot be attributed to a partition.
    private boolean isMirrored() {
        String name = String.valueOf(file.getFileName());
        return name.startsWith("MANIFEST-") || name.endsWith(".log");
    }

    private int getStripeBytes() {
        return isMirrored() ? ROW_BYTES : ParityStripe.STRIPE_BYTES;
    }

    private long getLastStripeIndex() {
        return (getParityFile().toFile().length() - 1) / getParityOffset(1);
    }

    private long getParityOffset(long stripeIndex) {
        return stripeIndex * ParityStripe.getEncodedBytes(getStripeBytes());
    }

    private long getParityBytes(long fileBytes) {
        return ParityStripe.getParityBytes(fileBytes, getStripeBytes());
    }

    private void runOperation(String description, FileOperation operation) {
        try {
            operation.run();
        } catch (NoSuchFileException _) {
            // The file is obsolete, or has no parity yet.
        } catch (IOException exception) {
            LOGGER.warn("cannot {} a RocksDB file: file={}, cause={}", description, file, exception.toString());
        }
    }

    private static ByteBuffer sliceBlock(ByteBuffer bytes, int offset) {
        return bytes.slice(offset, Math.min(BLOCK_BYTES, bytes.limit() - offset));
    }

    /** Leaves the part of {@code target} unchanged that lies beyond the end of the file. */
    private static void readBytes(FileChannel channel, long offset, ByteBuffer target) throws IOException {
        int readBytes = 0;
        while (target.hasRemaining() && readBytes >= 0) {
            readBytes = channel.read(target, offset + target.position());
        }
    }

    private static void writeBytes(Path path, FileChannel channel, long offset, ByteBuffer source) throws IOException {
        try {
            while (source.hasRemaining()) {
                channel.write(source, offset + source.position());
            }
        } catch (IOException exception) {
            if (DiskFull.isCauseOf(exception)) {
                throw exception;
            }
            throw new FailedWriteException(path, exception);
        }
    }

    private static void runSync(Path path, FileOperation sync) {
        try {
            sync.run();
        } catch (IOException exception) {
            throw new FailedWriteException(path, exception);
        }
    }
}
