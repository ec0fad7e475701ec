package io.twinsite.storage.wal;

import io.twinsite.storage.EngineClock;
import io.twinsite.storage.ScrubProgress;
import io.twinsite.storage.ScrubTracker;
import io.twinsite.storage.disk.DirectIo;
import io.twinsite.storage.disk.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/**
 * Reads the log's commits in a cycle, and has a damaged segment retired while the running node still knows its
 * contents. One thread may use it, beside the writer and the shards.
 */
public final class WalScrubber {
    private static final int SECTORS_PER_STEP = 512;

    private final SegmentSet segments;
    private final ScrubTracker tracker = new ScrubTracker(EngineClock.SYSTEM);
    private final ByteBuffer buffer = DirectIo.allocateBuffer(SECTORS_PER_STEP * Disk.SECTOR_BYTES);
    private int checkedSegmentCount;
    private int segmentNumber;
    private int nextSector;

    WalScrubber(SegmentSet segments) {
        this.segments = segments;
    }

    public ScrubProgress getProgress() {
        return tracker.getProgress();
    }

    /** Verifies up to 256 KiB. */
    public void verifyNextRange() {
        WalSegment segment = segments.findSegment(segmentNumber);
        if (segment == null) {
            segmentNumber = 0;
            checkedSegmentCount = 0;
            tracker.completePass();
            return;
        }
        int firstSector = segment.getNumber() == segmentNumber ? nextSector : 0;
        int sectorCount = Math.min(SECTORS_PER_STEP, segment.getEndSector() - firstSector);
        // A segment that was retired during the read has a closed or recycled file.
        if (!isIntact(segment, firstSector, sectorCount) && segment.equals(segments.findSegment(segment.getNumber()))) {
            segments.recordDamage(segment.getNumber());
        }
        long stepBytes = (long) sectorCount * Disk.SECTOR_BYTES;

        tracker.recordStep(stepBytes, (double) checkedSegmentCount / Math.max(1, segments.getSegmentCount()));
        boolean isAtEnd = sectorCount < SECTORS_PER_STEP;
        checkedSegmentCount += isAtEnd ? 1 : 0;
        segmentNumber = segment.getNumber() + (isAtEnd ? 1 : 0);
        nextSector = isAtEnd ? 0 : firstSector + sectorCount;
    }

    private boolean isIntact(WalSegment segment, int firstSector, int sectorCount) {
        try {
            segment.getFile()
                    .readUncached(
                            Sector.getFilePosition(firstSector), buffer.clear().limit(sectorCount * Disk.SECTOR_BYTES));
            return IntStream.range(0, sectorCount)
                    .allMatch(index -> new Sector(buffer, index * Disk.SECTOR_BYTES, firstSector + index)
                            .isIntact(segment.getNumber()));
        } catch (IOException _) {
            return false;
        }
    }
}
