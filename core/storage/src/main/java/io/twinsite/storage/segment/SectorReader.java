package io.twinsite.storage.segment;

import io.twinsite.storage.disk.Disk;
import io.twinsite.storage.wal.Sector;
import java.nio.ByteBuffer;

/** Copies the payload bytes of {@link LogSegment}s, with a buffer that belongs to one thread. */
final class SectorReader {
    private static final int NO_SECTOR = -1;

    private final byte[] bytes = new byte[Disk.SECTOR_BYTES];
    private final ByteBuffer buffer = ByteBuffer.wrap(bytes);
    private int bufferedIndex = NO_SECTOR;

    /** Starts a record, whose parts may share a sector. Until the next call, all copies must be from one segment. */
    void beginRecord() {
        bufferedIndex = NO_SECTOR;
    }

    /** Like {@link Segment#copyBytes}. Corrects a flipped bit, and leaves other damage to the record's checksums. */
    void copyPayload(LogSegment segment, int offset, byte[] target, int length) {
        for (int copiedBytes = 0; copiedBytes < length; ) {
            int skippedBytes = (offset + copiedBytes) % Sector.PAYLOAD_BYTES;
            int byteCount = Math.min(length - copiedBytes, Sector.PAYLOAD_BYTES - skippedBytes);
            var sector = new Sector(buffer, 0, (offset + copiedBytes) / Sector.PAYLOAD_BYTES);
            if (sector.index() != bufferedIndex) {
                loadSector(segment, sector);
            }
            sector.copyPayload(skippedBytes, target, copiedBytes, byteCount);
            copiedBytes += byteCount;
        }
    }

    private void loadSector(LogSegment segment, Sector sector) {
        bufferedIndex = NO_SECTOR;
        segment.copyBytes(sector.index() * Disk.SECTOR_BYTES, bytes, bytes.length, buffer);
        buffer.clear();
        int number = segment.getLogFile().number();
        if (!sector.isIntact(number)) {
            segment.markDamaged();
            // The segment number tells a record from one that remains from the file's previous use.
            if (!sector.belongsToSegment(number) && !sector.hasSegmentNumber(number)) {
                throw segment.reportDamage(sector.index() * Sector.PAYLOAD_BYTES);
            }
        }
        bufferedIndex = sector.index();
    }
}
