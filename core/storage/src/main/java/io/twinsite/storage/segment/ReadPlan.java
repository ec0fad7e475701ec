package io.twinsite.storage.segment;

import io.twinsite.storage.CorruptionException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Merges the reads of records that are adjacent in their segments. */
public final class ReadPlan {
    /** A gap of up to one page adds no page to a read. */
    private static final int MAX_GAP_BYTES = 4 << 10;

    private static final int MAX_SMALL_READ_BYTES = 16 << 10;

    private final List<Range> ranges = new ArrayList<>();

    private record Range(long firstLocation, int endOffset) {}

    /** Plans the reads of the first {@code count} of {@code locations}, which may be in any order. */
    public ReadPlan(long[] locations, int count) {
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
                    && Location.getOffset(sorted[index]) - endOffset <= MAX_GAP_BYTES);
            ranges.add(new Range(firstLocation, endOffset));
        }
    }

    public int getReadCount() {
        return ranges.size();
    }

    /** Makes the read with {@code readIndex} on this thread, unless its range is in memory. */
    void executeRead(int readIndex, SegmentTable segments) {
        Range range = ranges.get(readIndex);
        Segment segment;
        try {
            segment = segments.getSegment(range.firstLocation());
        } catch (CorruptionException _) {
            // The records have moved, and their segment was retired.
            return;
        }
        int offset = Location.getOffset(range.firstLocation());
        if (!segment.isResident(offset, range.endOffset())) {
            if (range.endOffset() - offset <= MAX_SMALL_READ_BYTES) {
                segment.countSmallRead();
            }
            Prefetcher.loadRange(segment, offset, range.endOffset());
        }
    }
}
