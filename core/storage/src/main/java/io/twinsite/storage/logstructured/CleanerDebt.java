package io.twinsite.storage.logstructured;

import io.twinsite.storage.segment.Segment;
import java.util.List;

/**
 * Measures how far writes have outrun a cleaner that works without pauses. Both the files and their garbage must grow: a mass
 * delete adds only garbage, and a load of new documents only files, and neither is a reason to hold back writes.
 */
final class CleanerDebt {
    private final long segmentBytes;
    private long minFileBytes = Long.MAX_VALUE;
    private long minGarbageBytes = Long.MAX_VALUE;
    private volatile int segmentCount;

    CleanerDebt(long segmentBytes) {
        this.segmentBytes = segmentBytes;
    }

    /** Returns the growth, in segments. May be called from any thread. */
    int getSegmentCount() {
        return segmentCount;
    }

    /** Call it after each compaction at the full rate. */
    void recordSaturation(List<Segment> segments) {
        long fileBytes = 0;
        long garbageBytes = 0;
        for (Segment segment : segments) {
            // An empty segment waits only for a flush or a scan.
            if (segment.getLiveBytes() > 0) {
                fileBytes += segment.getFileBytes();
                garbageBytes += Math.max(0, segment.getFileBytes() - segment.getLiveBytes());
            }
        }
        minFileBytes = Math.min(minFileBytes, fileBytes);
        minGarbageBytes = Math.min(minGarbageBytes, garbageBytes);
        segmentCount = (int) (Math.min(fileBytes - minFileBytes, garbageBytes - minGarbageBytes) / segmentBytes);
    }

    /** Call it when the cleaner has time to spare or cannot work, so that fewer writes would not help it. */
    void clear() {
        minFileBytes = Long.MAX_VALUE;
        minGarbageBytes = Long.MAX_VALUE;
        segmentCount = 0;
    }
}
