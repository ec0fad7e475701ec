package io.twinsite.storage.logstructured;

import io.twinsite.storage.StorageException;
import io.twinsite.storage.segment.Segment;
import io.twinsite.storage.segment.SegmentTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The engine's background loop: scrubs, compacts, sorts and retires segments, deletes spare files, and refreshes page residency. */
final class GarbageCollector {
    private static final double TARGET_SPACE_AMPLIFICATION = 1.5;
    /** Compaction gets a larger share of a CPU as the excess garbage grows, and all of it from this size on. */
    private static final int UNTHROTTLED_EXCESS_SEGMENT_COUNT = 32;

    /** From this share on, the collector does not take the time to delete files in steps. */
    private static final double MIN_URGENT_WORK_FRACTION = 0.5;

    private static final int TOLERATED_GARBAGE_SEGMENT_COUNT = 4;
    private static final int FLUSH_INTERVALS_PER_SPARE_AGE = 3;
    private static final int MAX_SOURCES_PER_ROUND = 8;
    private static final int RESIDENCY_REFRESHES_PER_ROUND = 8;
    private static final long IDLE_NANOS = Duration.ofMillis(100).toNanos();

    private final SegmentTable segments;
    private final SegmentCompactor compactor;
    private final SegmentSorter sorter;
    private final SegmentScrubber scrubber;
    private final ReclamationEpochs epochs;
    private final long segmentBytes;
    private final long maxSpareAgeNanos;
    private final Map<Segment, Long> epochByEmptySegment = new HashMap<>();
    private int residencyCursor;
    private volatile @Nullable Throwable failure;

    private record Candidate(Segment segment, long liveBytes, int age) {
        /** Prefers old segments, whose live records are unlikely to become garbage by themselves. */
        double getBenefitPerCost() {
            return (double) (segment.getFileBytes() - liveBytes) * age / (liveBytes + 1);
        }
    }

    GarbageCollector(
            SegmentTable segments,
            SegmentCompactor compactor,
            SegmentSorter sorter,
            SegmentScrubber scrubber,
            ReclamationEpochs epochs,
            int segmentBytes,
            Duration flushInterval) {
        this.maxSpareAgeNanos = flushInterval.toNanos() * FLUSH_INTERVALS_PER_SPARE_AGE;
        this.segments = segments;
        this.compactor = compactor;
        this.sorter = sorter;
        this.scrubber = scrubber;
        this.epochs = epochs;
        this.segmentBytes = segmentBytes;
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
        refreshResidency(sealed);
        scrubber.scrubIfDue(sealed, startNanos);
        var candidates = new ArrayList<Candidate>();
        double excessBytes = (double) -TOLERATED_GARBAGE_SEGMENT_COUNT * segmentBytes;
        for (Segment segment : sealed.reversed()) {
            long liveBytes = segment.getLiveBytes();
            if (liveBytes == 0) {
                reclaimSegment(segment);
            } else if (!segment.isDamaged()) {
                candidates.add(new Candidate(segment, liveBytes, candidates.size() + 1));
                excessBytes += segment.getFileBytes() - liveBytes * TARGET_SPACE_AMPLIFICATION;
            }
        }
        double workFraction = excessBytes / segmentBytes / UNTHROTTLED_EXCESS_SEGMENT_COUNT;
        if (segments.deleteSurplusFile(startNanos - maxSpareAgeNanos, workFraction >= MIN_URGENT_WORK_FRACTION)) {
            return 0;
        }
        if (excessBytes <= 0) {
            sorter.sortNextSegment(sealed, startNanos);
            return IDLE_NANOS;
        }
        compactor.compactSegments(
                selectSources(candidates), Math.max(SegmentCompactor.MIN_WORK_FRACTION, workFraction));
        return 0;
    }

    private void reclaimSegment(Segment segment) {
        if (epochs.isReclaimable(epochByEmptySegment.computeIfAbsent(segment, _ -> epochs.startEpoch()))) {
            epochByEmptySegment.remove(segment);
            sorter.removeSegment(segment);
            segments.retireSegment(segment, segments.getClock().getNanos());
        }
    }

    private List<Segment> selectSources(List<Candidate> candidates) {
        candidates.sort(Comparator.comparingDouble(Candidate::getBenefitPerCost).reversed());
        var sources = new ArrayList<Segment>();
        long outputBytes = 0;
        for (Candidate candidate : candidates) {
            outputBytes += candidate.liveBytes();
            if (sources.size() == MAX_SOURCES_PER_ROUND || (outputBytes > segmentBytes && !sources.isEmpty())) {
                break;
            }
            sources.add(candidate.segment());
        }
        return sources;
    }

    private void refreshResidency(List<Segment> sealed) {
        int refreshCount = 0;
        for (int visitCount = 0;
                visitCount < sealed.size() && refreshCount < RESIDENCY_REFRESHES_PER_ROUND;
                visitCount++) {
            residencyCursor = (residencyCursor + 1) % sealed.size();
            if (sealed.get(residencyCursor).refreshResidency()) {
                refreshCount++;
            }
        }
    }
}
