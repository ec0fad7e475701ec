package io.twinsite.storage.migration;

import io.twinsite.storage.DamagedPartitionException;
import io.twinsite.storage.keyvalue.KeySpace;
import io.twinsite.storage.keyvalue.KeyValueReader;
import io.twinsite.storage.keyvalue.KeyValueStore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.ObjLongConsumer;

/**
 * One partition's index as releases up to 0.3.0 stored it in RocksDB: a checkpoint of each slice, which starts with the
 * number of the first chunk to replay, and numbered chunks of changed entries. An entry has no version state.
 */
public final class RocksIndexRows {
    private static final int ENTRY_BYTES = 28;
    private static final int SLICE_COUNT = 64;
    private static final int POSITION_BITS_IN_SLICE = 26;

    private final KeySpace checkpointSpace;
    private final KeySpace chunkSpace;
    private final long[] firstChunkNumberBySlice = new long[SLICE_COUNT];
    private long firstChunkNumber = 1;
    private long endChunkNumber = 1;

    /** Receives the entries in the order in which they take effect. */
    public interface EntrySink {
        void reserveEntries(int sliceIndex, int entryCount);

        /** A {@code metadataLocation} of 0 removes the key. */
        void putEntry(long position, long fingerprint, long metadataLocation, long taggedContentLocation);
    }

    public RocksIndexRows(int partition) {
        checkpointSpace = new KeySpace(partition, KeySpace.INDEX_SLICES);
        chunkSpace = new KeySpace(partition, KeySpace.INDEX_JOURNAL);
    }

    /**
     * Returns whether there are any rows. Call it once.
     *
     * @throws DamagedPartitionException if a row is unreadable, malformed or missing from its sequence
     */
    public boolean readEntries(KeyValueReader store, EntrySink sink) {
        readValues(store, checkpointSpace, (checkpoint, sliceIndex) -> readCheckpoint(checkpoint, sliceIndex, sink));
        readValues(store, chunkSpace, (chunk, chunkNumber) -> readChunk(chunk, chunkNumber, sink));
        for (long chunkNumber : firstChunkNumberBySlice) {
            verifyRow(
                    chunkNumber == 0 || (chunkNumber >= firstChunkNumber && chunkNumber < endChunkNumber),
                    chunkSpace,
                    chunkNumber);
        }
        return firstChunkNumber < endChunkNumber;
    }

    public void deleteRows(KeyValueStore.Batch batch) {
        for (KeySpace space : List.of(checkpointSpace, chunkSpace)) {
            batch.deleteRange(space.getStartKey(), space.getEndKey());
        }
    }

    private void readCheckpoint(ByteBuffer checkpoint, long sliceIndex, EntrySink sink) {
        // The slices got their first checkpoints in ascending order.
        verifyRow(
                checkpoint.remaining() % ENTRY_BYTES == Long.BYTES
                        && (sliceIndex == 0
                                || (sliceIndex < SLICE_COUNT && firstChunkNumberBySlice[(int) sliceIndex - 1] > 0)),
                checkpointSpace,
                sliceIndex);
        long chunkNumber = checkpoint.getLong();
        firstChunkNumberBySlice[(int) sliceIndex] = chunkNumber;
        sink.reserveEntries((int) sliceIndex, checkpoint.remaining() / ENTRY_BYTES);
        passEntries(checkpoint, chunkNumber, sink);
    }

    private void readChunk(ByteBuffer chunk, long chunkNumber, EntrySink sink) {
        boolean isFirst = firstChunkNumber == endChunkNumber;
        verifyRow(
                chunk.remaining() % ENTRY_BYTES == 0 && (isFirst || chunkNumber == endChunkNumber),
                chunkSpace,
                chunkNumber);
        if (isFirst) {
            firstChunkNumber = chunkNumber;
        }
        endChunkNumber = chunkNumber + 1;
        passEntries(chunk, chunkNumber, sink);
    }

    private void passEntries(ByteBuffer entries, long chunkNumber, EntrySink sink) {
        while (entries.hasRemaining()) {
            long position = Integer.toUnsignedLong(entries.getInt());
            long fingerprint = entries.getLong();
            long metadataLocation = entries.getLong();
            long contentLocation = entries.getLong();
            if (chunkNumber >= firstChunkNumberBySlice[(int) (position >>> POSITION_BITS_IN_SLICE)]) {
                sink.putEntry(position, fingerprint, metadataLocation, contentLocation);
            }
        }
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
