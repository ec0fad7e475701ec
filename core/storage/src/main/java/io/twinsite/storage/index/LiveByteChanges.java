package io.twinsite.storage.index;

import io.twinsite.storage.segment.Location;
import io.twinsite.storage.segment.SegmentTable;

/**
 * Collects what a run of index changes does to the segments' live bytes. Each update of those is an atomic instruction,
 * which waits for the processor's earlier stores, so they are made together at the end.
 */
final class LiveByteChanges {
    private static final int MAX_RELEASE_COUNT = 32;

    private final SegmentTable segments;
    private final long[] releasedLocations = new long[MAX_RELEASE_COUNT];
    private int releaseCount;

    /** Consecutive new records are usually in one segment. This is one of them. */
    private long retainedLocation;

    private long retainedBytes;

    LiveByteChanges(SegmentTable segments) {
        this.segments = segments;
    }

    /** Adds the records that only one of the two entries refers to. */
    void addChange(IndexChange previous, IndexChange change) {
        if (isOnlyIn(change.metadataLocation, previous)) {
            retainRecord(change.metadataLocation);
        }
        if (change.contentLocation != change.metadataLocation && isOnlyIn(change.contentLocation, previous)) {
            retainRecord(change.contentLocation);
        }
        if (isOnlyIn(previous.metadataLocation, change)) {
            releasedLocations[releaseCount++] = previous.metadataLocation;
        }
        if (previous.contentLocation != previous.metadataLocation && isOnlyIn(previous.contentLocation, change)) {
            releasedLocations[releaseCount++] = previous.contentLocation;
        }
        if (releaseCount + 2 > MAX_RELEASE_COUNT) {
            applyChanges();
        }
    }

    /** Must precede the release of the index's monitor, after which another thread may release the new records. */
    void applyChanges() {
        // Retaining first keeps a segment that gains one record and loses another from appearing empty.
        applyRetainedBytes();
        while (releaseCount > 0) {
            segments.releaseRecord(releasedLocations[--releaseCount]);
        }
    }

    private void retainRecord(long location) {
        if (Location.getSegmentId(location) != Location.getSegmentId(retainedLocation)) {
            applyRetainedBytes();
        }
        retainedLocation = location;
        retainedBytes += Location.getRoundedBytes(location);
    }

    private void applyRetainedBytes() {
        long byteCount = retainedBytes;
        if (byteCount > 0) {
            retainedBytes = 0;
            segments.retainRecords(retainedLocation, byteCount);
        }
    }

    private static boolean isOnlyIn(long location, IndexChange other) {
        return location != Location.NONE && location != other.metadataLocation && location != other.contentLocation;
    }
}
