package io.twinsite.storage.logstructured;

import static io.twinsite.storage.PartitionModel.createDocument;
import static io.twinsite.storage.logstructured.SimulatedEngine.OPTIONS;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.storage.FreeSpace;
import io.twinsite.storage.PartitionModel;
import io.twinsite.storage.index.StoredIndexes;
import io.twinsite.storage.index.StoredIndexes.BlockLocation;
import io.twinsite.storage.keyvalue.KeySpace;
import io.twinsite.storage.memory.EngineDisks;
import io.twinsite.storage.memory.MemoryDisk;
import io.twinsite.storage.memory.MemoryKeyValueStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class IndexDamageTest {
    private static final int DAMAGED_PARTITION = 0;
    private static final int DOCUMENTS_PER_FLUSH = 7000;
    private static final int ROW_BYTES = 64 << 10;
    private static final List<Document> DOCUMENTS = IntStream.range(0, 5 * DOCUMENTS_PER_FLUSH)
            .mapToObj(number -> createDocument(Key.of("pallet-" + number), number + 1, 10))
            .toList();

    private EngineDisks disks = EngineDisks.createEmpty();

    /** A block that is neither the first nor the last of its partition, and is longer than a row of its parity. */
    private BlockLocation block;

    enum RowFault {
        BAD_CHECKSUM,
        TRUNCATED,
        MISSING
    }

    enum FileFault {
        FLIPPED_BIT,
        UNREADABLE_SECTOR,
        ZEROED_63_KIB,
        TRUNCATED_BY_63_KIB,
        MISSING_PARITY,
        FLIPPED_PARITY_BIT,
        TWO_SECTORS_OF_ONE_COLUMN,
        FLIPPED_BIT_AND_MISSING_PARITY,
        MISSING_FILE,
        UNREADABLE_INODE
    }

    @BeforeEach
    void storeAllDocuments() {
        try (var engine = new SimulatedEngine(disks)) {
            storeDocuments(engine, DOCUMENTS);
        }
        List<BlockLocation> blocks = StoredIndexes.listBlocks(disks, DAMAGED_PARTITION);
        block = blocks.get(1);
        assertThat(blocks).hasSizeGreaterThan(2);
        assertThat(block.sizeBytes()).isGreaterThan(ROW_BYTES + 1000);
    }

    @ParameterizedTest
    @CsvSource({"BAD_CHECKSUM, 1", "TRUNCATED, 1", "MISSING, 0", "MISSING, 1"})
    void marksOnlyPartitionOfDamagedRowUntilRebuilt(RowFault fault, int blockIndex) {
        injectFault(
                fault,
                StoredIndexes.listBlocks(disks, DAMAGED_PARTITION)
                        .get(blockIndex)
                        .rowKey());

        assertDamagedUntilRebuilt(List.of(DAMAGED_PARTITION));
    }

    @ParameterizedTest
    @CsvSource({
        "BAD_CHECKSUM, false, 2",
        "BAD_CHECKSUM, true, 0",
        "TRUNCATED, false, 2",
        "TRUNCATED, true, 0",
        "MISSING, false, 2",
        "MISSING, true, 1"
    })
    void marksOnlyPartitionOfDamagedRowOfEarlierReleaseUntilRebuilt(
            RowFault fault, boolean isCheckpoint, long rowNumber) {
        disks = StoredIndexes.convertToRocksRows(disks, OPTIONS.partitionCount());
        int spaceId = isCheckpoint ? KeySpace.INDEX_SLICES : KeySpace.INDEX_JOURNAL;
        injectFault(fault, new KeySpace(DAMAGED_PARTITION, spaceId).createKey(rowNumber));

        assertDamagedUntilRebuilt(List.of(DAMAGED_PARTITION));
    }

    @ParameterizedTest
    @EnumSource(names = {"TWO_SECTORS_OF_ONE_COLUMN", "FLIPPED_BIT_AND_MISSING_PARITY"})
    void marksOnlyPartitionOfUnrestorableBlockUntilRebuilt(FileFault fault) throws IOException {
        injectFault(fault);

        assertDamagedUntilRebuilt(List.of(DAMAGED_PARTITION));
    }

    @ParameterizedTest
    @EnumSource(names = {"MISSING_FILE", "UNREADABLE_INODE"})
    void marksPartitionsOfLostFileUntilRebuilt(FileFault fault) throws IOException {
        injectFault(fault);

        assertDamagedUntilRebuilt(List.of(0, 2));
    }

    @ParameterizedTest
    @EnumSource(from = "FLIPPED_BIT", to = "FLIPPED_PARITY_BIT")
    void startsFromParityAndReplacesFile(FileFault fault) throws IOException {
        injectFault(fault);

        try (var engine = new SimulatedEngine(disks)) {
            assertIntact(engine, List.of(), List.of());
            engine.runFor(Duration.ofSeconds(40));
        }

        assertFileIsReplaced();
    }

    @ParameterizedTest
    @EnumSource
    void replacesFileOfRunningEngineFromMemory(FileFault fault) throws IOException {
        try (var engine = new SimulatedEngine(disks)) {
            engine.runFor(Duration.ofSeconds(40));
            assertThat(disks.indexDisk().listFiles()).contains(block.fileName());
            injectFault(fault);

            engine.skipTime(Duration.ofDays(1), 1);
            engine.runFor(Duration.ofSeconds(40));
        }

        assertFileIsReplaced();
    }

    @Test
    void keepsFilesOfLostIndexForLaterStart() {
        byte[] row = disks.store().getValue(block.rowKey());
        disks.store().deleteValue(block.rowKey());
        try (var engine = new SimulatedEngine(disks)) {
            for (int round = 0; round < 4; round++) {
                storeDocuments(engine, listDocuments(2));
            }
        }

        disks.store().putValue(block.rowKey(), row);

        try (var engine = new SimulatedEngine(disks)) {
            assertIntact(engine, List.of(), List.of());
        }
    }

    @Test
    void deletesFilesOfLostIndexOnFullDisk() {
        disks.store().deleteValue(block.rowKey());
        try (var engine = new SimulatedEngine(disks)) {
            for (int round = 0; round < 4; round++) {
                storeDocuments(engine, listDocuments(2));
            }
            assertThat(disks.indexDisk().listFiles()).contains(block.fileName());

            engine.getEngine().setFreeSpace(new FreeSpace(1 << 20, true));
            engine.runFor(Duration.ofSeconds(1));
        }

        assertThat(disks.indexDisk().listFiles()).doesNotContain(block.fileName(), block.parityName());
        assertDamagedUntilRebuilt(List.of(DAMAGED_PARTITION));
    }

    private void assertFileIsReplaced() {
        assertThat(StoredIndexes.listBlocks(disks, DAMAGED_PARTITION))
                .noneMatch(other -> other.fileName().equals(block.fileName()));
        assertThat(disks.indexDisk().listFiles()).doesNotContain(block.parityName());
        try (var engine = new SimulatedEngine(disks)) {
            assertIntact(engine, List.of(), List.of());
        }
    }

    private void assertDamagedUntilRebuilt(List<Integer> partitions) {
        List<Document> replacement = listDocuments(DAMAGED_PARTITION).subList(0, 10);
        try (var engine = new SimulatedEngine(disks)) {
            assertThat(getDamagedPartitions(engine)).isEqualTo(partitions);
            engine.runFor(Duration.ofMinutes(1));
        }
        try (var engine = new SimulatedEngine(disks)) {
            assertThat(getDamagedPartitions(engine)).isEqualTo(partitions);
            partitions.forEach(partition -> engine.getPartition(partition).clear());
            storeDocuments(engine, replacement);
        }
        try (var engine = new SimulatedEngine(disks)) {
            assertIntact(engine, partitions, replacement);
        }
    }

    private static void assertIntact(
            SimulatedEngine engine, List<Integer> rebuiltPartitions, List<Document> replacement) {
        assertThat(getDamagedPartitions(engine)).isEmpty();
        for (int partition = 0; partition < OPTIONS.partitionCount(); partition++) {
            var table = engine.getPartition(partition).getDocuments();
            List<Document> rebuilt = partition == DAMAGED_PARTITION ? replacement : List.of();
            assertThat(Set.copyOf(PartitionModel.scanAllPages(position -> table.scanDocuments(position, 100, 1 << 20))))
                    .isEqualTo(Set.copyOf(rebuiltPartitions.contains(partition) ? rebuilt : listDocuments(partition)));
        }
    }

    private void injectFault(RowFault fault, byte[] key) {
        MemoryKeyValueStore store = disks.store();
        byte[] value = store.getValue(key);
        assertThat(value).isNotNull();
        switch (fault) {
            case BAD_CHECKSUM -> store.damageValue(key);
            case TRUNCATED -> store.putValue(key, Arrays.copyOf(value, value.length - 1));
            case MISSING -> store.deleteValue(key);
        }
    }

    private void injectFault(FileFault fault) throws IOException {
        MemoryDisk disk = disks.indexDisk();
        String name = block.fileName();
        long offset = block.offset() + 600;
        switch (fault) {
            case FLIPPED_BIT -> disk.flipBit(name, offset * Byte.SIZE);
            case UNREADABLE_SECTOR -> disk.failSector(name, offset);
            case ZEROED_63_KIB -> disk.openSegmentFile(name).writeBytes(offset, ByteBuffer.allocate(63 << 10));
            case TRUNCATED_BY_63_KIB ->
                disk.openSegmentFile(name).truncateTo(disk.openSegmentFile(name).getSizeBytes() - (63 << 10));
            case MISSING_PARITY -> disk.deleteFile(block.parityName());
            case FLIPPED_PARITY_BIT -> disk.flipBit(block.parityName(), 100_000);
            case TWO_SECTORS_OF_ONE_COLUMN -> {
                disk.flipBit(name, offset * Byte.SIZE);
                disk.flipBit(name, (offset + ROW_BYTES) * Byte.SIZE + 1);
            }
            case FLIPPED_BIT_AND_MISSING_PARITY -> {
                injectFault(FileFault.FLIPPED_BIT);
                injectFault(FileFault.MISSING_PARITY);
            }
            case MISSING_FILE -> disk.deleteFile(name);
            case UNREADABLE_INODE -> disk.failInode(name);
        }
    }

    private static void storeDocuments(SimulatedEngine engine, List<Document> documents) {
        for (int start = 0; start < documents.size(); start += DOCUMENTS_PER_FLUSH) {
            documents.stream().skip(start).limit(DOCUMENTS_PER_FLUSH).forEach(engine::putDocument);
            engine.flushShards();
            engine.runFor(Duration.ofMillis(200));
        }
    }

    private static List<Document> listDocuments(int partition) {
        return DOCUMENTS.stream()
                .filter(document -> document.key().getPartition(OPTIONS.partitionCount()) == partition)
                .toList();
    }

    private static List<Integer> getDamagedPartitions(SimulatedEngine engine) {
        return IntStream.range(0, OPTIONS.shardCount())
                .mapToObj(engine.getEngine()::getShard)
                .flatMap(shard -> shard.getDamagedPartitions().keySet().stream())
                .toList();
    }
}
