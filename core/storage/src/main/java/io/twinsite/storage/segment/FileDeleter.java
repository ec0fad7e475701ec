package io.twinsite.storage.segment;

import io.twinsite.storage.StorageException;
import io.twinsite.storage.disk.DiskLimiter;
import java.io.IOException;
import java.nio.file.NoSuchFileException;

/** Deletes files, optionally in steps, because discarding many blocks at once delays the write-ahead log. */
public record FileDeleter(SegmentDisk disk, DiskLimiter limiter) {
    private static final int TRUNCATION_STEP_BYTES = 512 << 10;

    /** Deletes the file {@code name}, if it exists. */
    public void deleteFile(String name, boolean isPaced) {
        try {
            if (isPaced) {
                truncateInSteps(name);
            }
            disk.deleteFile(name);
        } catch (NoSuchFileException _) {
            // The file was lost, or never written.
        } catch (IOException exception) {
            throw new StorageException("cannot delete a file: file=" + disk.describeFile(name), exception);
        }
    }

    private void truncateInSteps(String name) throws IOException {
        try (var file = disk.openSegmentFile(name)) {
            for (long size = file.getSizeBytes() - TRUNCATION_STEP_BYTES; size > 0; size -= TRUNCATION_STEP_BYTES) {
                long startNanos = limiter.getClock().getNanos();
                file.truncateTo(size);
                limiter.pauseAfterStep(startNanos);
            }
        }
    }
}
