package io.twinsite.storage.index;

import io.twinsite.storage.keyvalue.FrozenChanges;
import io.twinsite.storage.keyvalue.KeySpace;
import io.twinsite.storage.keyvalue.KeyValueReader;
import io.twinsite.storage.keyvalue.KeyValueStore;
import io.twinsite.storage.migration.RocksIndexRows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Persists one partition's index as a sequence of {@link IndexBlock}s. Their checkpoints cycle through the slices, at the
 * rate that the {@link IndexFlusher} sets, and a block is dropped once every slice has a newer checkpoint.
 *
 * <p>A slice without a checkpoint starts empty, or from the {@link RocksIndexRows} of an earlier release. The first cycle
 * therefore converts those, and a crash at any point leaves a complete index.
 */
final class IndexJournal {
    private static final IndexChange ABSENT = new IndexChange();

    private final KeySpace rowSpace;
    private final IndexSlice[] slices;
    private final AttributeNames names;
    private final IndexBuffer changes = new IndexBuffer();
    private final ArrayDeque<IndexBlock> blocks = new ArrayDeque<>();

    /** Per slice, the block with its checkpoint, or else the first block. */
    private final long[] requiredBlockNumbers = new long[IndexSlice.COUNT];

    /** The blocks that {@link #clear} has dropped since the last freeze. */
    private final List<IndexBlock> clearedBlocks = new ArrayList<>();

    private long nextBlockNumber = 1;
    private int nextSliceIndex;
    private int persistedNameCount;
    private long entryCount;
    private long changeCount;

    /** Negative until the first freeze. */
    private double dueSliceCount = -1;

    private boolean hasMigrationRows;
    private boolean areMigrationRowsObsolete;
    private boolean isRowRewriteDue;

    IndexJournal(int partition, IndexSlice[] slices, AttributeNames names) {
        this.rowSpace = new KeySpace(partition, KeySpace.INDEX_BLOCKS);
        this.slices = slices;
        this.names = names;
        Arrays.fill(requiredBlockNumbers, nextBlockNumber);
    }

    /**
     * Fills the empty slices with the index as of the last flush.
     *
     * @throws io.twinsite.storage.DamagedPartitionException if a row or a block is missing or damaged beyond repair
     */
    void recoverSlices(KeyValueReader store, IndexFiles files) {
        var loader = new IndexLoader(rowSpace, slices, names);
        List<IndexBlock> storedBlocks = loader.readRows(store);
        hasMigrationRows = loader.loadSlices(storedBlocks, store, files);
        if (!storedBlocks.isEmpty()) {
            Arrays.fill(requiredBlockNumbers, storedBlocks.getFirst().number());
        }
        for (IndexBlock block : storedBlocks) {
            addBlock(block, files);
            for (int index = 0; index < block.sliceCount(); index++) {
                requiredBlockNumbers[block.getSliceIndex(index)] = block.number();
            }
        }
        persistedNameCount = names.getCount();
        entryCount = Arrays.stream(slices).mapToLong(IndexSlice::getEntryCount).sum();
    }

    /** Records that {@code change} replaces {@code previous}. An absent entry is a removal with zeros in all fields. */
    void appendChange(IndexChange previous, IndexChange change, boolean isFirstAtPosition) {
        if (!previous.isRemoval() || !change.isRemoval()) {
            ChangeCodec.appendChange(changes, previous, change, previous.isRemoval() || !isFirstAtPosition);
            entryCount += (previous.isRemoval() ? 1 : 0) - (change.isRemoval() ? 1 : 0);
            changeCount++;
        }
    }

    long getBufferBytes() {
        return changes.getCapacityBytes();
    }

    long getEntryCount() {
        return entryCount;
    }

    /** Returns the number of changes since the previous call. */
    long takeChangeCount() {
        long count = changeCount;
        changeCount = 0;
        return count;
    }

    /** Returns the oldest file that recovery needs, or {@link Long#MAX_VALUE} if it needs none. */
    long getOldestFileNumber() {
        if (hasMigrationRows) {
            return IndexFiles.MIGRATION_FILE_NUMBER;
        }
        return blocks.isEmpty() ? Long.MAX_VALUE : blocks.getFirst().fileNumber();
    }

    /** Appends a block to the file of {@code flusher} if one is due, and adds the changes of the rows to {@code flush}. */
    void freezeChanges(List<FrozenChanges> flush, IndexFlusher flusher) {
        int sliceCount = takeDueSliceCount(flusher);
        boolean hasNewBlock = sliceCount > 0 || changes.getSizeBytes() > 0;
        if (hasNewBlock) {
            appendBlock(sliceCount, flusher);
        }
        changes.clear();
        if (hasNewBlock || isRowRewriteDue || areMigrationRowsObsolete || !clearedBlocks.isEmpty()) {
            flush.add(freezeRows(hasNewBlock, flusher.getFiles()));
        }
    }

    void clear() {
        clearedBlocks.addAll(blocks);
        blocks.clear();
        changes.clear();
        // The other partitions' checkpoints free the files that these blocks share with them.
        changeCount += entryCount * IndexFlusher.CHANGES_PER_CHECKPOINT_ENTRY;
        entryCount = 0;
        nextSliceIndex = 0;
        persistedNameCount = 0;
        Arrays.fill(requiredBlockNumbers, nextBlockNumber);
        discardMigrationRows();
    }

    /** Makes the next flush replace the rows that the store may have lost. */
    void rewriteRows() {
        isRowRewriteDue = true;
    }

    void freeMemory() {
        changes.freeMemory();
    }

    private int takeDueSliceCount(IndexFlusher flusher) {
        if (hasMigrationRows && isRowRewriteDue) {
            return IndexSlice.COUNT;
        }
        if (blocks.isEmpty() && !hasMigrationRows && changes.getSizeBytes() == 0) {
            return 0;
        }
        int minSliceCount = Math.clamp(
                flusher.getMinCheckpointEntryCount() * IndexSlice.COUNT / (entryCount + 1), 1, IndexSlice.COUNT);
        if (dueSliceCount < 0) {
            dueSliceCount = flusher.getInitialPhase(rowSpace.partition()) * minSliceCount;
        }
        dueSliceCount += flusher.getCheckpointFraction() * IndexSlice.COUNT;
        int sliceCount = dueSliceCount < minSliceCount ? 0 : Math.min(IndexSlice.COUNT, (int) dueSliceCount);
        dueSliceCount -= sliceCount;
        return sliceCount;
    }

    private void appendBlock(int sliceCount, IndexFlusher flusher) {
        IndexBuffer output = flusher.getOutput();
        long offset = output.getSizeBytes();
        // A checkpoint repeats the names, because it lets the earlier blocks be dropped.
        byte[] encodedNames =
                sliceCount > 0 || names.getCount() > persistedNameCount ? names.encodeNames() : new byte[0];
        persistedNameCount = names.getCount();
        output.appendInt(encodedNames.length);
        output.appendBytes(encodedNames);
        // A checkpoint of all slices includes every change.
        if (sliceCount == IndexSlice.COUNT) {
            changes.clear();
        }
        output.appendInt(Math.toIntExact(changes.getSizeBytes()));
        output.appendRange(changes.getContent(), 0, changes.getSizeBytes());
        for (int index = 0; index < sliceCount; index++) {
            int sliceIndex = (nextSliceIndex + index) % IndexSlice.COUNT;
            appendCheckpoint(slices[sliceIndex], output);
            requiredBlockNumbers[sliceIndex] = nextBlockNumber;
        }
        if (nextSliceIndex + sliceCount >= IndexSlice.COUNT) {
            discardMigrationRows();
        }
        addBlock(
                new IndexBlock(
                        nextBlockNumber,
                        requiredBlockNumbers[(nextSliceIndex + sliceCount) % IndexSlice.COUNT],
                        nextSliceIndex,
                        sliceCount,
                        flusher.getOrAssignFileNumber(),
                        offset,
                        Math.toIntExact(output.getSizeBytes() - offset),
                        IndexBlock.computeChecksum(output.getContent().asSlice(offset))),
                flusher.getFiles());
    }

    private static void appendCheckpoint(IndexSlice slice, IndexBuffer output) {
        output.appendInt(slice.getEntryCount());
        slice.forEachEntry(entry -> ChangeCodec.appendChange(output, ABSENT, entry, /* needsFingerprint= */ true));
    }

    private void addBlock(IndexBlock block, IndexFiles files) {
        blocks.add(block);
        files.retainBlock(block);
        nextBlockNumber = block.number() + 1;
        nextSliceIndex = block.getSliceIndex(block.sliceCount());
    }

    private void discardMigrationRows() {
        areMigrationRowsObsolete |= hasMigrationRows;
        hasMigrationRows = false;
    }

    private FrozenChanges freezeRows(boolean hasNewBlock, IndexFiles files) {
        var droppedBlocks = new ArrayList<>(clearedBlocks);
        while (!blocks.isEmpty()
                && blocks.getFirst().number() < blocks.getLast().firstRequiredNumber()) {
            droppedBlocks.add(blocks.removeFirst());
        }
        List<IndexBlock> newBlocks = hasNewBlock ? List.of(blocks.getLast()) : List.of();
        List<IndexBlock> writtenBlocks = isRowRewriteDue ? List.copyOf(blocks) : newBlocks;
        boolean deletesMigrationRows = areMigrationRowsObsolete;
        clearedBlocks.clear();
        isRowRewriteDue = false;
        areMigrationRowsObsolete = false;
        return new FrozenChanges(
                batch -> writeRows(batch, writtenBlocks, droppedBlocks, deletesMigrationRows),
                () -> droppedBlocks.forEach(files::releaseBlock));
    }

    private void writeRows(
            KeyValueStore.Batch batch,
            List<IndexBlock> writtenBlocks,
            List<IndexBlock> droppedBlocks,
            boolean deletesMigrationRows) {
        writtenBlocks.forEach(block -> batch.putValue(rowSpace.createKey(block.number()), block.encodeRow()));
        droppedBlocks.forEach(block -> batch.deleteValue(rowSpace.createKey(block.number())));
        if (deletesMigrationRows) {
            new RocksIndexRows(rowSpace.partition()).deleteRows(batch);
        }
    }
}
