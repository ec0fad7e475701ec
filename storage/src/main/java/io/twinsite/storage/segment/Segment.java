package io.twinsite.storage.segment;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.EngineClock;
import io.twinsite.storage.StorageException;
import io.twinsite.storage.disk.DiskFull;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One file of records. A single thread fills and reads it in a buffer; once sealed, it is an immutable mapping. */
public final class Segment {
    // Syncing in steps keeps the disk's queue short for the write-ahead log's commits.
    private static final int URGENT_STEP_BYTES = 512 << 10;
    private static final int PACED_STEP_BYTES = 256 << 10;
    private static final int PAUSE_PER_STEP_TIME = 8;
    private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private static final byte[] NO_BYTES = {};

    private final int id;
    private final String fileName;
    private final SegmentDisk disk;
    private final EngineClock clock;
    private final AtomicLong liveBytes = new AtomicLong();
    private final AtomicInteger lastRecordOffset = new AtomicInteger();
    private volatile MemorySegment data;
    private volatile @Nullable SegmentMapping mapping;
    private volatile long fileBytes;
    private volatile boolean isDamaged;
    private volatile boolean hasReadFailed;
    private int appendOffset;

    // A racy hint: a lost update only delays a refresh.
    private boolean wasResidencyQueried;

    Segment(int id, String fileName, SegmentDisk disk, EngineClock clock, MemorySegment buffer) {
        this.id = id;
        this.fileName = fileName;
        this.disk = disk;
        this.clock = clock;
        this.data = buffer;
    }

    public int getId() {
        return id;
    }

    public long getFileBytes() {
        return fileBytes;
    }

    /** Returns the rounded size of the records that an index refers to. */
    public long getLiveBytes() {
        return liveBytes.get();
    }

    void addLiveBytes(long delta) {
        liveBytes.addAndGet(delta);
    }

    /** Returns the offset of the last record that may be live. A crash may have torn the file after that record. */
    public int getLastRecordOffset() {
        return lastRecordOffset.get();
    }

    void raiseLastRecordOffset(int offset) {
        lastRecordOffset.accumulateAndGet(offset, Math::max);
    }

    public int getAppendOffset() {
        return appendOffset;
    }

    public boolean isSealed() {
        return mapping != null;
    }

    /** Returns whether a record may be damaged. The scrub then moves the intact records to another segment. */
    public boolean isDamaged() {
        return isDamaged;
    }

    public void markDamaged() {
        isDamaged = true;
    }

    /** Seals a segment to which the index refers although it has no file. */
    void markMissing() {
        mapping = new MissingFileMapping();
        markDamaged();
    }

    boolean isMissing() {
        return mapping instanceof MissingFileMapping;
    }

    MemorySegment getData() {
        return data;
    }

    /** Copies {@code record} into the buffer and returns its location. */
    public long appendRecord(MemorySegment record) {
        return appendRecord(record, NO_BYTES);
    }

    long appendRecord(MemorySegment head, byte[] body) {
        int offset = appendOffset;
        int recordBytes = (int) head.byteSize() + body.length;
        MemorySegment.copy(head, 0, data, offset, head.byteSize());
        MemorySegment.copy(body, 0, data, JAVA_BYTE, offset + head.byteSize(), body.length);
        appendOffset += recordBytes;
        lastRecordOffset.setRelease(offset);
        return Location.encodeLocation(id, offset, recordBytes);
    }

    /** Makes the buffer durable up to {@code endOffset}, and waits for space. Leaves the disk mostly idle unless {@code isUrgent}. */
    public void writeThrough(int endOffset, BooleanSupplier isUrgent) {
        while (!tryWriteThrough(endOffset, isUrgent)) {
            clock.pause(DiskFull.RETRY_INTERVAL_NANOS);
        }
    }

    /** Like {@link #writeThrough}, but returns false if the disk is full. */
    public boolean tryWriteThrough(int endOffset, BooleanSupplier isUrgent) {
        boolean isSyncing = false;
        try (var file = disk.openSegmentFile(fileName)) {
            if (fileBytes == 0) {
                isSyncing = true;
                disk.syncDirectory();
            }
            while (fileBytes < endOffset) {
                boolean isPaced = !isUrgent.getAsBoolean();
                long startNanos = clock.getNanos();
                long position = fileBytes;
                long stepBytes = Math.min(isPaced ? PACED_STEP_BYTES : URGENT_STEP_BYTES, endOffset - position);
                isSyncing = false;
                file.writeBytes(position, data.asSlice(position, stepBytes).asByteBuffer());
                isSyncing = true;
                file.syncData();
                fileBytes = position + stepBytes;
                if (isPaced && fileBytes < endOffset) {
                    clock.pause(Math.min(MAX_PAUSE_NANOS, (clock.getNanos() - startNanos) * PAUSE_PER_STEP_TIME));
                }
            }
        } catch (IOException exception) {
            // A failed sync may have lost data, whatever its cause.
            if (!isSyncing && DiskFull.isCauseOf(exception)) {
                return false;
            }
            throw createFailure("write", exception);
        }
        return true;
    }

    /** Serves all later reads from the file, which must be completely written. */
    public void seal() {
        try {
            if (appendOffset > 0) {
                try (var file = disk.openSegmentFile(fileName)) {
                    // A recycled file may be longer than its new records.
                    file.truncateTo(appendOffset);
                }
            }
            SegmentMapping newMapping = disk.mapFile(fileName);
            fileBytes = newMapping.getData().byteSize();
            data = newMapping.getData();
            mapping = newMapping;
        } catch (IOException exception) {
            throw createFailure("map", exception);
        }
    }

    /** Returns whether the record was in memory at the last refresh or has been loaded since. Makes no system call. */
    public boolean isResident(long location) {
        SegmentMapping current = mapping;
        if (current == null) {
            return true;
        }
        if (!wasResidencyQueried) {
            wasResidencyQueried = true;
        }
        return current.isResident(Location.getOffset(location), getEndOffset(location));
    }

    /** Asks the kernel which pages are cached, if {@link #isResident} was called since; returns whether it asked. */
    public boolean refreshResidency() {
        SegmentMapping current = mapping;
        if (current == null || !wasResidencyQueried) {
            return false;
        }
        wasResidencyQueried = false;
        current.refreshResidency();
        return true;
    }

    void loadRecord(long location, ByteBuffer scratch) throws IOException {
        loadRange(Location.getOffset(location), getEndOffset(location), scratch);
    }

    /** Loads an uncached record with a system call, because an I/O error in a page fault cannot be handled. */
    void loadColdRecord(long location, ByteBuffer scratch) {
        if (!isResident(location)) {
            tryLoadRange(Location.getOffset(location), getEndOffset(location), scratch);
        }
    }

    /** Returns whether the mapping may be accessed in the range. Asks the disk only once a read of the file has failed. */
    boolean isReadable(int offset, int length, ByteBuffer scratch) {
        return !hasReadFailed || tryLoadRange(offset, (long) offset + length, scratch);
    }

    /** Brings up to {@code byteCount} bytes of the file into the page cache with sequential reads. */
    public void loadPrefix(long byteCount, ByteBuffer scratch) {
        SegmentMapping current = mapping;
        if (current != null && !current.isLoaded()) {
            tryLoadRange(0, Math.min(byteCount, fileBytes), scratch);
        }
    }

    /** Marks the segment as damaged, and returns the exception for its record at {@code offset}. */
    public CorruptionException reportDamage(int offset) {
        markDamaged();
        return new CorruptionException(
                "document record is damaged: file=%s, offset=%d".formatted(disk.describeFile(fileName), offset));
    }

    void closeFile() {
        SegmentMapping current = mapping;
        try {
            if (current != null) {
                current.close();
            }
        } catch (IOException exception) {
            throw createFailure("close", exception);
        }
    }

    private boolean tryLoadRange(long fromOffset, long toOffset, ByteBuffer scratch) {
        try {
            loadRange(fromOffset, toOffset, scratch);
            return true;
        } catch (IOException _) {
            hasReadFailed = true;
            markDamaged();
            return false;
        }
    }

    private void loadRange(long fromOffset, long toOffset, ByteBuffer scratch) throws IOException {
        SegmentMapping current = mapping;
        if (current != null) {
            current.loadRange(fromOffset, toOffset, scratch);
        }
    }

    private long getEndOffset(long location) {
        return Math.min(fileBytes, Location.getOffset(location) + Location.getRoundedBytes(location));
    }

    private StorageException createFailure(String operation, IOException cause) {
        return new StorageException(
                "cannot %s segment: file=%s".formatted(operation, disk.describeFile(fileName)), cause);
    }
}
