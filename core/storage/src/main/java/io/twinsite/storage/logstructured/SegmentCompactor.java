package io.twinsite.storage.logstructured;

import io.twinsite.model.RecordView;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.ScanOrder;
import io.twinsite.storage.disk.DiskClass;
import io.twinsite.storage.disk.DiskWork;
import io.twinsite.storage.index.PartitionIndex;
import io.twinsite.storage.index.RecordMoves;
import io.twinsite.storage.segment.ImportMerger;
import io.twinsite.storage.segment.Location;
import io.twinsite.storage.segment.LogSegment;
import io.twinsite.storage.segment.NativeMemory;
import io.twinsite.storage.segment.RecordCodec;
import io.twinsite.storage.segment.Segment;
import io.twinsite.storage.segment.SegmentTable;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Moves the live records of some segments into one new segment, while the shards keep reading and writing. */
final class SegmentCompactor implements AutoCloseable {
    static final double MIN_WORK_FRACTION = 0.15;

    private static final int READ_BUFFER_BYTES = 512 << 10;
    private static final int ORDER_SAMPLE_BYTES = 512 << 10;

    /** Bounds the time for which the compactor holds a partition's index. */
    private static final int MAX_MOVES_PER_BATCH = 128;

    /** About this many index entries can be scanned in the time that reading a record and looking it up takes. */
    private static final int INDEX_ENTRIES_PER_RECORD_READ = 32;

    private final SegmentTable segments;
    private final List<PartitionIndex> indexes;
    private final RecordCodec codec = new RecordCodec();
    private final ImportMerger merger;
    private final ByteBuffer readBuffer = ByteBuffer.allocateDirect(READ_BUFFER_BYTES);
    private final MemorySegment outputBuffer = NativeMemory.allocateMemory(Location.MAX_SEGMENT_BYTES);
    private final Map<Segment, Long> copiedBytesBySource = new HashMap<>();
    private final AtomicLong totalCopyBytes = new AtomicLong();
    private DutyCycle dutyCycle;
    private DiskWork diskWork = DiskWork.of(DiskClass.CLEANING, MIN_WORK_FRACTION);
    private long damagedBytes;

    SegmentCompactor(SegmentTable segments, List<PartitionIndex> indexes) {
        this.segments = segments;
        this.indexes = indexes;
        this.merger = new ImportMerger(segments, codec);
        this.dutyCycle = new DutyCycle(segments.getClock(), MIN_WORK_FRACTION);
    }

    /**
     * Leaves the sealed {@code sources}, whose live records must fit in one segment, without live records. The copy is
     * sorted by partition and scan position, and has one record for a document whose import is in the sources too.
     *
     * @param workFraction the share of one CPU, and of the disk's time, to use
     * @return false if the disk had no space for the copy; nothing has moved then
     */
    boolean compactSegments(List<Segment> sources, double workFraction) {
        if (!moveRecords(sources, workFraction, isIndexScanCheaper(sources), new DamageReport(indexes))) {
            return false;
        }
        // A record that remains is damaged, or was not where its index entry says.
        sources.forEach(source -> verifyLiveBytes(source, 0));
        return true;
    }

    /** Marks {@code segment} as damaged if the indexes refer to more than the {@code foundBytes} of a finished scan. */
    void verifyLiveBytes(Segment segment, long foundBytes) {
        if (segment.getLiveBytes() > foundBytes) {
            // No scan finds the records of a partition that was cleared since the last flush.
            indexes.forEach(PartitionIndex::releaseDiscardedRecords);
        }
        if (segment.getLiveBytes() > foundBytes) {
            segment.markDamaged();
        }
    }

    /**
     * Moves the intact records of a damaged segment, reports the others for repair, and returns their size, or {@link
     * Long#MAX_VALUE} if the disk had no space for the copy.
     */
    long evacuateSegment(Segment source, DamageReport report) {
        report.startEvacuation();
        return moveRecords(List.of(source), MIN_WORK_FRACTION, /* scansIndex= */ true, report)
                ? damagedBytes
                : Long.MAX_VALUE;
    }

    /** Returns the size of the copies whose sources only wait for a flush or for the end of a snapshot. */
    long getPendingCopyBytes() {
        return copiedBytesBySource.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Returns the size of all copies so far. May be called from any thread. */
    long getTotalCopyBytes() {
        return totalCopyBytes.get();
    }

    /** Records that {@code source} was retired. */
    void removeSource(Segment source) {
        copiedBytesBySource.remove(source);
    }

    private boolean moveRecords(List<Segment> sources, double workFraction, boolean scansIndex, DamageReport report) {
        damagedBytes = 0;
        dutyCycle = new DutyCycle(segments.getClock(), workFraction);
        diskWork = DiskWork.of(DiskClass.CLEANING, workFraction);
        // The unused part of a recycled file is discarded at once, so it must be small.
        Segment output = segments.recycleSegment(
                outputBuffer,
                2 * sources.stream().mapToLong(Segment::getLiveBytes).sum());
        List<RecordMoves> moves = createMovesPerPartition();
        if (scansIndex) {
            collectIndexedRecords(sources, moves);
        } else {
            sources.forEach(source -> collectLiveRecords(source, moves));
        }
        for (int partition = 0; partition < moves.size(); partition++) {
            moves.get(partition).sortByPosition();
            copyRecords(partition, moves.get(partition), output, report);
        }
        boolean isEmpty = output.getAppendOffset() == 0;
        // Waiting for space would block the only thread that frees any.
        if (isEmpty || !output.tryWriteThrough(output.getAppendOffset(), diskWork)) {
            segments.discardSegment(output);
            return isEmpty;
        }
        output.seal(diskWork);
        totalCopyBytes.addAndGet(output.getFileBytes());
        forEachBatch(
                moves,
                (partition, fromIndex, toIndex) ->
                        indexes.get(partition).relocateRecords(moves.get(partition), fromIndex, toIndex));
        sources.stream()
                .filter(source -> source.getLiveBytes() == 0)
                .findFirst()
                .ifPresent(source -> copiedBytesBySource.put(source, output.getFileBytes()));
        return true;
    }

    boolean startsSorted(Segment segment) {
        if (segment instanceof LogSegment) {
            return false;
        }
        segment.loadPrefix(ORDER_SAMPLE_BYTES, readBuffer, diskWork);
        long previousRank = 0;
        int offset = 0;
        while (offset <= Math.min(segment.getLastRecordOffset(), ORDER_SAMPLE_BYTES)) {
            RecordView record = viewHeadIfIntact(segment, offset);
            long rank = record == null ? -1 : record.getPartition() * ScanOrder.END + ScanOrder.getPosition(record);
            if (record == null || rank < previousRank) {
                return false;
            }
            previousRank = rank;
            offset += record.getRecordBytes();
        }
        return true;
    }

    @Override
    public void close() {
        NativeMemory.freeMemory(outputBuffer);
    }

    boolean isIndexScanCheaper(List<Segment> sources) {
        long garbageBytes = sources.stream()
                .mapToLong(source -> source.getFileBytes() - source.getLiveBytes())
                .sum();
        long liveBytes = segments.listSegments().stream()
                .mapToLong(Segment::getLiveBytes)
                .sum();
        return liveBytes < garbageBytes * INDEX_ENTRIES_PER_RECORD_READ;
    }

    private void collectIndexedRecords(List<Segment> sources, List<RecordMoves> moves) {
        var sourceIds = new BitSet();
        for (Segment source : sources) {
            source.loadPrefix(source.getFileBytes(), readBuffer, diskWork);
            sourceIds.set(source.getId());
        }
        for (int partition = 0; partition < indexes.size(); partition++) {
            indexes.get(partition).collectLiveRecords(sourceIds, moves.get(partition), dutyCycle::pauseIfDue);
        }
    }

    private void collectLiveRecords(Segment source, List<RecordMoves> moves) {
        List<RecordMoves> records = listRecords(source);
        forEachBatch(
                records,
                (partition, fromIndex, toIndex) -> indexes.get(partition)
                        .selectLiveRecords(records.get(partition), fromIndex, toIndex, moves.get(partition)));
    }

    private void copyRecords(int partition, RecordMoves moves, Segment output, DamageReport report) {
        int index = 0;
        while (index < moves.getCount()) {
            if (tryMergeImport(partition, moves, index, output)) {
                index += 2;
            } else {
                copyRecord(partition, moves, index++, output, report);
            }
            dutyCycle.pauseIfDue();
        }
    }

    private void copyRecord(int partition, RecordMoves moves, int index, Segment output, DamageReport report) {
        long location = moves.getOldLocation(index);
        long position = moves.getPosition(index);
        try {
            restoreVersionState(partition, location);
            moves.setNewLocation(
                    index, codec.copyRecord(segments.getSegment(location), location, partition, position, output));
        } catch (CorruptionException _) {
            // The record stays in its segment until a repair or a write replaces it.
            moves.setNewLocation(index, location);
            damagedBytes += Location.getRoundedBytes(location);
            report.addRecord(partition, position);
        }
    }

    /**
     * Gives the moves at {@code index} and after it one copy, if they are a document and its import. That copy can stand
     * for either record alone, so a write may replace the other before the relocation.
     */
    private boolean tryMergeImport(int partition, RecordMoves moves, int index, Segment output) {
        long position = moves.getPosition(index);
        if (index + 1 == moves.getCount() || moves.getPosition(index + 1) != position) {
            return false;
        }
        long first = moves.getOldLocation(index);
        long second = moves.getOldLocation(index + 1);
        long location = mergeRecords(partition, position, first, second, output);
        if (location == Location.NONE) {
            location = mergeRecords(partition, position, second, first, output);
        }
        moves.setNewLocation(index, location);
        moves.setNewLocation(index + 1, location);
        return location != Location.NONE;
    }

    /** Returns {@link Location#NONE} if it has written nothing. */
    private long mergeRecords(
            int partition, long position, long metadataLocation, long contentLocation, Segment output) {
        if (!indexes.get(partition).isImportOfRecord(position, metadataLocation, contentLocation)) {
            return Location.NONE;
        }
        try {
            restoreVersionState(partition, metadataLocation);
            return merger.mergeRecords(metadataLocation, contentLocation, partition, position, output);
        } catch (CorruptionException _) {
            // The separate copies save the intact record, and report the other.
            return Location.NONE;
        }
    }

    private void restoreVersionState(int partition, long location) {
        Segment source = segments.getSegment(location);
        if (source.mayLackVersionState()) {
            indexes.get(partition).restoreVersionState(location, codec.viewStoredHead(source, location));
        }
    }

    private List<RecordMoves> listRecords(Segment source) {
        source.loadPrefix(source.getFileBytes(), readBuffer, diskWork);
        List<RecordMoves> records = createMovesPerPartition();
        if (source instanceof LogSegment logSegment) {
            logSegment.forEachRecord((record, offset) -> addRecord(records, source, offset, record));
            return records;
        }
        int offset = 0;
        while (offset <= source.getLastRecordOffset()) {
            RecordView record = viewHeadIfIntact(source, offset);
            if (record == null) {
                break;
            }
            addRecord(records, source, offset, record);
            offset += record.getRecordBytes();
        }
        return records;
    }

    private void addRecord(List<RecordMoves> records, Segment source, int offset, RecordView record) {
        long location = Location.encodeLocation(source.getId(), offset, record.getRecordBytes());
        records.get(record.getPartition()).addRecord(ScanOrder.getPosition(record), location);
        dutyCycle.pauseIfDue();
    }

    private @Nullable RecordView viewHeadIfIntact(Segment segment, int offset) {
        try {
            return codec.viewHeadAt(segment, offset);
        } catch (CorruptionException _) {
            return null;
        }
    }

    private List<RecordMoves> createMovesPerPartition() {
        return indexes.stream().map(_ -> new RecordMoves()).toList();
    }

    private void forEachBatch(List<RecordMoves> movesByPartition, BatchAction action) {
        for (int partition = 0; partition < movesByPartition.size(); partition++) {
            int moveCount = movesByPartition.get(partition).getCount();
            for (int start = 0; start < moveCount; start += MAX_MOVES_PER_BATCH) {
                action.processBatch(partition, start, Math.min(moveCount, start + MAX_MOVES_PER_BATCH));
                dutyCycle.pauseIfDue();
            }
        }
    }

    @FunctionalInterface
    private interface BatchAction {
        void processBatch(int partition, int fromIndex, int toIndex);
    }
}
