package io.twinsite.storage.logstructured;

import io.twinsite.storage.disk.DiskClass;
import io.twinsite.storage.disk.DiskScheduler;
import io.twinsite.storage.segment.Segment;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Rewrites a segment once, sorted by partition and scan position, because in arrival order a scan needs one disk read
 * per record. It does so when the segment is old and the node nearly idle, or when scans have spent that much on such reads
 * (journal/cold-reads.md).
 */
final class SegmentSorter {
    /** Most records that are overwritten soon are then never moved. */
    private static final int MIN_AGE_INTERVALS = 60;

    /**
     * A node is busy if its flushes write more than this fraction of a segment per interval. Its cleaning sorts the
     * records that last, and a sort would add 1.1 KB to each write (journal/log-or-flush.md).
     */
    private static final int BUSY_FLUSH_DIVISOR = 16;

    /** A sort takes about as many disk operations as this many small reads. */
    private static final int SMALL_READS_PER_SORT = 512;

    /** Sorting gets a larger share of a CPU as it falls behind the scans. */
    private static final double WORK_FRACTION_PER_OVERDUE_SORT = 1.0 / 32;

    private static final double MAX_WORK_FRACTION = 0.75;
    private static final long NEVER = Long.MAX_VALUE;

    private final SegmentCompactor compactor;
    private final DiskScheduler scheduler;
    private final long intervalNanos;
    private final Map<Segment, Long> dueNanosBySegment = new HashMap<>();
    private final SequencedSet<Segment> scannedSegments = new LinkedHashSet<>();

    /** The small reads in unexamined segments, less the cost of the sorts that they have caused. */
    private long smallReadCount;

    private long nextRewriteNanos = Long.MIN_VALUE;
    private long totalFlushBytes;

    /** {@code interval} is the minimum time between two rewrites. */
    SegmentSorter(SegmentCompactor compactor, DiskScheduler scheduler, Duration interval) {
        this.scheduler = scheduler;
        this.compactor = compactor;
        this.intervalNanos = interval.toNanos();
    }

    /** Examines, and if necessary rewrites, at most one of the {@code sealed} segments. Returns whether scans need more. */
    boolean sortNextSegment(List<Segment> sealed, long nowNanos) {
        collectSmallReads(sealed);
        if (smallReadCount < SMALL_READS_PER_SORT) {
            sortOldSegment(sealed, nowNanos);
            return false;
        }
        double workFraction = Math.clamp(
                smallReadCount * WORK_FRACTION_PER_OVERDUE_SORT / SMALL_READS_PER_SORT,
                SegmentCompactor.MIN_WORK_FRACTION,
                MAX_WORK_FRACTION);
        if (sortSegment(scannedSegments.removeFirst(), workFraction)) {
            smallReadCount -= SMALL_READS_PER_SORT;
        }
        return true;
    }

    private void collectSmallReads(List<Segment> sealed) {
        for (Segment segment : sealed) {
            int readCount = segment.takeSmallReadCount();
            if (readCount > 0 && dueNanosBySegment.getOrDefault(segment, 0L) != NEVER) {
                smallReadCount += readCount;
                scannedSegments.add(segment);
            }
        }
        scannedSegments.removeIf(segment -> segment.getLiveBytes() == 0);
        if (scannedSegments.isEmpty()) {
            smallReadCount = 0;
        }
    }

    /** Returns false if {@code segment} was sorted already. */
    private boolean sortSegment(Segment segment, double workFraction) {
        dueNanosBySegment.put(segment, NEVER);
        if (compactor.startsSorted(segment)) {
            return false;
        }
        compactor.compactSegments(List.of(segment), workFraction);
        return true;
    }

    private void sortOldSegment(List<Segment> sealed, long nowNanos) {
        for (Segment segment : sealed) {
            if (segment.getLiveBytes() == 0) {
                // It may have been retired in this round, and an entry for it would never be removed.
                continue;
            }
            long dueNanos =
                    dueNanosBySegment.computeIfAbsent(segment, _ -> nowNanos + MIN_AGE_INTERVALS * intervalNanos);
            if (nowNanos >= dueNanos && nowNanos > nextRewriteNanos) {
                if (takeFlushBytes() > segment.getFileBytes() / BUSY_FLUSH_DIVISOR
                        || sortSegment(segment, SegmentCompactor.MIN_WORK_FRACTION)) {
                    nextRewriteNanos = nowNanos + intervalNanos;
                }
                return;
            }
        }
    }

    /** Returns what the flushes have written since the previous call. */
    private long takeFlushBytes() {
        long previousBytes = totalFlushBytes;
        totalFlushBytes = scheduler.getUsage(DiskClass.FLUSH).byteCount();
        return totalFlushBytes - previousBytes;
    }

    void removeSegment(Segment segment) {
        dueNanosBySegment.remove(segment);
    }
}
