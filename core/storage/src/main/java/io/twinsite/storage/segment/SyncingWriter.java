package io.twinsite.storage.segment;

import io.twinsite.storage.StorageException;
import io.twinsite.storage.disk.DiskClass;
import io.twinsite.storage.disk.DiskFull;
import io.twinsite.storage.disk.DiskScheduler;
import io.twinsite.storage.disk.DiskWork;
import java.io.IOException;
import java.lang.foreign.MemorySegment;

/** Writes files in synced steps, which keeps the disk's queue short for the write-ahead log's commits. */
public record SyncingWriter(SegmentDisk disk, DiskScheduler scheduler) {
    private static final int URGENT_STEP_BYTES = 512 << 10;

    /** Documents are flushed only from snapshots and large entries. This size doubles the rate (journal/bulk-transfer.md). */
    private static final int URGENT_DOCUMENT_FLUSH_STEP_BYTES = 2 << 20;

    private static final int PACED_STEP_BYTES = 256 << 10;

    /** Makes a new file durable, and waits for space. */
    public void writeFile(String name, MemorySegment content, DiskWork work) {
        long offset = writeSuffix(name, content, 0, work, URGENT_STEP_BYTES);
        while (offset < content.byteSize()) {
            scheduler.getClock().pause(DiskFull.RETRY_INTERVAL_NANOS);
            offset = writeSuffix(name, content, offset, work, URGENT_STEP_BYTES);
        }
    }

    /**
     * Makes {@code content} durable from {@code fromOffset} on, and returns its size, or the offset at which the disk was
     * full.
     */
    long writeSegmentSuffix(String name, MemorySegment content, long fromOffset, DiskWork work) {
        int urgentStepBytes =
                work.diskClass() == DiskClass.FLUSH ? URGENT_DOCUMENT_FLUSH_STEP_BYTES : URGENT_STEP_BYTES;
        return writeSuffix(name, content, fromOffset, work, urgentStepBytes);
    }

    private long writeSuffix(String name, MemorySegment content, long fromOffset, DiskWork work, int urgentStepBytes) {
        long offset = fromOffset;
        boolean isSyncing = false;
        try (var file = disk.openSegmentFile(name)) {
            if (offset == 0) {
                isSyncing = true;
                disk.syncDirectory();
            }
            while (offset < content.byteSize()) {
                long startNanos = scheduler.getClock().getNanos();
                long stepBytes =
                        Math.min(work.isUrgent() ? urgentStepBytes : PACED_STEP_BYTES, content.byteSize() - offset);
                isSyncing = false;
                file.writeBytes(offset, content.asSlice(offset, stepBytes).asByteBuffer());
                isSyncing = true;
                file.syncData();
                offset += stepBytes;
                scheduler.finishStep(
                        offset < content.byteSize() ? work : DiskWork.ofUrgent(work.diskClass()),
                        startNanos,
                        stepBytes);
            }
        } catch (IOException exception) {
            // A failed sync may have lost data, whatever its cause.
            if (isSyncing || !DiskFull.isCauseOf(exception)) {
                throw new StorageException("cannot write a file: file=" + disk.describeFile(name), exception);
            }
        }
        return offset;
    }
}
