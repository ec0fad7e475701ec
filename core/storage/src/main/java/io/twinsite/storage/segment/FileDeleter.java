package io.twinsite.storage.segment;

import io.twinsite.storage.StorageException;
import io.twinsite.storage.disk.DiskClass;
import io.twinsite.storage.disk.DiskScheduler;
import io.twinsite.storage.disk.DiskWork;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.function.DoubleSupplier;

/** Deletes files, in steps unless that is urgent, because discarding many blocks at once delays the write-ahead log. */
public record FileDeleter(SegmentDisk disk, DiskScheduler scheduler) {
    private static final int TRUNCATION_STEP_BYTES = 512 << 10;

    /** Deletes the file {@code name}, if it exists. See {@link DiskWork#urgency}. */
    public void deleteFile(String name, double urgency) {
        try {
            long remainingBytes = urgency < 1 ? truncateInSteps(name, 0, () -> urgency) : 0;
            long startNanos = scheduler.getClock().getNanos();
            disk.deleteFile(name);
            scheduler.finishStep(DiskWork.ofUrgent(DiskClass.DELETION), startNanos, remainingBytes);
        } catch (NoSuchFileException _) {
            // The file was lost, or never written.
        } catch (IOException exception) {
            throw new StorageException("cannot delete a file: file=" + disk.describeFile(name), exception);
        }
    }

    /** Shortens the file {@code name} to {@code sizeBytes}, in steps until that becomes urgent. */
    void truncateFile(String name, long sizeBytes, DoubleSupplier urgency) throws IOException {
        var _ = truncateInSteps(name, sizeBytes, urgency);
        try (var file = disk.openSegmentFile(name)) {
            file.truncateTo(sizeBytes);
        }
    }

    /** Leaves the last step to the caller, and returns the size that remains. */
    private long truncateInSteps(String name, long minBytes, DoubleSupplier urgency) throws IOException {
        var work = new DiskWork(DiskClass.DELETION, urgency);
        try (var file = disk.openSegmentFile(name)) {
            for (long size = file.getSizeBytes() - TRUNCATION_STEP_BYTES;
                    size > minBytes && !work.isUrgent();
                    size -= TRUNCATION_STEP_BYTES) {
                long startNanos = scheduler.getClock().getNanos();
                file.truncateTo(size);
                scheduler.finishStep(work, startNanos, TRUNCATION_STEP_BYTES);
            }
            return file.getSizeBytes();
        }
    }
}
