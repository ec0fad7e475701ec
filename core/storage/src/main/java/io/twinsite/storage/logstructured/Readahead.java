package io.twinsite.storage.logstructured;

import io.twinsite.storage.index.IndexEntry;
import io.twinsite.storage.index.PartitionIndex;
import io.twinsite.storage.segment.Location;
import io.twinsite.storage.segment.ReadPlan;
import io.twinsite.storage.segment.SegmentTable;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Plans the reads for the next window of a scan, on a background thread. A window spans all segments, so it must grow
 * with their number for each sorted segment to get one large read (journal/cold-reads.md).
 */
final class Readahead {
    private static final int MIN_RECORD_COUNT = 256;
    private static final int MAX_RECORD_COUNT = 1 << 18;
    private static final int RECORDS_PER_SEGMENT = 1024;
    private static final long MAX_WINDOW_BYTES = 64L << 20;

    /** Bounds the time that a window takes in unsorted segments, where each record needs a read. */
    private static final int MAX_READS_PER_SEGMENT = 4;

    /** Bounds the time for which the index's monitor is held. */
    private static final int ENTRIES_PER_STEP = 256;

    private final PartitionIndex index;
    private final SegmentTable segments;
    private int recordLimit = MAX_RECORD_COUNT;
    private long startPosition;
    private long lastPosition;

    Readahead(PartitionIndex index, SegmentTable segments) {
        this.index = index;
        this.segments = segments;
    }

    synchronized ReadPlan planWindow(long fromPosition, boolean includesContent) {
        int segmentCount = segments.listSegments().size();
        // A miss within the last window means that the page cache did not keep all of it.
        boolean wasEvicted = fromPosition > startPosition && fromPosition < lastPosition;
        int maxCount = Math.min(wasEvicted ? recordLimit / 2 : 2 * recordLimit, segmentCount * RECORDS_PER_SEGMENT);
        recordLimit = Math.clamp(maxCount, MIN_RECORD_COUNT, MAX_RECORD_COUNT);

        var positions = LongStream.builder();
        long[] locations = listLocations(fromPosition, includesContent, positions);
        int count = locations.length;
        var plan = new ReadPlan(locations, count);
        while (plan.getReadCount() > MIN_RECORD_COUNT + MAX_READS_PER_SEGMENT * segmentCount) {
            count /= 2;
            recordLimit = count;
            plan = new ReadPlan(locations, count);
        }
        startPosition = fromPosition;
        lastPosition = positions.build().limit(count).max().orElse(fromPosition);
        return plan;
    }

    /** Returns the window's locations in scan order, and adds the position of each to {@code positions}. */
    private long[] listLocations(long fromPosition, boolean includesContent, LongStream.Builder positions) {
        var locations = LongStream.builder();

        int count = 0;
        long byteCount = 0;
        List<IndexEntry> entries = index.listEntries(fromPosition, ENTRIES_PER_STEP);
        while (!entries.isEmpty()) {
            for (IndexEntry entry : entries) {
                if (count >= recordLimit || byteCount >= MAX_WINDOW_BYTES) {
                    return locations.build().toArray();
                }
                for (long location : DocumentLoader.listReadLocations(entry, includesContent)) {
                    locations.add(location);
                    positions.add(entry.position());
                    count++;
                    byteCount += Location.getRoundedBytes(location);
                }
            }
            entries = index.listEntries(entries.getLast().position() + 1, ENTRIES_PER_STEP);
        }
        return locations.build().toArray();
    }
}
