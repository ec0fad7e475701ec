package io.twinsite.storage.logstructured;

import io.twinsite.storage.FreeSpace;
import io.twinsite.storage.ScrubProgress;
import io.twinsite.storage.StorageException;
import io.twinsite.storage.disk.DiskClass;
import io.twinsite.storage.disk.DiskWork;
import io.twinsite.storage.index.IndexFiles;
import io.twinsite.storage.index.IndexScrubber;
import io.twinsite.storage.index.PartitionIndex;
import io.twinsite.storage.segment.Segment;
import io.twinsite.storage.segment.SegmentTable;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The engine's background loop: scrubs, compacts, sorts and retires segments, and deletes spare and obsolete files. */
final class GarbageCollector {
    /** Only a full node deletes a file at once. */
    private static final double MAX_DELETION_URGENCY = 0.9;

    private static final int FLUSH_INTERVALS_PER_SPARE_AGE = 3;

    private static final long IDLE_NANOS = Duration.ofMillis(100).toNanos();
    private static final long NO_SPACE_NANOS = Duration.ofSeconds(1).toNanos();

    private final SegmentTable segments;
    private final SegmentCompactor compactor;
    private final SegmentSorter sorter;
    private final SegmentScrubber scrubber;
    private final IndexFiles indexFiles;
    private final IndexScrubber indexScrubber;
    private final ReclamationEpochs epochs;
    private final RetainedSegments retainedSegments;
    private final CleanerDebt debt;
    private final long segmentBytes;
    private final long maxSpareAgeNanos;
    private final Map<Segment, Long> epochByEmptySegment = new HashMap<>();

    /** That of the last round's compaction. Scrubs and deletions inherit it, because they delay the next. */
    private double workFraction = SegmentCompactor.MIN_WORK_FRACTION;

    private volatile Measurement measurement = new Measurement(FreeSpace.UNLIMITED, 0);
    private volatile @Nullable Throwable failure;

    /** The free space, and the total size of the copies that compaction had written by then. */
    private record Measurement(FreeSpace space, long totalCopyBytes) {}

    GarbageCollector(
            SegmentTable segments,
            List<PartitionIndex> indexes,
            SegmentCompactor compactor,
            SegmentSorter sorter,
            SegmentScrubber scrubber,
            IndexFiles indexFiles,
            IndexScrubber indexScrubber,
            ReclamationEpochs epochs,
            int segmentBytes,
            Duration flushInterval) {
        this.maxSpareAgeNanos = flushInterval.toNanos() * FLUSH_INTERVALS_PER_SPARE_AGE;
        this.segments = segments;
        this.retainedSegments = new RetainedSegments(indexes, segments.listSegments());
        this.compactor = compactor;
        this.sorter = sorter;
        this.scrubber = scrubber;
        this.indexFiles = indexFiles;
        this.indexScrubber = indexScrubber;
        this.epochs = epochs;
        this.segmentBytes = segmentBytes;
        this.debt = new CleanerDebt(segmentBytes);
    }

    /** Returns the nanoseconds to wait before the next round. Does nothing after a failure. */
    long runRound() {
        try {
            return failure == null ? collectGarbage() : IDLE_NANOS;
        } catch (RuntimeException | Error exception) {
            failure = exception;
            return IDLE_NANOS;
        }
    }

    /** May be called from any thread. */
    void setFreeSpace(FreeSpace space) {
        measurement = new Measurement(space, compactor.getTotalCopyBytes());
    }

    /** May be called from any thread. */
    boolean isSpaceScarce() {
        return measurement.space().isScarce();
    }

    /** May be called from any thread. */
    ScrubProgress getScrubProgress() {
        return scrubber.getProgress();
    }

    /** May be called from any thread. */
    int getDebtSegmentCount() {
        return debt.getSegmentCount();
    }

    void throwIfFailed() {
        Throwable cause = failure;
        if (cause != null) {
            throw StorageException.wrapFailure("segment garbage collection failed", cause);
        }
    }

    private long collectGarbage() {
        long startNanos = segments.getClock().getNanos();
        List<Segment> sealed =
                segments.listSegments().stream().filter(Segment::isSealed).toList();

        runScrubs(sealed, startNanos);
        FreeSpace space = estimateFreeSpace();
        // A full node could not store the replacement for a lost index.
        List<Segment> collectable = space.isScarce() ? sealed : retainedSegments.selectCollectable(sealed);
        collectable.stream().filter(segment -> segment.getLiveBytes() == 0).forEach(this::reclaimSegment);
        var planner = new CompactionPlanner(collectable, segmentBytes, space, compactor.getPendingCopyBytes());
        if (space.isScarce()) {
            sealOpenSegments(planner);
        }
        workFraction = planner.getWorkFraction();
        double urgency = space.isScarce() ? 1 : Math.min(workFraction, MAX_DELETION_URGENCY);
        indexFiles.deleteObsoleteFiles(urgency, space.isScarce());
        if (segments.deleteSurplusFile(space.isScarce() ? Long.MAX_VALUE : startNanos - maxSpareAgeNanos, urgency)) {
            return 0;
        }
        List<Segment> sources = planner.selectSources();
        boolean hasCompacted = !sources.isEmpty() && compactor.compactSegments(sources, workFraction);
        // A full node has its own admission, which must let deletes through.
        if (hasCompacted && workFraction >= 1 && !space.isScarce()) {
            debt.recordSaturation(segments.listSegments());
        } else {
            debt.clear();
        }
        if (!sources.isEmpty()) {
            return hasCompacted ? 0 : NO_SPACE_NANOS;
        }
        return planner.isIdle() && sorter.sortNextSegment(collectable, startNanos) ? 0 : IDLE_NANOS;
    }

    private void runScrubs(List<Segment> sealed, long nowNanos) {
        var work = DiskWork.of(DiskClass.SCRUB, workFraction);
        scrubber.scrubIfDue(sealed, nowNanos, work);
        long startNanos = segments.getClock().getNanos();
        long checkedBytes = indexScrubber.scrubIfDue(nowNanos);
        if (checkedBytes > 0) {
            segments.getScheduler().finishStep(work, startNanos, checkedBytes);
        }
    }

    private void sealOpenSegments(CompactionPlanner planner) {
        List<Segment> open =
                segments.listSegments().stream().filter(Segment::isBuffered).toList();
        for (Segment segment : planner.selectSegmentsToSeal(open)) {
            segment.requestSeal();
            // Makes every shard flush, even an idle one.
            epochs.startEpoch();
        }
    }

    private FreeSpace estimateFreeSpace() {
        Measurement last = measurement;
        long newCopyBytes = compactor.getTotalCopyBytes() - last.totalCopyBytes();
        return new FreeSpace(
                Math.max(0, last.space().usableBytes() - newCopyBytes),
                last.space().isScarce());
    }

    private void reclaimSegment(Segment segment) {
        if (epochs.isReclaimable(epochByEmptySegment.computeIfAbsent(segment, _ -> epochs.startEpoch()))) {
            epochByEmptySegment.remove(segment);
            sorter.removeSegment(segment);
            compactor.removeSource(segment);
            segments.retireSegment(segment, segments.getClock().getNanos());
        }
    }
}
