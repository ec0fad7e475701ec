package io.twinsite.storage.wal;

import io.twinsite.storage.EngineClock;
import io.twinsite.storage.StorageException;
import io.twinsite.storage.disk.Disk;
import io.twinsite.storage.disk.DiskClass;
import io.twinsite.storage.disk.DiskFile;
import io.twinsite.storage.disk.DiskFull;
import io.twinsite.storage.disk.DiskScheduler;
import io.twinsite.storage.disk.DiskWork;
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
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Owns the segment files. It prepares the next file in the background, by recycling an obsolete one or by writing
 * zeros, so that a commit only overwrites allocated blocks and its sync needs no file system journal commit. While the disk's
 * bandwidth limits the log, it only allocates most new files, because the zeros would take half of that.
 */
final class SegmentSet implements Closeable {
    static final int INITIAL_SEGMENT_NUMBER = 1;

    static final int MAX_SPARE_FILE_COUNT = 4;

    /** Garbage collection releases files in bursts. Replacing a deleted one would cost as many writes as filling it. */
    private static final int MAX_SPARE_FILE_COUNT_UNDER_LOAD = 24;

    private static final int LOAD_DURATION_TICKS = 3000;

    /** A full node retires up to this many segments at once, and may not get the space back if it deletes them. */
    private static final int MIN_SPARE_FILE_COUNT = 2;

    /** The next commits need the file that is being prepared, and a deletion holds the lock of that work. */
    private static final DiskWork WORK = DiskWork.ofUrgent(DiskClass.LOG_FILES);

    /** A commit may wait for one such write, so it is short. */
    private static final int ZERO_STEP_BYTES = 256 << 10;

    /** The disk limits the log if writing a file of zeros takes more than the inverse of this of the time that fills one. */
    private static final int MAX_ZEROING_SHARE_DIVISOR = 4;

    /** After this many files without zeros, the next one measures their time again. */
    private static final int MAX_UNZEROED_FILE_COUNT = 15;

    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentSet.class);

    private final ConcurrentSkipListSet<Integer> damagedNumbers = new ConcurrentSkipListSet<>();
    private final Disk disk;
    private final int segmentBytes;
    private final Executor preparationExecutor;
    private final ByteBuffer zeros;
    private final SharedFiles sharedFiles;
    private volatile DiskScheduler scheduler = new DiskScheduler(EngineClock.SYSTEM);
    private final ConcurrentSkipListMap<Integer, WalSegment> segments = new ConcurrentSkipListMap<>();

    /** The obsolete files. Only the holder of this object's monitor changes it. */
    private final ConcurrentLinkedDeque<Integer> spareNumbers = new ConcurrentLinkedDeque<>();

    private final AtomicInteger remainingLoadTicks = new AtomicInteger();
    private volatile boolean isSpaceAmple = true;
    private volatile boolean isSpaceScarce;

    // Only the holder of this object's monitor uses these.
    private long preparationStartNanos;
    private long zeroingNanos;
    private int unzeroedFileCount;

    /** Its result is false if it has deferred the allocation of the file. */
    private CompletableFuture<Boolean> preparation = CompletableFuture.completedFuture(true);

    private volatile CompletableFuture<Void> deletion = CompletableFuture.allOf();

    SegmentSet(Disk disk, int segmentBytes, Executor preparationExecutor) {
        this.disk = disk;
        this.segmentBytes = segmentBytes;
        this.preparationExecutor = preparationExecutor;
        this.zeros = disk.allocateWriteBuffer();
        this.sharedFiles = new SharedFiles(disk, this);
    }

    void setDiskScheduler(DiskScheduler newScheduler) {
        scheduler = newScheduler;
    }

    SharedFiles getSharedFiles() {
        return sharedFiles;
    }

    WalSegment openSegment(int number) throws IOException {
        var segment = new WalSegment(disk, sharedFiles.getFile(number));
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
        int ampleCount = remainingLoadTicks.get() > 0 ? MAX_SPARE_FILE_COUNT_UNDER_LOAD : MAX_SPARE_FILE_COUNT;
        return Math.max(0, spareNumbers.size() - (isSpaceAmple ? ampleCount : MIN_SPARE_FILE_COUNT));
    }

    /** Thread-safe. */
    void setSpaceAmple(boolean isAmple) {
        isSpaceAmple = isAmple;
    }

    /** While {@code isScarce}, a new file is allocated only when a commit needs it. Thread-safe. */
    void setSpaceScarce(boolean isScarce) {
        isSpaceScarce = isScarce;
    }

    /** Thread-safe. */
    boolean isSpaceScarce() {
        return isSpaceScarce;
    }

    /** Thread-safe. */
    void countTick() {
        remainingLoadTicks.updateAndGet(tickCount -> Math.max(0, tickCount - 1));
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
            LOGGER.warn("write-ahead log segment is damaged and will be retired: file={}", getFileName(number));
            sharedFiles.notifyDamage(number);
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
        sharedFiles.unshareFilesFrom(getNextNumber());
        prepareFile(getNextNumber(), firstNumber, /* mayAllocate= */ true);
        return startNextSegment(firstNumber, writeBuffer);
    }

    /** Runs {@code keeperSetter} between two preparations, and passes the files so far to the keeper. */
    void startSharing(Runnable keeperSetter) {
        waitForPreparation();
        keeperSetter.run();
        damagedNumbers.forEach(sharedFiles::notifyDamage);
        try {
            sharedFiles.shareFile(segments.lastKey());
            disk.syncDirectory();
        } catch (IOException exception) {
            throw new StorageException(
                    "cannot share write-ahead log segment: file=" + getFileName(segments.lastKey()), exception);
        }
        startPreparation();
    }

    /** Deletes a file that was truncated. Recycling it would need space, which a whole spare file does not. */
    synchronized void addSpareFile(int number) throws IOException {
        boolean isTruncated;
        try (DiskFile file = disk.openFile(getFileName(number))) {
            isTruncated = isBelowHalfSegment(file.getSizeBytes());
        }
        if (isTruncated) {
            disk.deleteFile(getFileName(number));
        } else {
            spareNumbers.add(number);
        }
    }

    /** Waits for the next segment's file, repeats its preparation if that lacked space, and returns whether it exists. */
    boolean completePreparation(boolean mayAllocate) {
        waitForPreparation();
        if (preparation.isCompletedExceptionally() && !DiskFull.isCauseOf(preparation.exceptionNow())) {
            throw StorageException.wrapFailure("segment preparation failed", preparation.exceptionNow());
        }
        if (!isPrepared()) {
            preparation =
                    CompletableFuture.completedFuture(prepareFile(getNextNumber(), getFirstNumber(), mayAllocate));
        }
        return isPrepared();
    }

    /** Returns whether a rotation would neither wait nor allocate a file. */
    boolean isPrepared() {
        return preparation.state() == Future.State.SUCCESS && preparation.resultNow();
    }

    /** Continues a deferred preparation once there is space or a spare file. */
    void resumePreparation() {
        if (preparation.state() == Future.State.SUCCESS
                && !preparation.resultNow()
                && (!isSpaceScarce || !spareNumbers.isEmpty())) {
            startPreparation();
        }
    }

    /** Thread-safe. */
    int getFirstNumber() {
        return segments.firstKey();
    }

    /** Starts a segment after the last, which is synced, and retires the segments below {@code requiredNumber}. */
    WalSegment startNextSegment(int requiredNumber, ByteBuffer writeBuffer) throws IOException {
        completePreparation(/* mayAllocate= */ true);
        int previousEndSector =
                segments.isEmpty() ? 0 : getSegment(segments.lastKey()).getEndSector();
        WalSegment segment = openSegment(getNextNumber());
        int firstNumber = Math.max(requiredNumber, segments.firstKey());
        byte[] header = new SegmentHeader(firstNumber, previousEndSector).encodeHeader();
        segment.appendCommit(List.of(ByteBuffer.wrap(header)), header.length, writeBuffer);
        segment.getFile().syncData();
        damagedNumbers.headSet(firstNumber).clear();
        remainingLoadTicks.set(sharedFiles.getFile(segment.getNumber()).isShared() ? LOAD_DURATION_TICKS : 0);
        while (segments.firstKey() < firstNumber) {
            closeSegment(segments.firstKey());
        }
        startPreparation();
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

    private int getNextNumber() {
        return segments.isEmpty() ? INITIAL_SEGMENT_NUMBER : segments.lastKey() + 1;
    }

    private void startPreparation() {
        int number = getNextNumber();
        int firstNumber = getFirstNumber();
        preparation = CompletableFuture.supplyAsync(
                () -> prepareFile(number, firstNumber, /* mayAllocate= */ !isSpaceScarce), preparationExecutor);
    }

    private void waitForPreparation() {
        preparation.exceptionally(_ -> false).join();
    }

    private synchronized void deleteOldestSpareFile() {
        if (countSurplusFiles() > 0) {
            String fileName = getFileName(spareNumbers.remove());
            try {
                long startNanos = scheduler.getClock().getNanos();
                disk.deleteFile(fileName);
                scheduler.finishStep(WORK, startNanos, segmentBytes);
            } catch (IOException exception) {
                // The next preparation lists the file again.
                LOGGER.warn("cannot delete an obsolete write-ahead log segment: file={}", fileName, exception);
            }
        }
    }

    /** Returns false if the file needs space that it may not take. */
    private synchronized boolean prepareFile(int number, int firstRequiredNumber, boolean mayAllocate) {
        try {
            sharedFiles.retireFilesBelow(firstRequiredNumber);
            List<LogFile> existingFiles = LogFile.listFiles(disk);
            spareNumbers.clear();
            for (LogFile file : existingFiles) {
                if (file.number() < firstRequiredNumber
                        && !sharedFiles.getFile(file.number()).isShared()) {
                    addSpareFile(file.number());
                }
            }
            boolean fileExists = existingFiles.contains(sharedFiles.getFile(number));
            if (!fileExists && !spareNumbers.isEmpty()) {
                disk.renameFile(getFileName(spareNumbers.remove()), getFileName(number));
            } else if (!fileExists && !mayAllocate) {
                return false;
            }
            extendOrDeleteFile(sharedFiles.getFile(number));
            sharedFiles.shareFile(number);
            disk.syncDirectory();
            return true;
        } catch (IOException exception) {
            throw new StorageException(
                    "cannot preallocate write-ahead log segment: file=" + getFileName(number), exception);
        }
    }

    private String getFileName(int number) {
        return sharedFiles.getFile(number).getName();
    }

    // A partial file would take the space of the flush and the compaction that release a whole one.
    private void extendOrDeleteFile(LogFile file) throws IOException {
        try {
            extendFile(file.getName());
        } catch (IOException exception) {
            if (DiskFull.isCauseOf(exception) && !file.isShared()) {
                disk.deleteFile(file.getName());
            }
            throw exception;
        }
    }

    private void extendFile(String fileName) throws IOException {
        try (DiskFile file = disk.openFile(fileName)) {
            // A commit that exceeds a segment extends its file, which would keep that size through every reuse.
            file.truncateTo(segmentBytes);
            long nowNanos = scheduler.getClock().getNanos();
            boolean isDiskBusy = zeroingNanos * MAX_ZEROING_SHARE_DIVISOR > nowNanos - preparationStartNanos;
            preparationStartNanos = nowNanos;
            boolean isNew = file.getSizeBytes() == 0;
            if (isNew && isDiskBusy && unzeroedFileCount < MAX_UNZEROED_FILE_COUNT && file.tryAllocate(segmentBytes)) {
                unzeroedFileCount++;
            } else {
                writeZeros(file);
                if (isNew) {
                    unzeroedFileCount = 0;
                    zeroingNanos = scheduler.getClock().getNanos() - nowNanos;
                }
            }
            file.syncData();
            // Reads may have cached the old content in large folios, which each small commit would dirty as a whole.
            file.evictPagesNow();
        }
    }

    private void writeZeros(DiskFile file) throws IOException {
        long alignedSize = file.getSizeBytes() / Disk.BLOCK_BYTES * Disk.BLOCK_BYTES;
        int stepBytes = Math.min(ZERO_STEP_BYTES, zeros.capacity());
        for (long position = alignedSize; position < segmentBytes; position += stepBytes) {
            long startNanos = scheduler.getClock().getNanos();
            int length = (int) Math.min(stepBytes, segmentBytes - position);
            file.writeUncached(position, zeros.clear().limit(length));
            scheduler.finishStep(WORK, startNanos, length);
        }
    }
}
