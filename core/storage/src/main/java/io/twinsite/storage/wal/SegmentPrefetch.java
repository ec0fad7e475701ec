package io.twinsite.storage.wal;

import io.twinsite.storage.disk.DiskFile;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Loads one segment into the page cache on demand. All commits are loaded together, because a node that needs one group's
 * entries needs those of the others too. Thread-safe.
 */
final class SegmentPrefetch {
    /** Bounds the repeated reads of a segment for readers that do not advance through the log together. */
    static final int MAX_EVICTION_COUNT = 2;

    private static final int MIN_PREFETCH_SECTORS = 256;

    private final DiskFile file;

    // Sectors below startSector are cached, and those below endSector once the task is done.
    private Future<?> task = CompletableFuture.allOf();
    private int startSector;
    private int endSector;
    private boolean isEvictable;
    private int evictionCount;

    SegmentPrefetch(DiskFile file) {
        this.file = file;
    }

    synchronized void markCachedThrough(int sectorIndex) {
        endSector = sectorIndex;
    }

    /** Starts loading up to {@code writtenEndSector} if {@code sectorIndex} needs that, and returns whether it did. */
    synchronized boolean startIfMissing(int sectorIndex, int writtenEndSector) {
        if (sectorIndex < endSector || writtenEndSector - endSector < MIN_PREFETCH_SECTORS || !task.isDone()) {
            return false;
        }
        startSector = endSector;
        endSector = writtenEndSector;
        isEvictable = evictionCount < MAX_EVICTION_COUNT;
        task = file.prefetchRange(Sector.getFilePosition(startSector), Sector.getFilePosition(endSector));
        return true;
    }

    synchronized boolean isLoading(int sectorIndex) {
        return sectorIndex >= startSector && !task.isDone();
    }

    /** Frees the pages that {@link #startIfMissing} has loaded. Those from a recovery stay, for its replay. */
    synchronized void evictPages() {
        if (isEvictable && task.isDone()) {
            isEvictable = false;
            evictionCount++;
            evictAllPages();
        }
    }

    /** Frees the pages of a segment that is not loading, whatever has loaded them. */
    synchronized void evictAllPages() {
        startSector = 0;
        endSector = 0;
        task = file.evictPages();
    }
}
