package io.twinsite.storage.changes;

import io.twinsite.storage.FreeSpace;
import io.twinsite.storage.StorageException;
import io.twinsite.storage.disk.DiskClass;
import io.twinsite.storage.disk.DiskScheduler;
import io.twinsite.storage.disk.DiskWork;
import io.twinsite.storage.disk.MediaErrors;
import io.twinsite.storage.migration.RingReader;
import io.twinsite.storage.segment.FileDeleter;
import io.twinsite.storage.segment.SegmentDisk;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's files of changes. Any shard reads any file, so they outlast a change of the shard count. A failure only loses
 * changes, which the feed then replaces with a scan. Thread-safe; the monitor is never held during I/O.
 */
public final class ChangeFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(ChangeFiles.class);
    private static final String EXTENSION = ".blocks";
    private static final Pattern FILE_NAME = Pattern.compile("[0-9]{12}" + Pattern.quote(EXTENSION));

    /** The files take at most this fraction of the space that is free beside them. */
    private static final int FREE_SPACE_DIVISOR = 3;

    /** A file whose reads fail for this long counts as damaged, whatever the error. */
    private static final long READ_RETRY_TIMEOUT_NANOS = Duration.ofMinutes(1).toNanos();

    private final SegmentDisk disk;
    private final DiskScheduler scheduler;
    private final ChangeRetention retention;
    private final List<BlockFile> files = new ArrayList<>();

    /** The ring files of release 0.3.0. Every partition has stored its converted changes long before they expire. */
    private final List<BlockFile> ringFiles = new ArrayList<>();

    private final Map<Integer, List<Block>> recoveredBlocks = new HashMap<>();
    private FreeSpace freeSpace = FreeSpace.UNLIMITED;
    private long nextFileNumber;
    private long deletedFileCount;
    private @Nullable Long startNanos;

    /** The time since the first tick. The files of earlier runs count as written at 0, so no wall clock is needed. */
    private long nowNanos;

    /** Reads the directories of the existing files. */
    public ChangeFiles(SegmentDisk disk, DiskScheduler scheduler, ChangeRetention retention) {
        this.disk = disk;
        this.scheduler = scheduler;
        this.retention = retention;
        try {
            disk.listFiles().forEach(this::recoverFile);
        } catch (IOException exception) {
            LOGGER.warn("cannot list the recent changes: directory={}", disk.describeFile(""), exception);
        }
    }

    public synchronized void setFreeSpace(FreeSpace freeSpace) {
        this.freeSpace = freeSpace;
    }

    public synchronized long getDiskBytes() {
        return files.stream().mapToLong(file -> file.sizeBytes).sum();
    }

    /** Returns the blocks of {@code partition} that earlier runs wrote, oldest first, and forgets them. */
    synchronized List<Block> takeRecoveredBlocks(int partition) {
        return Objects.requireNonNullElseGet(recoveredBlocks.remove(partition), ArrayList::new);
    }

    synchronized long getDeletedFileCount() {
        return deletedFileCount;
    }

    synchronized void extendRetention(BlockFile file) {
        file.holdEndNanos = nowNanos + retention.period().toNanos();
    }

    /** Appends {@code batch} to the shard's {@code previousFile} or a new one. Returns that file, or null on a failure. */
    @Nullable
    BlockFile writeBatch(Batch batch, @Nullable BlockFile previousFile) {
        long startNanos = scheduler.getClock().getNanos();
        BlockFile file = beginWrite(previousFile);
        try (var output = disk.openSegmentFile(file.name)) {
            if (file.sizeBytes == 0) {
                output.truncateTo(0);
                disk.syncDirectory();
            }
            batch.writeTo(output, file, file.sizeBytes);
        } catch (IOException exception) {
            LOGGER.warn("cannot save the recent changes: file={}", disk.describeFile(file.name), exception);
            discardFailedWrite(file);
            return null;
        }
        endWrite(file, batch.computeSizeBytes(), batch.getBlockCount());
        scheduler.finishStep(DiskWork.ofUrgent(DiskClass.FLUSH), startNanos, batch.computeSizeBytes());
        return file;
    }

    /**
     * Returns the records of {@code block}, whose page has left memory, or null if they are lost.
     *
     * @throws UncheckedIOException if a later read may succeed, as after a lack of file descriptors
     */
    byte @Nullable [] readRecords(Block block) {
        BlockFile file = block.page().file;
        if (file == null || file.isDeleted) {
            return null;
        }
        try {
            byte[] records =
                    new FileReader(disk, file).readBytes(block.page().filePosition + block.offset(), block.sizeBytes());
            recordSuccessfulRead(file);
            if (block.matchesRecords(records)) {
                return records;
            }
            logUnreadableFile(file, new IOException("checksum mismatch: lastSequence=" + block.lastSequence()));
        } catch (IOException exception) {
            if (!isDamage(exception) && recordTransientFailure(file)) {
                throw new UncheckedIOException(exception);
            }
            if (!file.isDeleted) {
                logUnreadableFile(file, exception);
            }
        }
        return null;
    }

    /** Returns the content of a ring file of release 0.3.0; no bytes if it is absent or unreadable. */
    byte[] readRingFile(String name) {
        BlockFile file = findRingFile(name);
        if (file != null) {
            try {
                return new FileReader(disk, file).readBytes(0, Math.toIntExact(file.sizeBytes));
            } catch (IOException exception) {
                logUnreadableFile(file, exception);
            }
        }
        return new byte[0];
    }

    /** Removes the files that are no longer retained from the list, and returns them for {@link #deleteFiles}. */
    synchronized List<BlockFile> expireFiles(long monotonicNanos) {
        if (startNanos == null) {
            startNanos = monotonicNanos;
        }
        nowNanos = Math.max(nowNanos, monotonicNanos - startNanos);
        long expiryNanos = nowNanos - retention.period().toNanos();
        var expiredFiles = new ArrayList<BlockFile>();
        if (expiryNanos > 0) {
            expiredFiles.addAll(ringFiles);
            ringFiles.clear();
        }
        long totalBytes = 0;
        long blockCount = 0;
        for (BlockFile file : files) {
            totalBytes += file.sizeBytes;
            blockCount += file.blockCount;
            if (file.holdEndNanos > nowNanos) {
                expiryNanos = Math.min(expiryNanos, file.createdNanos);
            }
        }
        long maxBytes = freeSpace.isScarce()
                ? 0
                : freeSpace.usableBytes() / (FREE_SPACE_DIVISOR + 1) + totalBytes / (FREE_SPACE_DIVISOR + 1);
        files.sort(Comparator.comparingLong(file -> file.lastWriteNanos));
        while (!files.isEmpty() && !files.getFirst().isBeingWritten) {
            BlockFile oldest = files.getFirst();
            boolean isExpired = totalBytes - oldest.sizeBytes >= retention.minBytes()
                    && (oldest.lastWriteNanos < expiryNanos || totalBytes > maxBytes);
            if (!isExpired && blockCount <= retention.maxBlockCount()) {
                break;
            }
            totalBytes -= oldest.sizeBytes;
            blockCount -= oldest.blockCount;
            expiredFiles.add(files.removeFirst());
        }
        if (!expiredFiles.isEmpty()) {
            expiredFiles.forEach(file -> file.isDeleted = true);
            deletedFileCount += expiredFiles.size();
            recoveredBlocks
                    .values()
                    .forEach(blocks -> blocks.removeIf(block -> block.page().isLost()));
        }
        return expiredFiles;
    }

    void deleteFiles(List<BlockFile> expiredFiles) {
        for (BlockFile file : expiredFiles) {
            try {
                new FileDeleter(disk, scheduler).deleteFile(file.name, isSpaceScarce() || file.sizeBytes == 0 ? 1 : 0);
            } catch (StorageException exception) {
                LOGGER.warn("cannot delete expired changes: file={}", disk.describeFile(file.name), exception);
            }
        }
    }

    private synchronized boolean isSpaceScarce() {
        return freeSpace.isScarce();
    }

    private void recoverFile(String name) {
        var file = new BlockFile(name, 0);
        boolean hasBlocks = FILE_NAME.matcher(name).matches();
        if (hasBlocks) {
            nextFileNumber = Long.parseLong(name.substring(0, name.length() - EXTENSION.length())) + 1;
            files.add(file);
        } else if (RingReader.isRingFile(name)) {
            ringFiles.add(file);
        } else {
            return;
        }
        try (var input = disk.openSegmentFile(name)) {
            file.sizeBytes = input.getSizeBytes();
            if (hasBlocks) {
                Batch.readBatches(new FileReader(disk, file), file, (block, partition) -> {
                    file.blockCount++;
                    recoveredBlocks
                            .computeIfAbsent(partition, _ -> new ArrayList<>())
                            .add(block);
                });
            }
        } catch (IOException exception) {
            logUnreadableFile(file, exception);
        }
    }

    private synchronized @Nullable BlockFile findRingFile(String name) {
        return ringFiles.stream()
                .filter(file -> file.name.equals(name))
                .findAny()
                .orElse(null);
    }

    private synchronized BlockFile beginWrite(@Nullable BlockFile previousFile) {
        BlockFile file = previousFile;
        if (file == null || file.isDeleted || file.sizeBytes >= retention.fileBytes()) {
            file = new BlockFile("%012d%s".formatted(nextFileNumber++, EXTENSION), nowNanos);
            files.add(file);
        }
        file.isBeingWritten = true;
        file.lastWriteNanos = nowNanos;
        return file;
    }

    private synchronized void endWrite(BlockFile file, long sizeBytes, int blockCount) {
        file.isBeingWritten = false;
        file.lastWriteNanos = nowNanos;
        file.sizeBytes += sizeBytes;
        file.blockCount += blockCount;
    }

    // The bytes of a partial write would take space that no size accounts for.
    private void discardFailedWrite(BlockFile file) {
        try (var output = disk.openSegmentFile(file.name)) {
            output.truncateTo(file.sizeBytes);
        } catch (IOException exception) {
            LOGGER.warn("cannot truncate the recent changes: file={}", disk.describeFile(file.name), exception);
        }
        if (file.sizeBytes == 0) {
            removeFile(file);
            deleteFiles(List.of(file));
        }
        endWrite(file, 0, 0);
    }

    private synchronized void removeFile(BlockFile file) {
        files.remove(file);
    }

    private static boolean isDamage(IOException readFailure) {
        return readFailure instanceof EOFException
                || readFailure instanceof NoSuchFileException
                || MediaErrors.isFileDamage(readFailure);
    }

    private synchronized void recordSuccessfulRead(BlockFile file) {
        file.firstReadFailureNanos = null;
    }

    /** Returns whether the read should be repeated. */
    private synchronized boolean recordTransientFailure(BlockFile file) {
        if (file.firstReadFailureNanos == null) {
            file.firstReadFailureNanos = nowNanos;
        }
        return nowNanos - file.firstReadFailureNanos < READ_RETRY_TIMEOUT_NANOS;
    }

    private void logUnreadableFile(BlockFile file, IOException cause) {
        LOGGER.warn("cannot read the recent changes: file={}", disk.describeFile(file.name), cause);
    }
}
