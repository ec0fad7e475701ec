package io.twinsite.storage.logstructured;

import static io.twinsite.storage.PartitionModel.createDocument;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.storage.PartitionModel;
import io.twinsite.storage.keyvalue.KeySpace;
import io.twinsite.storage.memory.EngineDisks;
import io.twinsite.storage.memory.MemoryKeyValueStore;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IndexDamageTest {
    private static final int DAMAGED_PARTITION = 0;
    private static final int DOCUMENTS_PER_FLUSH = 1000;
    private static final List<Document> DOCUMENTS = IntStream.range(0, 5 * DOCUMENTS_PER_FLUSH)
            .mapToObj(number -> createDocument(Key.of("pallet-" + number), number + 1, 10))
            .toList();

    private final EngineDisks disks = EngineDisks.createEmpty();

    enum Fault {
        BAD_CHECKSUM,
        TRUNCATED,
        MISSING
    }

    // Rows 1 to 5 of the journal hold one flush each. Slices 0 to 3 have a checkpoint.
    @ParameterizedTest
    @CsvSource({
        "BAD_CHECKSUM, false, 3",
        "BAD_CHECKSUM, true, 0",
        "TRUNCATED, false, 3",
        "TRUNCATED, true, 0",
        "MISSING, false, 3",
        "MISSING, true, 1"
    })
    void marksOnlyItsPartitionAsDamagedUntilRebuilt(Fault fault, boolean isCheckpoint, long rowNumber) {
        try (var engine = new SimulatedEngine(disks)) {
            storeDocuments(engine, DOCUMENTS);
        }
        int spaceId = isCheckpoint ? KeySpace.INDEX_SLICES : KeySpace.INDEX_JOURNAL;
        injectFault(fault, new KeySpace(DAMAGED_PARTITION, spaceId).createKey(rowNumber));
        List<Document> replacement = listDocuments(DAMAGED_PARTITION).subList(0, 10);

        try (var engine = new SimulatedEngine(disks)) {
            assertThat(getDamagedPartitions(engine)).containsExactly(DAMAGED_PARTITION);
            engine.runFor(Duration.ofMinutes(1));
        }
        try (var engine = new SimulatedEngine(disks)) {
            assertThat(getDamagedPartitions(engine)).containsExactly(DAMAGED_PARTITION);
            engine.getPartition(DAMAGED_PARTITION).clear();
            storeDocuments(engine, replacement);
        }

        try (var engine = new SimulatedEngine(disks)) {
            assertThat(getDamagedPartitions(engine)).isEmpty();
            for (int partition = 0; partition < SimulatedEngine.OPTIONS.partitionCount(); partition++) {
                var table = engine.getPartition(partition).getDocuments();
                assertThat(Set.copyOf(
                                PartitionModel.scanAllPages(position -> table.scanDocuments(position, 100, 1 << 20))))
                        .isEqualTo(Set.copyOf(partition == DAMAGED_PARTITION ? replacement : listDocuments(partition)));
            }
        }
    }

    private void injectFault(Fault fault, byte[] key) {
        MemoryKeyValueStore store = disks.store();
        byte[] value = store.getValue(key);
        assertThat(value).isNotNull();
        switch (fault) {
            case BAD_CHECKSUM -> store.damageValue(key);
            case TRUNCATED -> store.putValue(key, Arrays.copyOf(value, value.length - 1));
            case MISSING -> store.deleteValue(key);
        }
    }

    private static void storeDocuments(SimulatedEngine engine, List<Document> documents) {
        for (int start = 0; start < documents.size(); start += DOCUMENTS_PER_FLUSH) {
            documents.stream().skip(start).limit(DOCUMENTS_PER_FLUSH).forEach(engine::putDocument);
            engine.flushShards();
        }
    }

    private static List<Document> listDocuments(int partition) {
        return DOCUMENTS.stream()
                .filter(document -> document.key().getPartition(SimulatedEngine.OPTIONS.partitionCount()) == partition)
                .toList();
    }

    private static List<Integer> getDamagedPartitions(SimulatedEngine engine) {
        return IntStream.range(0, SimulatedEngine.OPTIONS.shardCount())
                .mapToObj(engine.getEngine()::getShard)
                .flatMap(shard -> shard.getDamagedPartitions().keySet().stream())
                .toList();
    }
}
