package io.twinsite.storage.disk;

import static io.twinsite.storage.disk.Disk.SECTOR_BYTES;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.zip.CRC32C;

/**
 * The redundancy of consecutive rows of a file: the XOR of the rows, and a checksum of each sector. It restores one
 * damaged sector per column. Both are linear in the data, so appending never reads the earlier bytes again.
 *
 * <p>The encoding is a CRC32C of the rest (4 bytes), the format version (4), the number of covered bytes (4), the
 * sectors' checksums (4 each) and the parity row.
 */
public final class ParityStripe {
    public static final int ROW_BYTES = 64 << 10;
    public static final int STRIPE_BYTES = 64 * ROW_BYTES;

    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 3 * Integer.BYTES;
    private static final int ZERO_SECTOR_CHECKSUM = computeChecksum(new byte[SECTOR_BYTES], 0, SECTOR_BYTES);

    private final byte[] parity = new byte[ROW_BYTES];
    private int[] sectorChecksums = {};
    private int coveredBytes;

    /** Returns a stripe that covers nothing if {@code encoding}, which may have trailing bytes, is invalid. */
    public static ParityStripe decodeStripe(byte[] encoding) {
        var stripe = new ParityStripe();
        stripe.readFrom(encoding);
        return stripe;
    }

    /** Like {@link #decodeStripe}, into this stripe. */
    public void readFrom(byte[] encoding) {
        clear();
        var buffer = ByteBuffer.wrap(encoding);
        int checksum = buffer.getInt();
        int version = buffer.getInt();
        int byteCount = buffer.getInt();
        if (version == FORMAT_VERSION
                && byteCount > 0
                && getEncodedBytes(byteCount) <= encoding.length
                && checksum == computeChecksum(encoding, Integer.BYTES, getEncodedBytes(byteCount) - Integer.BYTES)) {
            setCoveredBytes(byteCount);
            for (int sector = 0; sector < getSectorCount(); sector++) {
                sectorChecksums[sector] = buffer.getInt();
            }
            buffer.get(parity, 0, Math.min(byteCount, ROW_BYTES));
        }
    }

    public void clear() {
        Arrays.fill(parity, (byte) 0);
        Arrays.fill(sectorChecksums, 0);
        coveredBytes = 0;
    }

    public static int getEncodedBytes(int coveredBytes) {
        return HEADER_BYTES
                + Math.ceilDiv(coveredBytes, SECTOR_BYTES) * Integer.BYTES
                + Math.min(coveredBytes, ROW_BYTES);
    }

    /** Returns the encoded stripes of {@code content}, each of which covers {@link #STRIPE_BYTES} or the rest. */
    public static byte[] encodeParity(MemorySegment content) {
        var parity = ByteBuffer.allocate(Math.toIntExact(getParityBytes(content.byteSize())));
        byte[] row = new byte[ROW_BYTES];
        var stripe = new ParityStripe();
        for (long stripeOffset = 0; stripeOffset < content.byteSize(); stripeOffset += STRIPE_BYTES) {
            stripe.clear();
            long endOffset = Math.min(content.byteSize(), stripeOffset + STRIPE_BYTES);
            for (long offset = stripeOffset; offset < endOffset; offset += ROW_BYTES) {
                int byteCount = (int) Math.min(ROW_BYTES, endOffset - offset);
                MemorySegment.copy(content, ValueLayout.JAVA_BYTE, offset, row, 0, byteCount);
                Arrays.fill(row, byteCount, ROW_BYTES, (byte) 0);
                stripe.appendBytes(row, byteCount);
            }
            stripe.writeTo(parity);
        }
        return parity.array();
    }

    /** Returns the size of {@link #encodeParity}'s result for {@code contentBytes}. */
    public static long getParityBytes(long contentBytes) {
        return getParityBytes(contentBytes, STRIPE_BYTES);
    }

    /** Returns the size of the encoded stripes of {@code contentBytes}, if each covers {@code stripeBytes} or the rest. */
    public static long getParityBytes(long contentBytes, int stripeBytes) {
        int tailBytes = (int) (contentBytes % stripeBytes);
        return contentBytes / stripeBytes * getEncodedBytes(stripeBytes)
                + (tailBytes == 0 ? 0 : getEncodedBytes(tailBytes));
    }

    /** Appends the encoding to {@code buffer}, which must have an array. */
    public void writeTo(ByteBuffer buffer) {
        int startOffset = buffer.position();
        buffer.putInt(0).putInt(FORMAT_VERSION).putInt(coveredBytes);
        Arrays.stream(sectorChecksums, 0, getSectorCount()).forEach(buffer::putInt);
        buffer.put(parity, 0, Math.min(coveredBytes, ROW_BYTES));
        int checkedOffset = startOffset + Integer.BYTES;
        buffer.putInt(
                startOffset,
                computeChecksum(
                        buffer.array(), buffer.arrayOffset() + checkedOffset, buffer.position() - checkedOffset));
    }

    public int getCoveredBytes() {
        return coveredBytes;
    }

    /** Covers the next {@code byteCount} bytes, which {@code row} holds at their offsets in their row, between zeros. */
    public void appendBytes(byte[] row, int byteCount) {
        int firstSector = coveredBytes / SECTOR_BYTES;
        setCoveredBytes(coveredBytes + byteCount);
        for (int sector = firstSector; sector < getSectorCount(); sector++) {
            sectorChecksums[sector] ^= computeSectorChecksum(row, sector * SECTOR_BYTES % ROW_BYTES);
        }
        for (int index = 0; index < ROW_BYTES; index++) {
            parity[index] ^= row[index];
        }
    }

    /** {@code data} holds the covered bytes, and zeros up to the end of their last sector. */
    public BitSet findDamagedSectors(byte[] data) {
        var damagedSectors = new BitSet();
        for (int sector = 0; sector < getSectorCount(); sector++) {
            damagedSectors.set(sector, computeSectorChecksum(data, sector * SECTOR_BYTES) != sectorChecksums[sector]);
        }
        return damagedSectors;
    }

    /** Restores {@code sector} in {@code data}, unless another sector of its column is damaged too. */
    public boolean tryRestoreSector(byte[] data, int sector) {
        int sectorOffset = sector * SECTOR_BYTES;
        int columnOffset = sectorOffset % ROW_BYTES;
        byte[] restored = Arrays.copyOfRange(parity, columnOffset, columnOffset + SECTOR_BYTES);
        for (int offset = columnOffset; offset < coveredBytes; offset += ROW_BYTES) {
            for (int index = 0; offset != sectorOffset && index < SECTOR_BYTES; index++) {
                restored[index] ^= data[offset + index];
            }
        }
        boolean isRestored = computeSectorChecksum(restored, 0) == sectorChecksums[sector];
        if (isRestored) {
            System.arraycopy(restored, 0, data, sectorOffset, SECTOR_BYTES);
        }
        return isRestored;
    }

    private void setCoveredBytes(int byteCount) {
        coveredBytes = byteCount;
        if (sectorChecksums.length < getSectorCount()) {
            sectorChecksums = Arrays.copyOf(sectorChecksums, Math.max(getSectorCount(), 2 * sectorChecksums.length));
        }
    }

    private int getSectorCount() {
        return Math.ceilDiv(coveredBytes, SECTOR_BYTES);
    }

    private static int computeSectorChecksum(byte[] bytes, int offset) {
        return computeChecksum(bytes, offset, SECTOR_BYTES) ^ ZERO_SECTOR_CHECKSUM;
    }

    private static int computeChecksum(byte[] bytes, int offset, int length) {
        var checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }
}
