package io.twinsite.storage.wal;

import io.twinsite.model.ByteReader;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.disk.Disk;
import io.twinsite.storage.disk.DiskFile;
import io.twinsite.storage.disk.MediaErrors;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** One file of the log: a sequence of commits. One thread appends; any thread may read what is durable. */
final class WalSegment implements Closeable {
    private static final int SMALL_ENTRY_BYTES = 2 * Sector.PAYLOAD_BYTES;
    private static final byte[] PADDING = new byte[Sector.PAYLOAD_BYTES];

    private final int number;
    private final String fileName;
    private final DiskFile file;
    private final SegmentPrefetch prefetch;
    private final AtomicLong payloadBytes = new AtomicLong();
    private volatile int endSector;

    WalSegment(Disk disk, LogFile name) throws IOException {
        this.number = name.number();
        this.fileName = name.getName();
        this.file = disk.openFile(fileName);
        this.prefetch = new SegmentPrefetch(file);
    }

    String getFileName() {
        return fileName;
    }

    int getNumber() {
        return number;
    }

    DiskFile getFile() {
        return file;
    }

    SegmentPrefetch getPrefetch() {
        return prefetch;
    }

    /** Returns the index of the sector after the last commit. */
    int getEndSector() {
        return endSector;
    }

    /** Returns the size of the intact commits without their padding. */
    long getPayloadBytes() {
        return payloadBytes.get();
    }

    /** Extends the segment over an intact commit that recovery has just read. */
    void addRecoveredCommit(int commitBytes) {
        payloadBytes.addAndGet(commitBytes);
        markRecoveredThrough(endSector + Sector.countSectors(commitBytes));
    }

    /** Extends the segment over sectors that recovery has just read. */
    void markRecoveredThrough(int sectorIndex) {
        endSector = sectorIndex;
        prefetch.markCachedThrough(sectorIndex);
    }

    /** Returns the address of the first payload byte after the last commit. */
    long getEndAddress() {
        return WalAddress.encodeAddress(number, Math.multiplyExact(endSector, Sector.PAYLOAD_BYTES));
    }

    /** Writes the concatenation of {@code parts}, which has {@code commitBytes} bytes, without syncing it. */
    void appendCommit(List<ByteBuffer> parts, int commitBytes, ByteBuffer writeBuffer) throws IOException {
        int commitStart = endSector;
        int commitEnd = commitStart + Sector.countSectors(commitBytes);
        int partIndex = 0;
        writeBuffer.clear();
        for (int sectorIndex = commitStart; sectorIndex < commitEnd; sectorIndex++) {
            int offset = writeBuffer.position();
            partIndex = fillSector(writeBuffer, parts, partIndex);
            Sector.writeHeader(writeBuffer, offset, sectorIndex, number, commitStart, commitBytes);
            if (!writeBuffer.hasRemaining() || sectorIndex + 1 == commitEnd) {
                file.writeBlocks(Sector.getFilePosition(sectorIndex + 1) - writeBuffer.position(), writeBuffer.flip());
                writeBuffer.clear();
            }
        }
        payloadBytes.addAndGet(commitBytes);
        endSector = commitEnd;
    }

    /** Reads and verifies {@code length} payload bytes of one commit. */
    private byte[] readPayload(int payloadOffset, int length) throws IOException {
        return extractPayload(readCoveringSectors(payloadOffset, length), payloadOffset, length);
    }

    /** Reads and verifies the entry whose prefix is at {@code payloadOffset}. A small entry takes one read call. */
    WalEntry readEntry(int payloadOffset, long term) throws IOException {
        List<Sector> sectors = readCoveringSectors(payloadOffset, SMALL_ENTRY_BYTES);
        var prefix = new ByteReader(extractPayload(sectors, payloadOffset, WalBatch.ENTRY_PREFIX_BYTES));
        int type = prefix.readByte();
        int length = prefix.readInt();
        int bodyOffset = payloadOffset + WalBatch.ENTRY_PREFIX_BYTES;
        boolean isCovered = length <= (sectors.getLast().index() + 1) * Sector.PAYLOAD_BYTES - bodyOffset;
        return new WalEntry(
                term, type, isCovered ? extractPayload(sectors, bodyOffset, length) : readPayload(bodyOffset, length));
    }

    /** Returns views of {@code bytes}, which it may overwrite, and an unreadable sector as a damaged one. */
    List<Sector> readSectors(int firstSector, int sectorCount, byte[] bytes) throws IOException {
        try {
            return readAllSectors(firstSector, sectorCount, bytes);
        } catch (IOException failure) {
            if (!MediaErrors.isCauseOf(failure)) {
                throw failure;
            }
            if (sectorCount == 1) {
                return List.of(Sector.createDamaged(firstSector));
            }
            var sectors = new ArrayList<>(readSectors(firstSector, sectorCount / 2));
            sectors.addAll(readSectors(firstSector + sectorCount / 2, sectorCount - sectorCount / 2));
            return sectors;
        }
    }

    private List<Sector> readSectors(int firstSector, int sectorCount) throws IOException {
        return readSectors(firstSector, sectorCount, new byte[sectorCount * Disk.SECTOR_BYTES]);
    }

    private List<Sector> readAllSectors(int firstSector, int sectorCount, byte[] bytes) throws IOException {
        file.readInto(Sector.getFilePosition(firstSector), bytes, sectorCount * Disk.SECTOR_BYTES);
        var buffer = ByteBuffer.wrap(bytes);
        var sectors = new ArrayList<Sector>(sectorCount);
        for (int index = 0; index < sectorCount; index++) {
            sectors.add(new Sector(buffer, index * Disk.SECTOR_BYTES, firstSector + index));
        }
        return sectors;
    }

    CorruptionException createCorruptionException(String problem, int sectorIndex) {
        return new CorruptionException("write-ahead log %s: file=%s, position=%d"
                .formatted(problem, fileName, Sector.getFilePosition(sectorIndex)));
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private List<Sector> readCoveringSectors(int payloadOffset, int length) throws IOException {
        return readSectors(
                payloadOffset / Sector.PAYLOAD_BYTES,
                Math.ceilDiv(payloadOffset % Sector.PAYLOAD_BYTES + length, Sector.PAYLOAD_BYTES));
    }

    /** Verifies only those of {@code sectors} that hold the range. The others may be beyond the last commit. */
    private byte[] extractPayload(List<Sector> sectors, int payloadOffset, int length) {
        byte[] payload = new byte[length];
        for (int copiedBytes = 0; copiedBytes < length; ) {
            int offset = payloadOffset + copiedBytes;
            Sector sector = sectors.get(
                    offset / Sector.PAYLOAD_BYTES - sectors.getFirst().index());
            if (!sector.belongsToSegment(number)) {
                throw createCorruptionException("sector is damaged", sector.index());
            }
            int skippedBytes = offset % Sector.PAYLOAD_BYTES;
            int byteCount = Math.min(length - copiedBytes, Sector.PAYLOAD_BYTES - skippedBytes);
            sector.copyPayload(skippedBytes, payload, copiedBytes, byteCount);
            copiedBytes += byteCount;
        }
        return payload;
    }

    /** Copies one sector's payload from {@code parts}, and returns the index of the first part that has more. */
    private static int fillSector(ByteBuffer writeBuffer, List<ByteBuffer> parts, int firstPartIndex) {
        int offset = writeBuffer.position() + Sector.HEADER_BYTES;
        int endOffset = offset + Sector.PAYLOAD_BYTES;
        int partIndex = firstPartIndex;
        while (offset < endOffset && partIndex < parts.size()) {
            ByteBuffer part = parts.get(partIndex);
            int byteCount = Math.min(part.remaining(), endOffset - offset);
            writeBuffer.put(offset, part, part.position(), byteCount);
            part.position(part.position() + byteCount);
            offset += byteCount;
            if (!part.hasRemaining()) {
                partIndex++;
            }
        }
        writeBuffer.put(offset, PADDING, 0, endOffset - offset).position(endOffset);
        return partIndex;
    }
}
