package io.twinsite.storage.segment;

import io.twinsite.storage.EngineClock;
import io.twinsite.storage.StorageException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The files of retired segments, which new segments overwrite. Deleting a file can block the whole disk for 10 ms while
 * its blocks are discarded, which delays the write-ahead log (journal/hot-path.md). Thread-safe.
 *
 * <p>A spare file has the name of its next segment, so a restart finds it as a segment without live records.
 */
final class SpareFiles {
    /** One round of compaction retires up to this many segments. */
    static final int MAX_RETAINED_COUNT = 8;

    /** Above this count, freeing the space matters more than the latency. */
    private static final int MAX_PACED_COUNT = 24;

    private static final int TRUNCATION_STEP_BYTES = 512 << 10;
    private static final int PAUSE_PER_STEP_TIME = 4;
    private static final long MAX_PAUSE_NANOS = Duration.ofMillis(5).toNanos();

    /** A file that is not {@code isReusable} only waits for its deletion. */
    record SpareFile(int segmentId, String name, long sizeBytes, long retiredNanos, boolean isReusable) {}

    private final SegmentDisk disk;
    private final EngineClock clock;
    /** Oldest first. */
    private final List<SpareFile> files = new ArrayList<>();

    SpareFiles(SegmentDisk disk, EngineClock clock) {
        this.disk = disk;
        this.clock = clock;
    }

    synchronized void addFile(SpareFile file) {
        files.add(file);
    }

    synchronized long getTotalBytes() {
        return files.stream().mapToLong(SpareFile::sizeBytes).sum();
    }

    synchronized @Nullable SpareFile takeLargestFile() {
        SpareFile largest = files.stream()
                .filter(SpareFile::isReusable)
                .max(Comparator.comparingLong(SpareFile::sizeBytes))
                .orElse(null);
        files.remove(largest);
        return largest;
    }

    /** Deletes and returns the oldest file that is not reusable, exceeds the limit or was retired by {@code cutoffNanos}. */
    @Nullable
    SpareFile deleteSurplusFile(long cutoffNanos, boolean isUrgent) {
        SpareFile file;
        boolean isPaced;
        synchronized (this) {
            file = files.stream()
                    .filter(spare -> !spare.isReusable()
                            || files.size() > MAX_RETAINED_COUNT
                            || spare.retiredNanos() <= cutoffNanos)
                    .findFirst()
                    .orElse(null);
            if (file == null) {
                return null;
            }
            isPaced = !isUrgent && files.size() <= MAX_PACED_COUNT;
            files.remove(file);
        }
        deleteFile(file.name(), isPaced);
        return file;
    }

    /** Deletes the file {@code name}, if it exists. */
    void deleteFile(String name, boolean isPaced) {
        try {
            if (isPaced) {
                truncateInSteps(name);
            }
            disk.deleteFile(name);
        } catch (NoSuchFileException _) {
            // The file was lost, or never written.
        } catch (IOException exception) {
            throw new StorageException("cannot delete segment: file=" + disk.describeFile(name), exception);
        }
    }

    private void truncateInSteps(String name) throws IOException {
        try (var file = disk.openSegmentFile(name)) {
            for (long size = file.getSizeBytes() - TRUNCATION_STEP_BYTES; size > 0; size -= TRUNCATION_STEP_BYTES) {
                long startNanos = clock.getNanos();
                file.truncateTo(size);
                clock.pause(Math.min(MAX_PAUSE_NANOS, (clock.getNanos() - startNanos) * PAUSE_PER_STEP_TIME));
            }
        }
    }
}
