package io.twinsite.storage.logstructured;

import static io.twinsite.storage.PartitionModel.createDocument;
import static io.twinsite.storage.logstructured.SimulatedEngine.SEGMENT_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.storage.DamagedDocumentException;
import io.twinsite.storage.ScanOrder;
import io.twinsite.storage.memory.EngineDisks;
import io.twinsite.storage.memory.MemoryDisk;
import io.twinsite.storage.memory.MemoryKeyValueStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens file-level copies of a running engine, whose index and segments are from different times. */
class FileCopyTest {
    private static final int ROUND_COUNT = 10;
    private static final int MAX_ROUNDS_BETWEEN_COPIES = 3;
    /** Timestamps from here on have equal sizes, so all versions of all documents have equal sizes. */
    private static final long FIRST_TIMESTAMP = 1 << 22;

    private static final int BODY_BYTES = 2000;
    /** Two segments' worth of records in one shard, so that a recycled file can get the same keys at the same offsets. */
    private static final int KEY_COUNT = 62;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnsNoRecordOfAnotherVersionOrKey(boolean rotatesKeys) {
        var disks = EngineDisks.createEmpty();
        var segmentCopies = new ArrayList<MemoryDisk>();
        var indexCopies = new ArrayList<MemoryDisk>();
        var storeCopies = new ArrayList<MemoryKeyValueStore>();
        try (var engine = new SimulatedEngine(disks, SEGMENT_BYTES)) {
            for (int round = 0; round < ROUND_COUNT; round++) {
                List<Document> documents = createDocuments(round);
                int startIndex = rotatesKeys ? round : 0;
                for (int index = 0; index < KEY_COUNT; index++) {
                    engine.putDocument(documents.get((startIndex + index) % KEY_COUNT));
                    if (index == KEY_COUNT / 4) {
                        // The open segment's file may end in the records of its previous use.
                        engine.flushShards();
                        segmentCopies.add(disks.segmentDisk().copyDisk());
                    }
                }
                engine.flushShards();
                segmentCopies.add(disks.segmentDisk().copyDisk());
                indexCopies.add(disks.indexDisk().copyDisk());
                storeCopies.add(disks.store().copyStore());
                engine.skipTime(Duration.ofSeconds(12), 4);
            }
        }

        int intactCount = 0;
        for (int round = 0; round < ROUND_COUNT; round++) {
            int fromIndex = 2 * Math.max(0, round - MAX_ROUNDS_BETWEEN_COPIES);
            int toIndex = 2 * Math.min(ROUND_COUNT, round + MAX_ROUNDS_BETWEEN_COPIES + 1);
            for (MemoryDisk segments : segmentCopies.subList(fromIndex, toIndex)) {
                var mixed = new EngineDisks(
                        segments.copyDisk(),
                        indexCopies.get(round).copyDisk(),
                        storeCopies.get(round).copyStore());
                intactCount += countIntactDocuments(mixed, createDocuments(round));
            }
        }
        assertThat(intactCount).isGreaterThanOrEqualTo(ROUND_COUNT * KEY_COUNT);
    }

    /** Requires each read and scan to return the expected document or to report damage. */
    private static int countIntactDocuments(EngineDisks disks, List<Document> expected) {
        int intactCount = 0;
        try (var engine = new SimulatedEngine(disks)) {
            for (Document document : expected) {
                var table = engine.getDocuments(document.key());
                long position = ScanOrder.getPosition(document.key());
                try {
                    assertThat(table.scanDocuments(position, 1, 1).documents()).containsExactly(document);
                    intactCount++;
                } catch (DamagedDocumentException exception) {
                    assertThat(exception.getPosition()).isEqualTo(position);
                }
                try {
                    assertThat(table.getMetadata(document.key())).isEqualTo(document.metadata());
                } catch (DamagedDocumentException exception) {
                    assertThat(exception.getPosition()).isEqualTo(position);
                }
            }
        }
        return intactCount;
    }

    private static List<Document> createDocuments(int round) {
        Stream<Key> keys = IntStream.range(1000, 9999).mapToObj(number -> Key.of("pallet-" + number));
        return keys.filter(key -> key.getPartition(SimulatedEngine.OPTIONS.partitionCount()) == 0)
                .limit(KEY_COUNT)
                .map(key -> createDocument(key, FIRST_TIMESTAMP + round, BODY_BYTES))
                .toList();
    }
}
