package io.twinsite.storage.wal;

import io.twinsite.model.ByteReader;
import io.twinsite.storage.disk.DiskFile;
import java.io.IOException;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Verifies the retained segments after a restart, and replays them into the group indexes. */
final class WalReplay implements WalBatch.RecordVisitor {
    private static final int PREFETCH_DISTANCE = 2;

    /** The active segment and the prepared one. */
    private static final int WRITABLE_FILE_COUNT = 2;

    private final SegmentSet segments;
    private final SortedMap<Integer, GroupReplay> groups = new TreeMap<>();
    private int firstSegmentNumber = SegmentSet.INITIAL_SEGMENT_NUMBER;
    private long commitAddress;

    private boolean hasLostCommit;

    private WalReplay(SegmentSet segments) {
        this.segments = segments;
    }

    /**
     * Opens the retained files among {@code fileNumbers} in {@code segments}, and returns the indexes by group ID.
     *
     * @param cachedSegmentCount the newest segments, which stay cached for the replay. Older ones serve other replicas
     */
    static SortedMap<Integer, GroupIndex> recoverGroups(
            SegmentSet segments, List<Integer> fileNumbers, int cachedSegmentCount) throws IOException {
        var recovery = new WalReplay(segments);
        if (!fileNumbers.isEmpty()) {
            recovery.replaySegments(fileNumbers, cachedSegmentCount);
        }
        var indexes = new TreeMap<Integer, GroupIndex>();
        recovery.groups.forEach(
                (groupId, group) -> indexes.put(groupId, group.finishReplay(recovery.firstSegmentNumber)));
        return indexes;
    }

    private void replaySegments(List<Integer> fileNumbers, int cachedSegmentCount) throws IOException {
        // Read the headers from the newest down, because the newest names the oldest segment that is required.
        var headers = new TreeMap<Integer, SegmentHeader>();
        int lastNumber = fileNumbers.getLast();
        for (int number : fileNumbers.reversed()) {
            if (number < firstSegmentNumber) {
                break;
            }
            WalSegment segment = segments.openSegment(number);
            SegmentHeader header = readHeader(segment, fileNumbers.getLast() - number < WRITABLE_FILE_COUNT);
            if (header != null) {
                headers.put(number, header);
                firstSegmentNumber = Math.max(firstSegmentNumber, header.firstSegmentNumber());
            } else if (number == fileNumbers.getLast() && !new CommitScanner(segment).skipDamagedCommit()) {
                segments.closeSegment(number);
                lastNumber--;
            } else {
                segment.markRecoveredThrough(Sector.SECTORS_PER_BLOCK);
                segments.recordDamage(number);
            }
        }
        for (int number = firstSegmentNumber; number <= lastNumber; number++) {
            if (headers.containsKey(number + PREFETCH_DISTANCE)) {
                DiskFile file = segments.getSegment(number + PREFETCH_DISTANCE).getFile();
                var _ = file.prefetchRange(0, file.getSizeBytes());
            }
            if (fileNumbers.contains(number)) {
                replaySegment(segments.getSegment(number), headers.get(number + 1), number == lastNumber);
                if (lastNumber - number > cachedSegmentCount) {
                    segments.getSegment(number).getPrefetch().evictAllPages();
                }
            } else {
                recordLostCommit(number);
            }
        }
    }

    private static @Nullable SegmentHeader readHeader(WalSegment segment, boolean mayHaveBeenActive)
            throws IOException {
        // After a process crash, reads return writes that are not durable yet.
        segment.getFile().syncData();
        if (mayHaveBeenActive) {
            // After a failed sync, Linux keeps pages that it never wrote, and no later sync writes them.
            segment.getFile().evictPagesNow();
        }
        ByteReader commit = new CommitScanner(segment).readNextCommit();
        return commit == null ? null : SegmentHeader.decodeHeader(commit);
    }

    private void replaySegment(WalSegment segment, @Nullable SegmentHeader nextHeader, boolean isLast)
            throws IOException {
        var scanner = new CommitScanner(segment);
        while (nextHeader == null || segment.getEndSector() < nextHeader.previousEndSector()) {
            commitAddress = segment.getEndAddress();
            ByteReader commit = scanner.readNextCommit();
            if (commit != null) {
                WalBatch.decodeRecords(commit, this);
                continue;
            }
            boolean wasSkipped = scanner.skipDamagedCommit();
            if (wasSkipped || !isLast) {
                recordLostCommit(segment.getNumber());
            }
            if (!wasSkipped) {
                return;
            }
        }
    }

    private void recordLostCommit(int segmentNumber) {
        hasLostCommit = true;
        segments.recordDamage(segmentNumber);
        groups.values().forEach(GroupReplay::recordLostCommit);
    }

    @Override
    public void visitEntry(int groupId, long index, long term, int offset) {
        getGroup(groupId).replayEntry(index, term, commitAddress + offset);
    }

    @Override
    public void visitState(int groupId, byte[] state) {
        getGroup(groupId).replayState(state);
    }

    @Override
    public void visitCompact(int groupId, long index, long term) {
        getGroup(groupId).replayCompact(index, term);
    }

    @Override
    public void visitReset(int groupId, long index, long term) {
        getGroup(groupId).replayReset(index, term);
    }

    @Override
    public void visitCopy(int groupId, long index, long term, int offset) {
        long address = offset == WalAddress.LOST_OFFSET
                ? WalAddress.encodeAddress(WalAddress.getSegmentNumber(commitAddress), offset)
                : commitAddress + offset;
        getGroup(groupId).replayCopy(index, term, address);
    }

    @Override
    public void visitCopyEnd(int groupId, long baseIndex, long baseTerm) {
        getGroup(groupId).replayCopyEnd(baseIndex, baseTerm);
    }

    private GroupReplay getGroup(int groupId) {
        return groups.computeIfAbsent(groupId, _ -> {
            var group = new GroupReplay();
            if (hasLostCommit) {
                group.recordLostCommit();
            }
            return group;
        });
    }
}
