package io.twinsite.storage.index;

import static io.twinsite.storage.index.IndexEntry.INT;

import io.twinsite.model.MalformedDataException;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.DamagedPartitionException;
import io.twinsite.storage.keyvalue.KeySpace;
import io.twinsite.storage.keyvalue.KeyValueReader;
import io.twinsite.storage.migration.RocksIndexRows;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Reads what an {@link IndexJournal} has written into empty slices. Failures are {@link DamagedPartitionException}s. */
final class IndexLoader implements RocksIndexRows.EntrySink {
    private final KeySpace rowSpace;
    private final IndexSlice[] slices;
    private final AttributeNames names;
    private final IndexChange entry = new IndexChange();

    /** Per slice, the block with its newest checkpoint, or 0. */
    private final long[] checkpointBlockNumbers = new long[IndexSlice.COUNT];

    /** Replaying one slice at a time keeps it in the processor's cache. */
    private final IndexBuffer[] changesBySlice =
            Stream.generate(IndexBuffer::new).limit(IndexSlice.COUNT).toArray(IndexBuffer[]::new);

    @SuppressWarnings("UnusedVariable") // Keeps the JIT compiler from removing the loads.
    private long cacheLoadSink;

    IndexLoader(KeySpace rowSpace, IndexSlice[] slices, AttributeNames names) {
        this.rowSpace = rowSpace;
        this.slices = slices;
        this.names = names;
    }

    /** Returns the blocks that recovery needs, oldest first. */
    List<IndexBlock> readRows(KeyValueReader store) {
        var blocks = new ArrayList<IndexBlock>();
        try (var cursor = store.openCursor(rowSpace.getStartKey(), rowSpace.getEndKey())) {
            for (var row = cursor.readNext(); row != null; row = cursor.readNext()) {
                blocks.add(IndexBlock.decodeRow(KeySpace.getNumber(row.key()), row.value()));
            }
        } catch (MalformedDataException exception) {
            throw createFailure("a row is malformed", exception);
        }
        if (!blocks.isEmpty()) {
            long firstNumber = blocks.getLast().firstRequiredNumber();
            if (blocks.getFirst().number() != firstNumber
                    || blocks.getLast().number() != firstNumber + blocks.size() - 1) {
                throw new DamagedPartitionException(
                        rowSpace.partition(),
                        "the index lacks a row: partition=%d, firstBlockNumber=%d, lastBlockNumber=%d, rowCount=%d"
                                .formatted(
                                        rowSpace.partition(),
                                        firstNumber,
                                        blocks.getLast().number(),
                                        blocks.size()));
            }
        }
        return blocks;
    }

    /** Returns whether the slices still depend on {@link RocksIndexRows}. */
    boolean loadSlices(List<IndexBlock> blocks, KeyValueReader store, IndexFiles files) {
        for (IndexBlock block : blocks) {
            for (int index = 0; index < block.sliceCount(); index++) {
                checkpointBlockNumbers[block.getSliceIndex(index)] = block.number();
            }
        }
        boolean hasMigrationRows = Arrays.stream(checkpointBlockNumbers).anyMatch(number -> number == 0)
                && new RocksIndexRows(rowSpace.partition()).readEntries(store, this);
        try (var reader = files.openReader()) {
            blocks.forEach(block -> loadBlock(block, reader.readBlock(block)));
            for (int sliceIndex = 0; sliceIndex < IndexSlice.COUNT; sliceIndex++) {
                replayChanges(slices[sliceIndex], changesBySlice[sliceIndex].getContent());
            }
        } catch (CorruptionException | MalformedDataException exception) {
            throw createFailure(String.valueOf(exception.getMessage()), exception);
        } finally {
            Arrays.stream(changesBySlice).forEach(IndexBuffer::freeMemory);
        }
        return hasMigrationRows;
    }

    @Override
    public void reserveEntries(int sliceIndex, int entryCount) {
        slices[sliceIndex].reserveEntries(entryCount);
    }

    @Override
    public void putEntry(long position, long fingerprint, long metadataLocation, long taggedContentLocation) {
        getSlice(position).applyChange(entry.setEntry(position, fingerprint, metadataLocation, taggedContentLocation));
    }

    private void loadBlock(IndexBlock block, MemorySegment content) {
        int nameBytes = content.get(INT, 0);
        if (nameBytes > 0) {
            names.decodeNames(content.asSlice(Integer.BYTES, nameBytes).toArray(ValueLayout.JAVA_BYTE));
        }
        long changesOffset = 2L * Integer.BYTES + nameBytes;
        long offset = changesOffset + content.get(INT, changesOffset - Integer.BYTES);
        collectChanges(block.number(), content.asSlice(changesOffset, offset - changesOffset));
        for (int index = 0; index < block.sliceCount(); index++) {
            offset = loadCheckpoint(slices[block.getSliceIndex(index)], content, offset);
        }
    }

    /** Keeps the changes that follow the newest checkpoint of their slice. */
    private void collectChanges(long blockNumber, MemorySegment changes) {
        for (long offset = 0, endOffset; offset < changes.byteSize(); offset = endOffset) {
            endOffset = ChangeCodec.getEndOffset(changes, offset);
            int sliceIndex = IndexSlice.getSliceIndex(ChangeCodec.readPosition(changes, offset));
            if (checkpointBlockNumbers[sliceIndex] < blockNumber) {
                changesBySlice[sliceIndex].appendRange(changes, offset, endOffset);
            }
        }
    }

    private void replayChanges(IndexSlice slice, MemorySegment changes) {
        if (changes.byteSize() > 0) {
            cacheLoadSink += slice.readAllSlots();
        }
        for (long offset = 0; offset < changes.byteSize(); offset = ChangeCodec.getEndOffset(changes, offset)) {
            ChangeCodec.applyChange(changes, offset, slice, entry);
        }
    }

    /** Replaces the entries of {@code slice}, and returns the end of its checkpoint. */
    private long loadCheckpoint(IndexSlice slice, MemorySegment content, long startOffset) {
        int entryCount = content.get(INT, startOffset);
        long offset = startOffset + Integer.BYTES;
        slice.clear();
        if (entryCount > 0) {
            slice.reserveEntries(entryCount);
        }
        int slot = IndexSlice.NO_SLOT;
        for (int index = 0; index < entryCount; index++) {
            ChangeCodec.readInsertion(content, offset, entry);
            slot = slice.appendEntry(slot, entry);
            offset = ChangeCodec.getEndOffset(content, offset);
        }
        return offset;
    }

    private IndexSlice getSlice(long position) {
        return slices[IndexSlice.getSliceIndex(position)];
    }

    private DamagedPartitionException createFailure(String reason, Exception cause) {
        return new DamagedPartitionException(
                rowSpace.partition(),
                "cannot load the index of partition %d: %s".formatted(rowSpace.partition(), reason),
                cause);
    }
}
