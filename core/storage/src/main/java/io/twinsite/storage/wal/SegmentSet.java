package io.twinsite.storage.wal;

import io.twinsite.storage.StorageException;
import io.twinsite.storage.disk.Disk;
import io.twinsite.storage.disk.DiskFile;
import io.twinsite.storage.disk.DiskFull;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Owns the segment files. It prepares the next file in the background, by recycling an obsolete one or by writing
 * zeros, so that a commit only overwrites allocated blocks and its sync needs no file system journal commit.
 */
final class SegmentSet implements Closeable {
    static final int INITIAL_SEGMENT_NUMBER = 1;

    static final int MAX_SPARE_FILE_COUNT = 4;

    /** A commit may wait for one such write, so it is short. */
    private static final int ZERO_STEP_BYTES = 256 << 10;

    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentSet.class);

    private final ConcurrentSkipListSet<Integer> damagedNumbers = new ConcurrentSkipListSet<>();
    private final Disk disk;
    private final int segmentBytes;
    private final Executor preparationExecutor;
    private final ByteBuffer zeros;
    private final ConcurrentSkipListMap<Integer, WalSegment> segments = new ConcurrentSkipListMap<>();

    /** The obsolete files. Only the holder of this object's monitor changes it. */
    private final ConcurrentLinkedDeque<Integer> spareNumbers = new ConcurrentLinkedDeque<>();

    private CompletableFuture<Void> preparation = CompletableFuture.allOf();
    private volatile CompletableFuture<Void> deletion = CompletableFuture.allOf();

    SegmentSet(Disk disk, int segmentBytes, Executor preparationExecutor) {
        this.disk = disk;
        this.segmentBytes = segmentBytes;
        this.preparationExecutor = preparationExecutor;
        this.zeros = disk.allocateWriteBuffer();
    }

    WalSegment openSegment(int number) throws IOException {
        var segment = new WalSegment(disk, number);
        segments.put(number, segment);
        return segment;
    }

    /** Thread-safe. */
    WalSegment getSegment(int number) {
        return Objects.requireNonNull(segments.get(number), () -> "segment is not open: number=" + number);
    }

    /** Thread-safe. */
    int getSegmentCount() {
        return segments.size();
    }

    /** Returns the size of the open segments' commits without their padding. Thread-safe. */
    long getPayloadBytes() {
        return segments.values().stream().mapToLong(WalSegment::getPayloadBytes).sum();
    }

    /** Returns the number of obsolete files that will be deleted instead of recycled. Thread-safe. */
    int countSurplusFiles() {
        return Math.max(0, spareNumbers.size() - MAX_SPARE_FILE_COUNT);
    }

    /** Starts to delete one surplus file, unless a deletion is running. One thread may call it. */
    void deleteSurplusFile() {
        if (deletion.isDone() && countSurplusFiles() > 0) {
            deletion = CompletableFuture.runAsync(this::deleteOldestSpareFile, preparationExecutor);
        }
    }

    /** Frees the prefetched pages of a segment, if it is open. Thread-safe. */
    void evictPages(int number) {
        WalSegment segment = segments.get(number);
        if (segment != null) {
            segment.getPrefetch().evictPages();
        }
    }

    /** Returns the first open segment from {@code minNumber} on. Thread-safe. */
    @Nullable
    WalSegment findSegment(int minNumber) {
        var entry = segments.ceilingEntry(minNumber);
        return entry == null ? null : entry.getValue();
    }

    /** Marks a segment to be retired early. Thread-safe. */
    void recordDamage(int number) {
        if (damagedNumbers.add(number)) {
            LOGGER.warn(
                    "write-ahead log segment is damaged and will be retired: file={}", WalSegment.getFileName(number));
        }
    }

    /** Returns the highest number of a damaged segment that is not retired, or 0. Thread-safe. */
    int getLastDamagedNumber() {
        return Objects.requireNonNullElse(damagedNumbers.floor(Integer.MAX_VALUE), 0);
    }

    void closeSegment(int number) throws IOException {
        // The scrubber would otherwise take its failed read of a closed segment for damage.
        Objects.requireNonNull(segments.remove(number)).close();
    }

    /** Starts the first segment of this process. No sector is ever written twice under one segment number. */
    WalSegment startInitialSegment(ByteBuffer writeBuffer) throws IOException {
        int firstNumber = segments.isEmpty() ? INITIAL_SEGMENT_NUMBER : segments.firstKey();
        // Nothing is appended to a recovered segment, and a process may end before it can retire one.
        for (WalSegment segment : segments.values()) {
            if (!damagedNumbers.contains(segment.getNumber())) {
                truncateIfMostlyUnused(segment);
            }
        }
        prepareFile(getNextNumber(), firstNumber);
        return startNextSegment(firstNumber, writeBuffer);
    }

    /** Waits for the next segment's file, and repeats its preparation if that failed for lack of space. */
    void completePreparation() {
        waitForPreparation();
        if (preparation.isCompletedExceptionally()) {
            if (!DiskFull.isCauseOf(preparation.exceptionNow())) {
                throw StorageException.wrapFailure("segment preparation failed", preparation.exceptionNow());
            }
            prepareFile(getNextNumber(), getFirstNumber());
            preparation = CompletableFuture.allOf();
        }
    }

    /** Thread-safe. */
    int getFirstNumber() {
        return segments.firstKey();
    }

    /** Starts a segment after the last, which is synced, and retires the segments below {@code requiredNumber}. */
    WalSegment startNextSegment(int requiredNumber, ByteBuffer writeBuffer) throws IOException {
        completePreparation();
        int previousEndSector =
                segments.isEmpty() ? 0 : getSegment(segments.lastKey()).getEndSector();
        WalSegment segment = openSegment(getNextNumber());
        int firstNumber = Math.max(requiredNumber, segments.firstKey());
        byte[] header = new SegmentHeader(firstNumber, previousEndSector).encodeHeader();
        segment.appendCommit(List.of(ByteBuffer.wrap(header)), header.length, writeBuffer);
        segment.getFile().syncData();
        damagedNumbers.headSet(firstNumber).clear();
        while (segments.firstKey() < firstNumber) {
            closeSegment(segments.firstKey());
        }
        preparation = CompletableFuture.runAsync(
                () -> prepareFile(segment.getNumber() + 1, firstNumber), preparationExecutor);
        return segment;
    }

    @Override
    public void close() throws IOException {
        waitForPreparation();
        deletion.join();
        while (!segments.isEmpty()) {
            closeSegment(segments.firstKey());
        }
    }

    private void truncateIfMostlyUnused(WalSegment segment) throws IOException {
        long usedBytes = Sector.getFilePosition(segment.getEndSector());
        if (isBelowHalfSegment(usedBytes)) {
            segment.getFile().truncateTo(usedBytes);
        }
    }

    private boolean isBelowHalfSegment(long sizeBytes) {
        return sizeBytes < segmentBytes / 2;
    }

    /** Deletes an obsolete file that was truncated. Recycling it would need space, which a whole spare file does not. */
    private boolean deleteIfTruncated(int number) throws IOException {
        try (DiskFile file = disk.openFile(WalSegment.getFileName(number))) {
            if (!isBelowHalfSegment(file.getSizeBytes())) {
                return false;
            }
        }
        disk.deleteFile(WalSegment.getFileName(number));
        return true;
    }

    private int getNextNumber() {
        return segments.isEmpty() ? INITIAL_SEGMENT_NUMBER : segments.lastKey() + 1;
    }

    private void waitForPreparation() {
        preparation.exceptionally(_ -> null).join();
    }

    private synchronized void deleteOldestSpareFile() {
        if (countSurplusFiles() > 0) {
            String fileName = WalSegment.getFileName(spareNumbers.remove());
            try {
                disk.deleteFile(fileName);
            } catch (IOException exception) {
                // The next preparation lists the file again.
                LOGGER.warn("cannot delete an obsolete write-ahead log segment: file={}", fileName, exception);
            }
        }
    }

    private synchronized void prepareFile(int number, int firstRequiredNumber) {
        String fileName = WalSegment.getFileName(number);
        try {
            List<Integer> existingNumbers = WalSegment.listNumbers(disk);
            boolean fileExists = existingNumbers.contains(number);
            spareNumbers.clear();
            for (int existingNumber : existingNumbers) {
                if (existingNumber < firstRequiredNumber && !deleteIfTruncated(existingNumber)) {
                    spareNumbers.add(existingNumber);
                }
            }
            if (!fileExists && !spareNumbers.isEmpty()) {
                disk.renameFile(WalSegment.getFileName(spareNumbers.remove()), fileName);
            }
            extendFile(fileName);
            disk.syncDirectory();
        } catch (IOException exception) {
            throw new StorageException("cannot preallocate write-ahead log segment: file=" + fileName, exception);
        }
    }

    private void extendFile(String fileName) throws IOException {
        try (DiskFile file = disk.openFile(fileName)) {
            // A commit that exceeds a segment extends its file, which would keep that size through every reuse.
            file.truncateTo(segmentBytes);
            long alignedSize = file.getSizeBytes() / Disk.BLOCK_BYTES * Disk.BLOCK_BYTES;
            int stepBytes = Math.min(ZERO_STEP_BYTES, zeros.capacity());
            for (long position = alignedSize; position < segmentBytes; position += stepBytes) {
                file.writeBlocks(position, zeros.clear().limit((int) Math.min(stepBytes, segmentBytes - position)));
            }
            file.syncData();
        }
    }
}
