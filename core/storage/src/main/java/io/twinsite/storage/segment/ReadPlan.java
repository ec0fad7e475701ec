package io.twinsite.storage.segment;

import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.disk.DiskWork;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges the reads of records that are adjacent in their segments. */
public final class ReadPlan {

    private static final int PAGE_BYTES = 4 << 10;

    private static final int MAX_SMALL_READ_BYTES = 16 << 10;

    /** A step's reads are in the disk's queue together, and a commit of the log may wait for all of them. */
    private static final int MAX_STEP_BYTES = 512 << 10;

    private static final int MAX_STEP_READ_COUNT = 32;

    private final List<Range> ranges = new ArrayList<>();

    private record Range(long firstLocation, int endOffset) {}

    private record Read(Segment segment, int fromOffset, int toOffset) {}

    /** Plans the reads of the first {@code count} of {@code locations}, which may be in any order. */
    public ReadPlan(long[] locations, int count) {
        // A gap of up to one page adds no page to a read.
        this(locations, count, PAGE_BYTES);
    }

    /** One read includes the bytes between two records if there are at most {@code maxGapBytes}. */
    public ReadPlan(long[] locations, int count, int maxGapBytes) {
        long[] sorted = Arrays.copyOf(locations, count);
        // The segment ID and the offset are a location's highest bits.
        Arrays.sort(sorted);
        for (int index = 0; index < count; ) {
            long firstLocation = sorted[index];
            int endOffset;
            do {
                endOffset = Location.getEndOffset(sorted[index]);
                index++;
            } while (index < count
                    && Location.getSegmentId(sorted[index]) == Location.getSegmentId(firstLocation)
                    && Location.getOffset(sorted[index]) - endOffset <= maxGapBytes);
            ranges.add(new Range(firstLocation, endOffset));
        }
    }

    public int getReadCount() {
        return ranges.size();
    }

    /** Makes all reads of ranges that are not in memory on this thread, in the steps of {@code work}. */
    public void executeInSteps(SegmentTable segments, DiskWork work) {
        var step = new ArrayList<Read>();
        long stepBytes = 0;
        for (Range range : ranges) {
            Segment segment = findSegment(range, segments);
            for (int offset = Location.getOffset(range.firstLocation());
                    segment != null && offset < range.endOffset();
                    offset += MAX_STEP_BYTES) {
                int endOffset = Math.min(range.endOffset(), offset + MAX_STEP_BYTES);
                if (segment.isResident(offset, endOffset)) {
                    continue;
                }
                step.add(new Read(segment, offset, endOffset));
                stepBytes += Math.max(PAGE_BYTES, endOffset - offset);
                if (stepBytes >= MAX_STEP_BYTES || step.size() == MAX_STEP_READ_COUNT) {
                    executeStep(step, stepBytes, segments, work);
                    stepBytes = 0;
                }
            }
        }
        if (!step.isEmpty()) {
            executeStep(step, stepBytes, segments, work);
        }
    }

    /** Makes the read with {@code readIndex} on this thread, unless its range is in memory. */
    void executeRead(int readIndex, SegmentTable segments) {
        Range range = ranges.get(readIndex);
        Segment segment = findSegment(range, segments);
        int offset = Location.getOffset(range.firstLocation());
        if (segment != null && !segment.isResident(offset, range.endOffset())) {
            if (range.endOffset() - offset <= MAX_SMALL_READ_BYTES) {
                segment.countSmallRead();
            }
            Prefetcher.loadRange(segment, offset, range.endOffset());
        }
    }

    private static void executeStep(List<Read> step, long stepBytes, SegmentTable segments, DiskWork work) {
        long startNanos = segments.getClock().getNanos();
        step.forEach(read -> read.segment().requestRecords(read.fromOffset(), read.toOffset()));
        step.forEach(read -> Prefetcher.loadRange(read.segment(), read.fromOffset(), read.toOffset()));
        step.clear();
        segments.getScheduler().finishStep(work, startNanos, stepBytes);
    }

    private static @Nullable Segment findSegment(Range range, SegmentTable segments) {
        try {
            return segments.getSegment(range.firstLocation());
        } catch (CorruptionException _) {
            // The records have moved, and their segment was retired.
            return null;
        }
    }
}
