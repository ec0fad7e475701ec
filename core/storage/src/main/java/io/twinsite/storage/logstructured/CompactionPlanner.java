package io.twinsite.storage.logstructured;

import io.twinsite.storage.FreeSpace;
import io.twinsite.storage.segment.Segment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Selects the sources of one round's compaction, within the free space. */
final class CompactionPlanner {
    private static final double TARGET_SPACE_AMPLIFICATION = 1.5;
    /** On a disk with room, more garbage more than halves the bytes that compaction copies (journal/log-or-flush.md). */
    private static final double AMPLE_SPACE_AMPLIFICATION = 1.9;

    /** That garbage leaves as much space free as the live data takes, plus this many segments for the largest reserve. */
    private static final int AMPLE_FREE_SEGMENT_COUNT = 128;

    private static final double SCARCE_SPACE_AMPLIFICATION = 1.02;
    private static final int TOLERATED_GARBAGE_SEGMENT_COUNT = 4;

    /** Compaction gets a larger share of a CPU as the excess garbage grows, and all of it from this size on. */
    private static final int UNTHROTTLED_EXCESS_SEGMENT_COUNT = 32;

    private static final int MAX_SOURCE_COUNT = 8;
    private static final int SMALL_SEGMENT_DIVISOR = 4;

    /** An open segment is sealed early only for this fraction of a segment in garbage, which limits the small files. */
    private static final int MIN_OPEN_GARBAGE_DIVISOR = 32;

    /** The share of the free space for copies whose sources still exist. A full node then stays above half its reserve. */
    private static final double MAX_PENDING_COPY_FRACTION = 0.25;

    /** The share that a single copy may take if none is pending. The flush that releases its sources needs the rest. */
    private static final double MAX_SINGLE_COPY_FRACTION = 0.875;

    private final List<Candidate> candidates = new ArrayList<>();
    private final long segmentBytes;
    private final boolean isSpaceScarce;
    private final double maxCopyBytes;
    private double excessBytes;

    private record Candidate(Segment segment, long liveBytes, int age) {
        long getFileBytes() {
            return segment.getFileBytes();
        }

        /** Prefers old segments, whose live records are unlikely to become garbage by themselves. */
        double getBenefitPerCost() {
            return (double) (getFileBytes() - liveBytes) * age / (liveBytes + 1);
        }
    }

    /**
     * @param sealed the sealed segments, oldest first
     * @param pendingCopyBytes the size of the earlier copies whose sources are not yet retired
     */
    CompactionPlanner(List<Segment> sealed, long segmentBytes, FreeSpace space, long pendingCopyBytes) {
        this.segmentBytes = segmentBytes;
        isSpaceScarce = space.isScarce();
        maxCopyBytes = pendingCopyBytes == 0
                ? space.usableBytes() * MAX_SINGLE_COPY_FRACTION
                : ((double) space.usableBytes() + pendingCopyBytes) * MAX_PENDING_COPY_FRACTION - pendingCopyBytes;
        excessBytes = isSpaceScarce ? 0 : (double) -TOLERATED_GARBAGE_SEGMENT_COUNT * segmentBytes;
        double amplification = isSpaceScarce ? SCARCE_SPACE_AMPLIFICATION : TARGET_SPACE_AMPLIFICATION;
        long totalLiveBytes = 0;
        for (Segment segment : sealed.reversed()) {
            long liveBytes = segment.getLiveBytes();
            if (liveBytes > 0 && !segment.isDamaged()) {
                candidates.add(new Candidate(segment, liveBytes, isSpaceScarce ? 1 : candidates.size() + 1));
                excessBytes += segment.getFileBytes() - liveBytes * amplification;
                totalLiveBytes += liveBytes;
            }
        }
        if (!isSpaceScarce) {
            excessBytes -= Math.clamp(
                    (double) space.usableBytes() - totalLiveBytes - AMPLE_FREE_SEGMENT_COUNT * segmentBytes,
                    0,
                    Math.max(
                            0,
                            totalLiveBytes * (AMPLE_SPACE_AMPLIFICATION - TARGET_SPACE_AMPLIFICATION)
                                    - (double) (TOLERATED_GARBAGE_SEGMENT_COUNT * segmentBytes)));
        }
    }

    /** Returns the share of one CPU that compaction needs. */
    double getWorkFraction() {
        return Math.max(
                SegmentCompactor.MIN_WORK_FRACTION, excessBytes / segmentBytes / UNTHROTTLED_EXCESS_SEGMENT_COUNT);
    }

    /** Returns whether there is time and space for a rewrite that frees nothing. */
    boolean isIdle() {
        return excessBytes <= 0 && !isSpaceScarce && maxCopyBytes >= segmentBytes;
    }

    /** Returns segments whose live records fit in one, or none if no compaction is due or possible. */
    List<Segment> selectSources() {
        // A small segment may hold no garbage, so only merging bounds the number of files.
        List<Candidate> small = candidates.stream()
                .filter(candidate -> candidate.getFileBytes() < segmentBytes / SMALL_SEGMENT_DIVISOR)
                .sorted(Comparator.comparingLong(Candidate::getFileBytes))
                .toList();
        if (small.size() >= MAX_SOURCE_COUNT && !isSpaceScarce && maxCopyBytes >= segmentBytes) {
            return selectPrefix(small);
        }
        if (excessBytes <= 0) {
            return List.of();
        }
        return selectPrefix(candidates.stream()
                .filter(candidate -> candidate.getFileBytes() > candidate.liveBytes())
                .sorted(Comparator.comparingDouble(Candidate::getBenefitPerCost).reversed())
                .toList());
    }

    /** Returns the {@code open} segments to seal, so that their garbage can be collected. Requires scarce space. */
    List<Segment> selectSegmentsToSeal(List<Segment> open) {
        double openExcessBytes = open.stream()
                .mapToDouble(
                        segment -> segment.getOpenFileBytes() - segment.getLiveBytes() * SCARCE_SPACE_AMPLIFICATION)
                .sum();
        if (excessBytes + openExcessBytes <= 0) {
            return List.of();
        }
        return open.stream()
                .filter(segment -> !segment.isSealRequested()
                        && segment.getOpenFileBytes() - segment.getLiveBytes()
                                >= segmentBytes / MIN_OPEN_GARBAGE_DIVISOR)
                .toList();
    }

    private List<Segment> selectPrefix(List<Candidate> ordered) {
        var sources = new ArrayList<Segment>();
        long outputBytes = 0;
        for (Candidate candidate : ordered) {
            if (sources.isEmpty() && candidate.liveBytes() > maxCopyBytes) {
                continue;
            }
            outputBytes += candidate.liveBytes();
            if (sources.size() == MAX_SOURCE_COUNT
                    || (outputBytes > Math.min((double) segmentBytes, maxCopyBytes) && !sources.isEmpty())) {
                break;
            }
            sources.add(candidate.segment());
        }
        return sources;
    }
}
