package io.twinsite.storage.logstructured;

import io.twinsite.storage.segment.Segment;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Rewrites each long-lived segment once, in partition order. In arrival order, a scan or a snapshot of one partition
 * needs one disk read per record (journal/bulk-operations.md).
 */
final class SegmentSorter {
    /** Most records that are overwritten soon are then never moved. */
    private static final int MIN_AGE_INTERVALS = 60;

    private final SegmentCompactor compactor;
    private final long intervalNanos;
    private final Map<Segment, Long> dueNanosBySegment = new HashMap<>();
    private long nextRewriteNanos = Long.MIN_VALUE;

    /** {@code interval} is the minimum time between two rewrites. */
    SegmentSorter(SegmentCompactor compactor, Duration interval) {
        this.compactor = compactor;
        this.intervalNanos = interval.toNanos();
    }

    /** Examines, and if necessary rewrites, at most one of the {@code sealed} segments. */
    void sortNextSegment(List<Segment> sealed, long nowNanos) {
        for (Segment segment : sealed) {
            if (segment.getLiveBytes() == 0) {
                // It may have been retired in this round, and an entry for it would never be removed.
                continue;
            }
            long dueNanos =
                    dueNanosBySegment.computeIfAbsent(segment, _ -> nowNanos + MIN_AGE_INTERVALS * intervalNanos);
            if (nowNanos >= dueNanos && nowNanos > nextRewriteNanos) {
                dueNanosBySegment.put(segment, Long.MAX_VALUE);
                if (!compactor.startsInPartitionOrder(segment)) {
                    compactor.compactSegments(List.of(segment), SegmentCompactor.MIN_WORK_FRACTION);
                    nextRewriteNanos = nowNanos + intervalNanos;
                }
                return;
            }
        }
    }

    void removeSegment(Segment segment) {
        dueNanosBySegment.remove(segment);
    }
}
