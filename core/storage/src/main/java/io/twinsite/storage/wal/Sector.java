package io.twinsite.storage.wal;

import io.twinsite.storage.BitErrors;
import io.twinsite.storage.disk.Disk;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.zip.CRC32C;

/**
 * A view of one self-describing sector of a segment.
 *
 * <p>Each sector has its own checksum because a disk writes sectors atomically. A torn commit therefore consists of
 * valid old and valid new sectors, whereas damage leaves an invalid one.
 *
 * @param offset the sector's offset in {@code buffer}
 * @param index the sector's index in its file
 */
public record Sector(ByteBuffer buffer, int offset, int index) {
    public static final int HEADER_BYTES = 16;
    public static final int PAYLOAD_BYTES = Disk.SECTOR_BYTES - HEADER_BYTES;
    static final int SECTORS_PER_BLOCK = Disk.BLOCK_BYTES / Disk.SECTOR_BYTES;

    private static final int SEGMENT_NUMBER_OFFSET = 4;
    private static final int COMMIT_START_OFFSET = 8;
    private static final int COMMIT_BYTES_OFFSET = 12;

    /** Returns the number of sectors that a commit occupies: whole blocks, so that no synced block is rewritten. */
    static int countSectors(int commitBytes) {
        return Math.ceilDiv(commitBytes, PAYLOAD_BYTES * SECTORS_PER_BLOCK) * SECTORS_PER_BLOCK;
    }

    /** Returns a sector whose checksum has two wrong bits, which no correction explains. */
    static Sector createDamaged(int index) {
        var sector = new Sector(ByteBuffer.allocate(Disk.SECTOR_BYTES).putInt(SEGMENT_NUMBER_OFFSET, -1), 0, index);
        sector.buffer().putInt(0, sector.computeChecksum() ^ 0b11);
        return sector;
    }

    public static long getFilePosition(int sectorIndex) {
        return (long) sectorIndex * Disk.SECTOR_BYTES;
    }

    /** Writes the header once the payload is in place. */
    static void writeHeader(
            ByteBuffer buffer, int offset, int index, int segmentNumber, int commitStart, int commitBytes) {
        buffer.putInt(offset + SEGMENT_NUMBER_OFFSET, segmentNumber);
        buffer.putInt(offset + COMMIT_START_OFFSET, commitStart);
        buffer.putInt(offset + COMMIT_BYTES_OFFSET, commitBytes);
        buffer.putInt(offset, computeChecksum(buffer, offset, index));
    }

    /** Corrects a flipped bit, and returns whether the sector is valid and not from an earlier use of its file. */
    public boolean belongsToSegment(int segmentNumber) {
        return isIntact(segmentNumber) || (tryCorrectBit() && isIntact(segmentNumber));
    }

    public boolean isIntact(int segmentNumber) {
        return hasSegmentNumber(segmentNumber) && hasValidChecksum();
    }

    public boolean hasSegmentNumber(int segmentNumber) {
        return buffer.getInt(offset + SEGMENT_NUMBER_OFFSET) == segmentNumber;
    }

    /** Returns the index of the sector after this sector's commit. */
    public int getCommitEnd() {
        return getCommitStart() + countSectors(getCommitBytes());
    }

    boolean isDamaged() {
        return !hasValidChecksum() && !isUnwritten() && !tryCorrectBit();
    }

    /** Returns the index of the first sector of this sector's commit. */
    int getCommitStart() {
        return buffer.getInt(offset + COMMIT_START_OFFSET);
    }

    int getCommitBytes() {
        return buffer.getInt(offset + COMMIT_BYTES_OFFSET);
    }

    public void copyPayload(int payloadOffset, byte[] target, int targetOffset, int length) {
        buffer.get(offset + HEADER_BYTES + payloadOffset, target, targetOffset, length);
    }

    public void updateChecksum() {
        buffer.putInt(offset, computeChecksum());
    }

    private boolean isUnwritten() {
        return BitSet.valueOf(buffer.slice(offset, Disk.SECTOR_BYTES)).cardinality() <= 1;
    }

    private boolean tryCorrectBit() {
        int syndrome = buffer.getInt(offset) ^ computeChecksum();
        if (Integer.bitCount(syndrome) == 1) {
            updateChecksum();
            return true;
        }
        return syndrome != 0 && !isUnwritten() && BitErrors.tryCorrectBit(getChecksummedBytes(), syndrome);
    }

    private boolean hasValidChecksum() {
        return buffer.getInt(offset) == computeChecksum();
    }

    private int computeChecksum() {
        return computeChecksum(buffer, offset, index);
    }

    // Including the index detects a sector that was written to the wrong position.
    private static int computeChecksum(ByteBuffer buffer, int offset, int index) {
        var crc = new CRC32C();
        // A slice would be an allocation per sector.
        int position = buffer.position();
        int limit = buffer.limit();
        crc.update(buffer.limit(offset + Disk.SECTOR_BYTES).position(offset + Integer.BYTES));
        buffer.limit(limit).position(position);
        return (int) crc.getValue() ^ index;
    }

    private ByteBuffer getChecksummedBytes() {
        return buffer.slice(offset + Integer.BYTES, Disk.SECTOR_BYTES - Integer.BYTES);
    }
}
