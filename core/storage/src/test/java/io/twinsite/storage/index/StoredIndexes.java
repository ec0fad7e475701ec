package io.twinsite.storage.index;

import io.twinsite.storage.EngineClock;
import io.twinsite.storage.disk.DiskScheduler;
import io.twinsite.storage.keyvalue.KeySpace;
import io.twinsite.storage.memory.EngineDisks;
import io.twinsite.storage.memory.MemoryDisk;
import io.twinsite.storage.memory.MemoryKeyValueStore;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Inspects and rewrites the index on the disks of a closed engine. */
public final class StoredIndexes {
    /** The slices from here on get no checkpoint in the format of release 0.3.0. */
    private static final int OLD_CHECKPOINT_COUNT = 40;

    private StoredIndexes() {}

    /** Where a block is stored. */
    @SuppressWarnings("ArrayRecordComponent")
    public record BlockLocation(byte[] rowKey, String fileName, String parityName, long offset, int sizeBytes) {}

    /** Lists the blocks of {@code partition}, oldest first. */
    public static List<BlockLocation> listBlocks(EngineDisks disks, int partition) {
        var space = new KeySpace(partition, KeySpace.INDEX_BLOCKS);
        return new IndexLoader(space, new IndexSlice[0], new AttributeNames())
                .readRows(disks.store()).stream()
                        .map(block -> new BlockLocation(
                                space.createKey(block.number()),
                                IndexFiles.getDataName(block.fileNumber()),
                                IndexFiles.getParityName(block.fileNumber()),
                                block.offset(),
                                block.sizeBytes()))
                        .toList();
    }

    /** Returns {@code disks} with the index as release 0.3.0 stores it: up to 40 checkpoints, and chunks 1 to 3. */
    public static EngineDisks convertToRocksRows(EngineDisks disks, int partitionCount) {
        MemoryKeyValueStore store = disks.store().copyStore();
        var files = new IndexFiles(disks.indexDisk(), new DiskScheduler(EngineClock.SYSTEM));
        for (int partition = 0; partition < partitionCount; partition++) {
            IndexSlice[] slices =
                    Stream.generate(IndexSlice::new).limit(IndexSlice.COUNT).toArray(IndexSlice[]::new);
            new IndexJournal(partition, slices, new AttributeNames()).recoverSlices(store, files);
            store.deleteRange(
                    new KeySpace(partition, KeySpace.INDEX_BLOCKS).getStartKey(),
                    new KeySpace(partition, KeySpace.INDEX_JOURNAL).getEndKey());
            writeRocksRows(store, partition, slices);
            Stream.of(slices).forEach(IndexSlice::clear);
        }
        return new EngineDisks(disks.segmentDisk(), new MemoryDisk(), store);
    }

    public static boolean hasRocksRows(EngineDisks disks, int partitionCount) {
        return IntStream.range(0, partitionCount).anyMatch(partition -> {
            try (var cursor = disks.store()
                    .openCursor(
                            new KeySpace(partition, KeySpace.INDEX_SLICES).getStartKey(),
                            new KeySpace(partition, KeySpace.INDEX_JOURNAL).getEndKey())) {
                return cursor.readNext() != null;
            }
        });
    }

    private static void writeRocksRows(MemoryKeyValueStore store, int partition, IndexSlice[] slices) {
        List<ByteArrayOutputStream> chunks =
                Stream.generate(ByteArrayOutputStream::new).limit(3).toList();
        for (int sliceIndex = 0; sliceIndex < slices.length; sliceIndex++) {
            // The first chunk removes every key, and precedes each checkpoint.
            slices[sliceIndex].forEachEntry(entry -> chunks.getFirst().writeBytes(encodeEntry(entry, 0, 0)));
            var rows = sliceIndex < OLD_CHECKPOINT_COUNT ? new ByteArrayOutputStream() : chunks.get(1 + sliceIndex % 2);
            if (sliceIndex < OLD_CHECKPOINT_COUNT) {
                rows.writeBytes(ByteBuffer.allocate(Long.BYTES).putLong(2).array());
            }
            slices[sliceIndex].forEachEntry(
                    entry -> rows.writeBytes(encodeEntry(entry, entry.metadataLocation, entry.getTaggedLocation())));
            if (sliceIndex < OLD_CHECKPOINT_COUNT) {
                store.putValue(
                        new KeySpace(partition, KeySpace.INDEX_SLICES).createKey(sliceIndex), rows.toByteArray());
            }
        }
        for (int index = 0; index < chunks.size(); index++) {
            store.putValue(
                    new KeySpace(partition, KeySpace.INDEX_JOURNAL).createKey(index + 1),
                    chunks.get(index).toByteArray());
        }
    }

    private static byte[] encodeEntry(IndexChange entry, long metadataLocation, long contentLocation) {
        return ByteBuffer.allocate(IndexEntry.BYTES)
                .putInt((int) entry.position)
                .putLong(entry.fingerprint)
                .putLong(metadataLocation)
                .putLong(contentLocation)
                .array();
    }
}
