package io.twinsite.storage.segment;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.StorageException;
import io.twinsite.storage.disk.DiskFull;
import io.twinsite.storage.disk.DiskScheduler;
import io.twinsite.storage.disk.DiskWork;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One file of records. A single thread fills and reads it in a buffer; once sealed, it is an immutable mapping. */
public sealed class Segment permits LogSegment {
    private static final Logger LOGGER = LoggerFactory.getLogger(Segment.class);

    private final int id;
    private final String fileName;
    private final SegmentDisk disk;
    private final DiskScheduler scheduler;
    private final boolean bindsRecords;
    private final AtomicLong liveBytes = new AtomicLong();
    private final AtomicInteger lastRecordOffset = new AtomicInteger();
    private final AtomicInteger smallReadCount = new AtomicInteger();
    private volatile MemorySegment data;
    private volatile @Nullable SegmentMapping mapping;
    private volatile long fileBytes;
    private volatile long recycledFileBytes;
    private volatile boolean isDamaged;
    private volatile int unreportedDamageCount = 1;
    private volatile boolean hasReadFailed;
    private volatile boolean isSealRequested;
    private volatile boolean isHeld;
    private int appendOffset;

    Segment(
            int id,
            String fileName,
            SegmentDisk disk,
            DiskScheduler scheduler,
            MemorySegment buffer,
            boolean bindsRecords) {
        this.bindsRecords = bindsRecords;
        this.id = id;
        this.fileName = fileName;
        this.disk = disk;
        this.scheduler = scheduler;
        this.data = buffer;
    }

    public int getId() {
        return id;
    }

    public long getFileBytes() {
        return fileBytes;
    }

    /** Returns what the segment adds to the size of the engine. */
    long getDiskBytes() {
        return fileBytes;
    }

    /** Returns the size of an unsealed segment's file, which exceeds its records if it was recycled. */
    public long getOpenFileBytes() {
        return Math.max(fileBytes, recycledFileBytes);
    }

    void setRecycledFileBytes(long byteCount) {
        recycledFileBytes = byteCount;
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

    /** Returns whether an earlier release may have indexed the records. Requires a sealed segment. */
    public boolean mayLackVersionState() {
        return appendOffset == 0;
    }

    /** Returns whether the live bytes can only fall. */
    public boolean isSealed() {
        return !isBuffered() && !isHeld;
    }

    /** While a staged snapshot holds the segment, its install may add references to it. */
    void setHeld(boolean isNowHeld) {
        isHeld = isNowHeld;
    }

    /** Returns whether reads are served from a buffer, which the file may not have caught up with. */
    public boolean isBuffered() {
        return mapping == null;
    }

    /** Makes the shard's next flush seal the segment although it is not full. */
    public void requestSeal() {
        isSealRequested = true;
    }

    public boolean isSealRequested() {
        return isSealRequested;
    }

    /** Returns whether all records are known to be bound to their locations (see {@link RecordCodec}). */
    boolean bindsRecords() {
        return bindsRecords;
    }

    /** Returns the path of the file, for messages. */
    public String describeFile() {
        return disk.describeFile(fileName);
    }

    /** Returns whether a record may be damaged. The scrub then moves the intact records to another segment. */
    public boolean isDamaged() {
        return isDamaged;
    }

    public void markDamaged() {
        isDamaged = true;
    }

    /** Returns the number of damaged records that no repair knows of yet, or 1 until the scrub has counted them. */
    public int getUnreportedDamageCount() {
        return isDamaged && !isBuffered() && getLiveBytes() > 0 ? unreportedDamageCount : 0;
    }

    public void setUnreportedDamageCount(int recordCount) {
        unreportedDamageCount = recordCount;
    }

    /** Seals a segment whose file does not exist or cannot be opened. */
    void markMissing() {
        mapping = new MissingFileMapping();
        markDamaged();
    }

    void markUnreadable(IOException cause) {
        LOGGER.warn("cannot open a segment, so its records count as damaged: file={}", describeFile(), cause);
        markMissing();
    }

    boolean isMissing() {
        return mapping instanceof MissingFileMapping;
    }

    MemorySegment getData() {
        return data;
    }

    /** Copies a record into the buffer and returns its location. */
    long appendRecord(byte[] record, int recordBytes) {
        MemorySegment.copy(record, 0, data, JAVA_BYTE, appendOffset, recordBytes);
        return commitRecord(recordBytes);
    }

    /** Accepts the record that the caller wrote at the append offset, and returns its location. */
    long commitRecord(int recordBytes) {
        int offset = appendOffset;
        appendOffset += recordBytes;
        lastRecordOffset.setRelease(offset);
        return Location.encodeLocation(id, offset, recordBytes);
    }

    /** Makes the buffer durable up to {@code endOffset}, and waits for space. */
    public void writeThrough(int endOffset, DiskWork work) {
        while (!tryWriteThrough(endOffset, work)) {
            scheduler.getClock().pause(DiskFull.RETRY_INTERVAL_NANOS);
        }
    }

    /** Like {@link #writeThrough}, but returns false if the disk is full. */
    public boolean tryWriteThrough(int endOffset, DiskWork work) {
        fileBytes = new SyncingWriter(disk, scheduler)
                .writeSegmentSuffix(fileName, data.asSlice(0, endOffset), fileBytes, work);
        return fileBytes >= endOffset;
    }

    /** Serves all later reads from the file, which must be completely written. */
    public void seal(DiskWork work) {
        try {
            // A recycled file may be longer than its new records.
            new FileDeleter(disk, scheduler).truncateFile(fileName, appendOffset, work.urgency());
            mapFile();
        } catch (IOException exception) {
            throw createFailure("map", exception);
        }
    }

    void mapFile() throws IOException {
        SegmentMapping newMapping = disk.mapFile(fileName);
        fileBytes = newMapping.getData().byteSize();
        // A RecordAssembler may be reading the buffer.
        synchronized (this) {
            data = newMapping.getData();
            mapping = newMapping;
        }
    }

    /** Counts a disk read from which a scan got few records. */
    void countSmallRead() {
        smallReadCount.incrementAndGet();
    }

    /** Returns the number of small reads since the previous call. */
    public int takeSmallReadCount() {
        return smallReadCount.getAndSet(0);
    }

    /** Asks the kernel whether the range is in memory. */
    boolean isResident(int fromOffset, int toOffset) {
        SegmentMapping current = mapping;
        return current == null || current.isResident(getFileStart(fromOffset), getFileEnd(toOffset));
    }

    /** See {@link SegmentMapping#markRecentlyUsed}. */
    void markRecentlyUsed(int fromOffset, int toOffset) {
        SegmentMapping current = mapping;
        try {
            if (current != null) {
                current.markRecentlyUsed(getFileStart(fromOffset), getFileEnd(toOffset));
                throwPendingPageFault();
            }
        } catch (InternalError _) {
            // The read that follows reports the damage.
            hasReadFailed = true;
        }
    }

    /** See {@link SegmentMapping#requestRange}. */
    void requestRecords(int fromOffset, int toOffset) {
        SegmentMapping current = mapping;
        if (current != null) {
            current.requestRange(getFileStart(fromOffset), getFileEnd(toOffset));
        }
    }

    /** Loads the records with a system call, because a page fault that waits delays every JVM safepoint. */
    void loadRecords(int fromOffset, int toOffset, ByteBuffer scratch) throws IOException {
        loadRange(getFileStart(fromOffset), getFileEnd(toOffset), scratch);
    }

    /** Returns the first byte of the file that a read from {@code offset} needs. */
    long getFileStart(int offset) {
        return offset;
    }

    /** Returns the end of the file's bytes that a read up to {@code endOffset} needs. */
    long getFileEnd(int endOffset) {
        return Math.min(fileBytes, endOffset);
    }

    /**
     * Copies {@code length} bytes of the file to the start of {@code target}. May overwrite {@code scratch} first.
     *
     * @throws CorruptionException if the file is too short or unreadable there
     */
    void copyBytes(int offset, byte[] target, int length, ByteBuffer scratch) {
        MemorySegment source = data;
        if (length > source.byteSize() - offset
                || (hasReadFailed && !tryLoadRange(offset, (long) offset + length, scratch))) {
            throw reportDamage(offset);
        }
        SegmentMapping current = mapping;
        if (current != null) {
            current.recordAccess(offset, (long) offset + length);
        }
        try {
            MemorySegment.copy(source, JAVA_BYTE, offset, target, 0, length);
            if (source.isMapped()) {
                throwPendingPageFault();
            }
        } catch (InternalError _) {
            hasReadFailed = true;
            throw reportDamage(offset);
        }
    }

    /**
     * Returns a temporary segment with what the disk holds, which the page cache may hide.
     *
     * @param buffer has the size of the file, and receives its content
     * @throws CorruptionException if the file is missing, short or unreadable
     */
    public Segment readUncached(MemorySegment buffer, ByteBuffer scratch, DiskWork work) {
        for (int offset = 0; offset < buffer.byteSize(); offset += scratch.capacity()) {
            long length = Math.min(scratch.capacity(), buffer.byteSize() - offset);
            long startNanos = scheduler.getClock().getNanos();
            try {
                disk.readUncached(fileName, offset, scratch.clear());
            } catch (IOException _) {
                throw reportDamage(offset);
            }
            if (scratch.position() < length) {
                throw reportDamage(offset);
            }
            MemorySegment.copy(MemorySegment.ofBuffer(scratch.flip()), 0, buffer, offset, length);
            scheduler.finishStep(work, startNanos, length);
        }
        return new Segment(id, fileName, disk, scheduler, buffer, bindsRecords);
    }

    /** Brings up to {@code byteCount} bytes of the file into the page cache with sequential reads. */
    public void loadPrefix(long byteCount, ByteBuffer scratch, DiskWork work) {
        SegmentMapping current = mapping;
        long endOffset = Math.min(byteCount, fileBytes);
        for (long offset = 0; current != null && offset < endOffset; offset += scratch.capacity()) {
            long length = Math.min(scratch.capacity(), endOffset - offset);
            // The unused end of a log file is not cached, so a test of the whole file would fail.
            if (current.isLoaded(offset, offset + length)) {
                continue;
            }
            long startNanos = scheduler.getClock().getNanos();
            if (!tryLoadRange(offset, offset + length, scratch)) {
                return;
            }
            scheduler.finishStep(work, startNanos, length);
        }
    }

    /** Marks the segment as damaged, and returns the exception for its record at {@code offset}. */
    public CorruptionException reportDamage(int offset) {
        markDamaged();
        return new CorruptionException(
                "document record is damaged: file=%s, offset=%d".formatted(describeFile(), offset));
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

    // The JVM turns a failed page fault into an InternalError. Compiled code throws it with a delay, at the latest on
    // the return from a native method, and this is one of the cheapest.
    private void throwPendingPageFault() {
        var _ = Thread.holdsLock(this);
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

    private StorageException createFailure(String operation, IOException cause) {
        return new StorageException("cannot %s segment: file=%s".formatted(operation, describeFile()), cause);
    }
}
