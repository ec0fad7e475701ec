package io.twinsite.storage.wal;

import io.twinsite.model.ByteReader;
import io.twinsite.storage.disk.Disk;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds a segment's commits after a restart, and tells a torn final commit from damage. */
final class CommitScanner {
    private static final int SECTORS_PER_READ = 512;

    private final WalSegment segment;
    private final int fileEnd;

    /** The result of the latest read, which usually covers many commits. */
    private List<Sector> sectors = List.of();

    private byte[] sectorBytes = {};
    private byte[] payload = {};

    CommitScanner(WalSegment segment) throws IOException {
        this.segment = segment;
        this.fileEnd = (int) Math.ceilDiv(segment.getFile().getSizeBytes(), Disk.SECTOR_BYTES);
    }

    /**
     * Returns the commit at the segment's end and moves the end past it, or returns null if it is incomplete. The result
     * is valid until the next call.
     */
    @Nullable
    ByteReader readNextCommit() throws IOException {
        int commitStart = segment.getEndSector();
        int commitBytes = 0;
        for (int count = 0; count == 0 || count < Sector.countSectors(commitBytes); count++) {
            Sector sector = readSector(commitStart + count);
            if (!sector.belongsToSegment(segment.getNumber())) {
                return null;
            }
            commitBytes = count == 0 ? sector.getCommitBytes() : commitBytes;
            int offset = count * Sector.PAYLOAD_BYTES;
            if (offset == payload.length) {
                payload = Arrays.copyOf(payload, Math.max(Sector.PAYLOAD_BYTES, 2 * offset));
            }
            sector.copyPayload(0, payload, offset, Sector.PAYLOAD_BYTES);
        }
        segment.addRecoveredCommit(commitBytes);
        return new ByteReader(payload, 0, commitBytes);
    }

    /**
     * Moves the segment's end past a damaged commit. Returns false if a power loss explains everything after the end.
     *
     * <p>A commit is written only after its predecessor was synced. So a sector of a later commit proves that the
     * incomplete one was acknowledged, and an invalid sector within it cannot come from a torn write.
     */
    boolean skipDamagedCommit() throws IOException {
        int tailStart = segment.getEndSector();
        int tailEnd = tailStart + Sector.SECTORS_PER_BLOCK;
        int firstDamagedSector = Integer.MAX_VALUE;
        for (int index = tailStart; index < fileEnd; index++) {
            Sector sector = readSector(index);
            if (sector.belongsToSegment(segment.getNumber())) {
                if (sector.getCommitStart() > tailStart) {
                    segment.markRecoveredThrough(sector.getCommitStart());
                    return true;
                }
                tailEnd = sector.getCommitEnd();
            } else if (index < firstDamagedSector && sector.isDamaged()) {
                firstDamagedSector = index;
            }
        }
        if (firstDamagedSector < tailEnd) {
            segment.markRecoveredThrough(tailEnd);
        }
        return firstDamagedSector < tailEnd;
    }

    private Sector readSector(int index) throws IOException {
        if (sectors.isEmpty()
                || index < sectors.getFirst().index()
                || index > sectors.getLast().index()) {
            // Recovery reads all headers before any other commit.
            int maxCount = index == 0 ? Sector.SECTORS_PER_BLOCK : SECTORS_PER_READ;
            int sectorCount = Math.clamp(fileEnd - index, 1, maxCount);
            if (sectorBytes.length < sectorCount * Disk.SECTOR_BYTES) {
                sectorBytes = new byte[sectorCount * Disk.SECTOR_BYTES];
            }
            sectors = segment.readSectors(index, sectorCount, sectorBytes);
        }
        return sectors.get(index - sectors.getFirst().index());
    }
}
