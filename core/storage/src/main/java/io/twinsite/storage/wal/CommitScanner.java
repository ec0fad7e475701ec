package io.twinsite.storage.wal;

import io.twinsite.storage.disk.Disk;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds a segment's commits after a restart, and tells a torn final commit from damage. */
final class CommitScanner {
    private static final int SECTORS_PER_READ = 512;

    private CommitScanner() {}

    /** Returns the commit at the segment's end and moves the end past it, or returns null if it is incomplete. */
    static byte @Nullable [] readNextCommit(WalSegment segment) throws IOException {
        int commitStart = segment.getEndSector();
        List<Sector> sectors = segment.readSectors(commitStart, Sector.SECTORS_PER_BLOCK);
        if (!sectors.getFirst().belongsToSegment(segment.getNumber())) {
            return null;
        }
        int commitBytes = sectors.getFirst().getCommitBytes();
        int sectorCount = Sector.countSectors(commitBytes);
        for (Sector sector : sectorCount == sectors.size() ? sectors : segment.readSectors(commitStart, sectorCount)) {
            if (!sector.belongsToSegment(segment.getNumber())) {
                return null;
            }
        }
        segment.markRecoveredThrough(commitStart + sectorCount);
        return segment.readPayload(commitStart * Sector.PAYLOAD_BYTES, commitBytes);
    }

    /**
     * Moves the segment's end past a damaged commit. Returns false if a power loss explains everything after the end.
     *
     * <p>A commit is written only after its predecessor was synced. So a sector of a later commit proves that the
     * incomplete one was acknowledged, and an invalid sector within it cannot come from a torn write.
     */
    static boolean skipDamagedCommit(WalSegment segment) throws IOException {
        int tailStart = segment.getEndSector();
        int tailEnd = tailStart + Sector.SECTORS_PER_BLOCK;
        int firstDamagedSector = Integer.MAX_VALUE;
        int fileEnd = (int) Math.ceilDiv(segment.getFile().getSizeBytes(), Disk.SECTOR_BYTES);
        for (int firstSector = tailStart; firstSector < fileEnd; firstSector += SECTORS_PER_READ) {
            for (Sector sector : segment.readSectors(firstSector, Math.min(SECTORS_PER_READ, fileEnd - firstSector))) {
                if (sector.belongsToSegment(segment.getNumber())) {
                    if (sector.getCommitStart() > tailStart) {
                        segment.markRecoveredThrough(sector.getCommitStart());
                        return true;
                    }
                    tailEnd = sector.getCommitStart() + Sector.countSectors(sector.getCommitBytes());
                } else if (sector.index() < firstDamagedSector && sector.isDamaged()) {
                    firstDamagedSector = sector.index();
                }
            }
        }
        if (firstDamagedSector < tailEnd) {
            segment.markRecoveredThrough(tailEnd);
        }
        return firstDamagedSector < tailEnd;
    }
}
