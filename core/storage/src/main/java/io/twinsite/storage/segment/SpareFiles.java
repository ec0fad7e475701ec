package io.twinsite.storage.segment;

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

    /** From this count on, freeing the space matters more than the latency. */
    private static final int MAX_PACED_COUNT = 24;

    /** A file that is not {@code isReusable} only waits for its deletion. */
    record SpareFile(int segmentId, String name, long sizeBytes, long retiredNanos, boolean isReusable) {}

    private final FileDeleter deleter;
    /** Oldest first. */
    private final List<SpareFile> files = new ArrayList<>();

    SpareFiles(FileDeleter deleter) {
        this.deleter = deleter;
    }

    synchronized void addFile(SpareFile file) {
        files.add(file);
    }

    synchronized long getTotalBytes() {
        return files.stream().mapToLong(SpareFile::sizeBytes).sum();
    }

    synchronized @Nullable SpareFile takeLargestFile(long maxBytes) {
        SpareFile largest = files.stream()
                .filter(file -> file.isReusable() && file.sizeBytes() <= maxBytes)
                .max(Comparator.comparingLong(SpareFile::sizeBytes))
                .orElse(null);
        files.remove(largest);
        return largest;
    }

    /** Deletes and returns the oldest file that is not reusable, exceeds the limit or was retired by {@code cutoffNanos}. */
    @Nullable
    SpareFile deleteSurplusFile(long cutoffNanos, double urgency) {
        SpareFile file;
        double backlogUrgency;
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
            backlogUrgency = (double) (files.size() - MAX_RETAINED_COUNT) / (MAX_PACED_COUNT - MAX_RETAINED_COUNT);
            files.remove(file);
        }
        deleter.deleteFile(file.name(), Math.max(urgency, backlogUrgency));
        return file;
    }
}
