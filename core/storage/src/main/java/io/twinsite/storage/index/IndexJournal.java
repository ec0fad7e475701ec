package io.twinsite.storage.index;

import io.twinsite.storage.DamagedPartitionException;
import io.twinsite.storage.keyvalue.FrozenChanges;
import io.twinsite.storage.keyvalue.KeySpace;
import io.twinsite.storage.keyvalue.KeyValueReader;
import io.twinsite.storage.keyvalue.KeyValueStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/**
 * Persists one partition's index as a checkpoint of each slice plus numbered chunks of changed entries, one per flush.
 *
 * <p>The slice with the oldest checkpoint is rewritten after as many changes as it has entries. A change therefore
 * writes two entries on average, and the chunks that recovery replays are about as large as the index.
 */
final class IndexJournal {
    private static final int MIN_CHANGES_PER_CHECKPOINT = 256;
    private static final int INITIAL_CHUNK_BYTES = 16 * IndexEntry.BYTES;

    // A new buffer for each flush would survive young collections, and fill the old generation. Only a large one that
    // the last chunk hardly used is released.
    private static final int MAX_IDLE_CHUNK_BYTES = 32 << 10;
    private static final int MIN_CHUNK_USE_DIVISOR = 8;

    private final KeySpace checkpointSpace;
    private final KeySpace chunkSpace;

    /** Per slice, the chunk that was open at its checkpoint. Replaying that whole chunk is idempotent. */
    private final long[] checkpointChunkNumbers = new long[IndexSlice.COUNT];

    private final List<Consumer<KeyValueStore.Batch>> pendingWrites = new ArrayList<>();
    private ByteBuffer openChunk = ByteBuffer.allocate(INITIAL_CHUNK_BYTES);
    private long firstChunkNumber = 1;
    private long openChunkNumber = 1;
    private int changesUntilCheckpoint = MIN_CHANGES_PER_CHECKPOINT;

    IndexJournal(int partition) {
        checkpointSpace = new KeySpace(partition, KeySpace.INDEX_SLICES);
        chunkSpace = new KeySpace(partition, KeySpace.INDEX_JOURNAL);
    }

    /**
     * Fills the empty {@code slices} with the index as of the last flush.
     *
     * @throws DamagedPartitionException if a row is unreadable, malformed or missing from its sequence
     */
    void recoverSlices(KeyValueReader store, IndexSlice[] slices) {
        var change = new IndexChange();
        readValues(store, checkpointSpace, (checkpoint, sliceIndex) -> {
            // The slices get their first checkpoints in ascending order.
            verifyRow(
                    checkpoint.remaining() % IndexEntry.BYTES == Long.BYTES
                            && (sliceIndex == 0
                                    || (sliceIndex < slices.length
                                            && checkpointChunkNumbers[(int) sliceIndex - 1] > 0)),
                    checkpointSpace,
                    sliceIndex);
            IndexSlice slice = slices[(int) sliceIndex];
            checkpointChunkNumbers[(int) sliceIndex] = checkpoint.getLong();
            slice.reserveEntries(checkpoint.remaining() / IndexEntry.BYTES);
            while (checkpoint.hasRemaining()) {
                slice.applyChange(change.readFrom(checkpoint));
            }
        });
        readValues(store, chunkSpace, (chunk, chunkNumber) -> {
            boolean isFirst = firstChunkNumber == openChunkNumber;
            verifyRow(
                    chunk.remaining() % IndexEntry.BYTES == 0 && (isFirst || chunkNumber == openChunkNumber),
                    chunkSpace,
                    chunkNumber);
            if (isFirst) {
                firstChunkNumber = chunkNumber;
            }
            openChunkNumber = chunkNumber + 1;
            // The count is not persisted. Restarting it would let frequent restarts postpone every checkpoint.
            changesUntilCheckpoint = 1;
            while (chunk.hasRemaining()) {
                int sliceIndex = IndexSlice.getSliceIndex(change.readFrom(chunk).position);
                if (chunkNumber >= checkpointChunkNumbers[sliceIndex]) {
                    slices[sliceIndex].applyChange(change);
                }
            }
        });
        for (long chunkNumber : checkpointChunkNumbers) {
            verifyRow(
                    chunkNumber == 0 || (chunkNumber >= firstChunkNumber && chunkNumber < openChunkNumber),
                    chunkSpace,
                    chunkNumber);
        }
    }

    /** Records {@code change}, which was just applied to {@code slices}. */
    void appendChange(IndexChange change, IndexSlice[] slices) {
        if (!openChunk.hasRemaining()) {
            openChunk = ByteBuffer.allocate(openChunk.capacity() * 2).put(openChunk.flip());
        }
        change.writeTo(openChunk);
        if (--changesUntilCheckpoint == 0) {
            int sliceIndex = findOldestCheckpoint();
            if (checkpointChunkNumbers[sliceIndex] < openChunkNumber) {
                checkpointSlice(sliceIndex, slices[sliceIndex]);
            }
            changesUntilCheckpoint = Math.max(MIN_CHANGES_PER_CHECKPOINT, slices[sliceIndex].getEntryCount());
        }
    }

    void freezeChanges(List<FrozenChanges> flush) {
        int chunkBytes = openChunk.position();
        if (chunkBytes > 0) {
            closeChunk();
        }
        if (openChunk.capacity() > Math.max(MAX_IDLE_CHUNK_BYTES, (long) chunkBytes * MIN_CHUNK_USE_DIVISOR)) {
            openChunk = ByteBuffer.allocate(INITIAL_CHUNK_BYTES);
        }
        pendingWrites.forEach(write -> flush.add(new FrozenChanges(write, () -> {})));
        pendingWrites.clear();
    }

    void clear() {
        pendingWrites.clear();
        if (openChunkNumber > 1) {
            for (KeySpace space : List.of(checkpointSpace, chunkSpace)) {
                pendingWrites.add(batch -> batch.deleteRange(space.getStartKey(), space.getEndKey()));
            }
        }
        Arrays.fill(checkpointChunkNumbers, 0);
        openChunk.clear();
        firstChunkNumber = openChunkNumber;
    }

    /** Replaces every stored row with a checkpoint of {@code slices}. */
    void rewriteRows(IndexSlice[] slices) {
        clear();
        for (int sliceIndex = 0; sliceIndex < slices.length; sliceIndex++) {
            checkpointSlice(sliceIndex, slices[sliceIndex]);
        }
        closeChunk();
    }

    private void closeChunk() {
        byte[] chunk = new byte[openChunk.position()];
        openChunk.get(0, chunk);
        byte[] key = chunkSpace.createKey(openChunkNumber++);
        pendingWrites.add(batch -> batch.putValue(key, chunk));
        openChunk.clear();
        long requiredChunkNumber = checkpointChunkNumbers[findOldestCheckpoint()];
        while (firstChunkNumber < requiredChunkNumber) {
            byte[] obsoleteKey = chunkSpace.createKey(firstChunkNumber++);
            pendingWrites.add(batch -> batch.deleteValue(obsoleteKey));
        }
    }

    private void checkpointSlice(int sliceIndex, IndexSlice slice) {
        var checkpoint = ByteBuffer.allocate(Long.BYTES + slice.getEntryCount() * IndexEntry.BYTES);
        checkpoint.putLong(openChunkNumber);
        slice.copyEntries(checkpoint.array(), Long.BYTES);
        pendingWrites.add(batch -> batch.putValue(checkpointSpace.createKey(sliceIndex), checkpoint.array()));
        checkpointChunkNumbers[sliceIndex] = openChunkNumber;
    }

    private int findOldestCheckpoint() {
        int oldestIndex = 0;
        for (int sliceIndex = 1; sliceIndex < IndexSlice.COUNT; sliceIndex++) {
            if (checkpointChunkNumbers[sliceIndex] < checkpointChunkNumbers[oldestIndex]) {
                oldestIndex = sliceIndex;
            }
        }
        return oldestIndex;
    }

    private static void verifyRow(boolean isValid, KeySpace space, long rowNumber) {
        if (!isValid) {
            throw new DamagedPartitionException(
                    space.partition(),
                    "the index has a malformed or missing row: partition=%d, spaceId=%d, nearRowNumber=%d"
                            .formatted(space.partition(), space.spaceId(), rowNumber));
        }
    }

    private static void readValues(KeyValueReader store, KeySpace space, ObjLongConsumer<ByteBuffer> consumer) {
        try (var cursor = store.openCursor(space.getStartKey(), space.getEndKey())) {
            for (var record = cursor.readNext(); record != null; record = cursor.readNext()) {
                consumer.accept(ByteBuffer.wrap(record.value()), KeySpace.getNumber(record.key()));
            }
        }
    }
}
