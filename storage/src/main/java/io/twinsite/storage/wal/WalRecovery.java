package io.twinsite.storage.wal;

import io.twinsite.model.ByteReader;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.disk.DiskFile;
import java.io.IOException;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Verifies the retained segments after a restart, and replays them into the group indexes. */
final class WalRecovery implements WalBatch.RecordVisitor {
    private static final int PREFETCH_DISTANCE = 2;

    private final SegmentSet segments;
    private final SortedMap<Integer, GroupIndex> groups = new TreeMap<>();
    private final SortedMap<Integer, Base> latestBases = new TreeMap<>();
    private int firstSegmentNumber = SegmentSet.INITIAL_SEGMENT_NUMBER;
    private long commitAddress;

    private record Base(long index, long term) {}

    private WalRecovery(SegmentSet segments) {
        this.segments = segments;
    }

    /** Opens the retained files among {@code fileNumbers} in {@code segments}, and returns the indexes by group ID. */
    static SortedMap<Integer, GroupIndex> recoverGroups(SegmentSet segments, List<Integer> fileNumbers)
            throws IOException {
        var recovery = new WalRecovery(segments);
        if (!fileNumbers.isEmpty()) {
            recovery.replaySegments(fileNumbers);
        }
        recovery.groups.forEach(WalRecovery::verifyGroup);
        return recovery.groups;
    }

    private void replaySegments(List<Integer> fileNumbers) throws IOException {
        // Read the headers from the newest down, because the newest names the oldest segment that is required.
        var headers = new TreeMap<Integer, SegmentHeader>();
        for (int number = fileNumbers.getLast(); number >= firstSegmentNumber; number--) {
            SegmentHeader header = fileNumbers.contains(number) ? readHeader(segments.openSegment(number)) : null;
            if (header != null) {
                headers.put(number, header);
                firstSegmentNumber = Math.max(firstSegmentNumber, header.firstSegmentNumber());
            } else if (number == fileNumbers.getLast()) {
                CommitScanner.verifyTail(segments.getSegment(number));
                segments.closeSegment(number);
            } else {
                throw new CorruptionException(
                        "write-ahead log segment is missing or has no header: file=" + WalSegment.getFileName(number));
            }
        }
        for (int number : headers.keySet()) {
            if (headers.containsKey(number + PREFETCH_DISTANCE)) {
                DiskFile file = segments.getSegment(number + PREFETCH_DISTANCE).getFile();
                var _ = file.prefetchRange(0, file.getSizeBytes());
            }
            replaySegment(segments.getSegment(number), headers.get(number + 1));
        }
    }

    private static @Nullable SegmentHeader readHeader(WalSegment segment) throws IOException {
        // After a process crash, reads return writes that are not durable yet.
        segment.getFile().syncData();
        byte[] commit = CommitScanner.readNextCommit(segment);
        return commit == null ? null : SegmentHeader.decodeHeader(commit);
    }

    private void replaySegment(WalSegment segment, @Nullable SegmentHeader nextHeader) throws IOException {
        commitAddress = segment.getEndAddress();
        byte[] commit;
        while ((commit = CommitScanner.readNextCommit(segment)) != null) {
            WalBatch.decodeRecords(new ByteReader(commit), this);
            commitAddress = segment.getEndAddress();
        }
        if (nextHeader == null) {
            CommitScanner.verifyTail(segment);
        } else if (segment.getEndSector() != nextHeader.previousEndSector()) {
            throw segment.createCorruptionException("commit of a closed segment is damaged", segment.getEndSector());
        }
    }

    @Override
    public void visitEntry(int groupId, long index, long term, int offset) {
        GroupIndex group = getGroup(groupId);
        if (index <= group.getBaseIndex() || index > group.getLastIndex() + 1) {
            // The predecessor was in a recycled segment, so later records compact or overwrite up to this entry.
            Base base = latestBases.getOrDefault(groupId, new Base(0, 0));
            group.resetEntries(index - 1, index - 1 == base.index() ? base.term() : GroupIndex.UNKNOWN_TERM);
        }
        group.appendEntry(index, term, commitAddress + offset);
    }

    @Override
    public void visitState(int groupId, byte[] state) {
        getGroup(groupId).setState(state);
    }

    @Override
    public void visitCompact(int groupId, long index, long term) {
        latestBases.put(groupId, new Base(index, term));
        getGroup(groupId).compactEntries(index, term);
    }

    @Override
    public void visitReset(int groupId, long index, long term) {
        latestBases.put(groupId, new Base(index, term));
        getGroup(groupId).resetEntries(index, term);
    }

    private GroupIndex getGroup(int groupId) {
        GroupIndex group = groups.computeIfAbsent(groupId, _ -> new GroupIndex());
        group.setMetadataSegment(firstSegmentNumber);
        return group;
    }

    private static void verifyGroup(int groupId, GroupIndex group) {
        if (group.getTerm(group.getBaseIndex()) == GroupIndex.UNKNOWN_TERM) {
            throw new CorruptionException(
                    "write-ahead log entry is missing: groupId=%d, index=%d".formatted(groupId, group.getBaseIndex()));
        }
    }
}
