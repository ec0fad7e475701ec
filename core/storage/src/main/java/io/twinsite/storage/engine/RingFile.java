package io.twinsite.storage.engine;

import io.twinsite.storage.RingContent;
import io.twinsite.storage.disk.DirectIo;
import io.twinsite.storage.disk.Disk;
import io.twinsite.storage.keyvalue.FrozenChanges;
import io.twinsite.storage.segment.SegmentDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves a {@link RingContent} in a circular file. The content is a cache, so a failure only loses a part of it.
 *
 * <p>Each sector holds a CRC32C of its remainder, the offset of its bytes, their number, and the bytes.
 */
final class RingFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(RingFile.class);
    private static final int PAYLOAD_BYTES = Disk.SECTOR_BYTES - Integer.BYTES - Long.BYTES - Short.BYTES;
    private static final int BUFFER_BYTES = 128 << 10;

    private final SegmentDisk disk;
    private final String name;
    private final RingContent content;
    private final int sectorCount;
    private long frozenOffset;

    /** Whether the file was absent or unreadable. Its offsets then belong to another run, so the first write empties it. */
    private volatile boolean isNew = true;

    /** Restores the empty {@code content} from the file {@code name}. */
    RingFile(SegmentDisk disk, String name, RingContent content) {
        this.disk = disk;
        this.name = name;
        this.content = content;
        this.sectorCount = Math.ceilDiv(content.getCapacityBytes(), PAYLOAD_BYTES) + 1;
        try {
            if (disk.listFiles().contains(name)) {
                readSectors().forEach(content::restoreBytes);
                isNew = false;
            }
        } catch (IOException exception) {
            LOGGER.warn("cannot read the recent changes: file={}", disk.describeFile(name), exception);
        }
        frozenOffset = content.getEndOffset();
    }

    /** Adds the new bytes to {@code flush}, which writes them before its commit. */
    void freezeChanges(List<FrozenChanges> flush) {
        long firstSector =
                Math.max(frozenOffset / PAYLOAD_BYTES, Math.ceilDiv(content.getStartOffset(), PAYLOAD_BYTES));
        if (content.getEndOffset() > Math.max(frozenOffset, firstSector * PAYLOAD_BYTES)) {
            byte[] bytes = content.copyBytes(firstSector * PAYLOAD_BYTES);
            frozenOffset = content.getEndOffset();
            flush.add(new FrozenChanges(_ -> writeSectors(firstSector, bytes), () -> {}));
        }
    }

    private SortedMap<Long, byte[]> readSectors() throws IOException {
        var bytesByOffset = new TreeMap<Long, byte[]>();
        ByteBuffer buffer = DirectIo.allocateBuffer(BUFFER_BYTES);
        long position = 0;
        do {
            disk.readUncached(name, position, buffer.clear());
            position += buffer.position();
            for (int start = 0; start + Disk.SECTOR_BYTES <= buffer.position(); start += Disk.SECTOR_BYTES) {
                ByteBuffer sector = buffer.slice(start, Disk.SECTOR_BYTES);
                if (sector.getInt() == computeChecksum(sector)) {
                    long offset = sector.getLong();
                    byte[] bytes = new byte[sector.getShort()];
                    sector.get(bytes);
                    bytesByOffset.put(offset, bytes);
                }
            }
        } while (!buffer.hasRemaining());
        // A read may stop at a bad sector without an error. New records would then reuse the offsets of the unread
        // ones.
        try (var file = disk.openSegmentFile(name)) {
            if (position != file.getSizeBytes()) {
                throw new IOException(
                        "short read: read_bytes=%d, file_bytes=%d".formatted(position, file.getSizeBytes()));
            }
        }
        return bytesByOffset;
    }

    private void writeSectors(long firstSector, byte[] bytes) {
        try (var file = disk.openSegmentFile(name)) {
            if (isNew) {
                file.truncateTo(0);
                file.syncData();
                disk.syncDirectory();
                isNew = false;
            }
            var buffer = ByteBuffer.allocate(BUFFER_BYTES);
            long sectorNumber = firstSector;
            for (int start = 0; start < bytes.length; start += PAYLOAD_BYTES) {
                int length = Math.min(PAYLOAD_BYTES, bytes.length - start);
                ByteBuffer sector = buffer.slice(buffer.position(), Disk.SECTOR_BYTES);
                sector.putInt(0).putLong(sectorNumber * PAYLOAD_BYTES).putShort((short) length);
                sector.put(bytes, start, length).putInt(0, computeChecksum(sector));
                buffer.position(buffer.position() + Disk.SECTOR_BYTES);
                long endPosition = (sectorNumber++ % sectorCount + 1) * Disk.SECTOR_BYTES;
                if (!buffer.hasRemaining() || sectorNumber % sectorCount == 0 || start + length == bytes.length) {
                    file.writeBytes(endPosition - buffer.position(), buffer.flip());
                    buffer.clear();
                }
            }
            file.syncData();
        } catch (IOException exception) {
            LOGGER.warn("cannot save the recent changes: file={}", disk.describeFile(name), exception);
        }
    }

    private static int computeChecksum(ByteBuffer sector) {
        var checksum = new CRC32C();
        checksum.update(sector.slice(Integer.BYTES, Disk.SECTOR_BYTES - Integer.BYTES));
        return (int) checksum.getValue();
    }
}
