package io.twinsite.storage.logstructured;

import static io.twinsite.storage.PartitionModel.createDocument;
import static io.twinsite.storage.PartitionModel.findCachedMetadata;
import static io.twinsite.storage.logstructured.SimulatedEngine.OPTIONS;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.storage.FreeSpace;
import io.twinsite.storage.index.StoredIndexes;
import io.twinsite.storage.keyvalue.KeySpace;
import io.twinsite.storage.memory.EngineDisks;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class IndexFilesTest {
    /** Makes the minimum charges of a flush small beside those of these tests. */
    private static final int FLUSH_BYTES = 1 << 20;

    private static final int SEGMENT_BYTES = 32 << 20;
    private static final int CHANGES_PER_FLUSH = 4000;
    private static final int MAX_ENTRY_BYTES = 49;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<Key, Document> documents = new HashMap<>();
    private final Map<String, Long> sizeByWrittenFile = new HashMap<>();
    private EngineDisks disks = EngineDisks.createEmpty();
    private SimulatedEngine engine = openEngine();
    private long timestamp = 1L << 60;

    @AfterEach
    void closeEngine() {
        engine.close();
    }

    @Test
    void writesNoMorePerChangeToTenTimesLargerIndex() throws IOException {
        double smallIndexBytes = measureBytesPerChange(listKeys(8000));
        double largeIndexBytes = measureBytesPerChange(listKeys(80_000));

        // The parity of these small files is almost a copy, and is not counted.
        assertThat(smallIndexBytes).isBetween(20.0, 50.0);
        assertThat(largeIndexBytes).isBetween(20.0, 1.1 * smallIndexBytes);
    }

    @Test
    void freesFilesThatIdlePartitionsShareDespiteFrequentRestarts() throws IOException {
        List<Key> keys = listKeys(8000);
        putDocuments(keys);
        List<String> firstFiles = StoredIndexes.listBlocks(disks, 2).stream()
                .map(StoredIndexes.BlockLocation::fileName)
                .toList();
        List<Key> busyKeys = keys.stream()
                .filter(key -> key.getPartition(OPTIONS.partitionCount()) == 0)
                .toList();

        for (int restartIndex = 0; restartIndex < 120; restartIndex++) {
            putDocuments(drawKeys(busyKeys, 200));
            restartEngine();

            assertThat(sumDataFileBytes()).isLessThan(3L * keys.size() * MAX_ENTRY_BYTES);
        }

        assertThat(disks.indexDisk().listFiles()).doesNotContainAnyElementsOf(firstFiles);
        assertDocumentsAndVersionState();
    }

    @Test
    void freesFilesOfClearedPartitions() throws IOException {
        putDocuments(listKeys(8000));
        long fullBytes = sumDataFileBytes();

        IntStream.of(0, 1, 3)
                .forEach(partition -> engine.getPartition(partition).clear());
        flushShards();

        assertThat(sumDataFileBytes()).isPositive().isLessThan(fullBytes / 3);
    }

    @Test
    void convertsRowsOfEarlierReleaseWhileIdleAndAddsVersionState() throws IOException {
        // Over three flushes' worth of checkpoints in each shard.
        putDocuments(listKeys(140_000));
        convertToRocksRows();

        assertDocuments();
        engine.runFor(Duration.ofSeconds(25));
        assertThat(hasRocksRows()).isTrue();
        restartEngine();
        assertDocuments();
        engine.runFor(Duration.ofMinutes(1));
        restartEngine();

        assertThat(hasRocksRows()).isFalse();
        assertDocumentsAndVersionState();
    }

    @Test
    void postponesConversionWhileSpaceIsScarce() throws IOException {
        putDocuments(listKeys(1000));
        convertToRocksRows();

        engine.getEngine().setFreeSpace(new FreeSpace(1 << 20, /* isScarce= */ true));
        engine.runFor(Duration.ofSeconds(9));
        engine.getPartition(0).requestFlush(() -> {});
        flushShards();
        assertThat(disks.indexDisk().listFiles()).isEmpty();

        engine.getEngine().setFreeSpace(FreeSpace.UNLIMITED);
        engine.runFor(Duration.ofSeconds(15));
        assertThat(hasRocksRows()).isFalse();
    }

    @Test
    void replacesLostRowOfEarlierReleaseDuringConversion() throws IOException {
        putDocuments(listKeys(140_000));
        convertToRocksRows();
        disks.store().damageValue(new KeySpace(0, KeySpace.INDEX_SLICES).createKey(39));

        assertThat(engine.getPartition(0).getRangeRepair().pollLostRanges()).isNull();
        flushShards();
        restartEngine();

        assertDocuments();
    }

    private double measureBytesPerChange(List<Key> keys) throws IOException {
        putDocuments(keys);
        long startBytes = sumWrittenBytes();
        int changeCount = 40 * CHANGES_PER_FLUSH;
        putDocuments(drawKeys(keys, changeCount));
        return (double) (sumWrittenBytes() - startBytes) / changeCount;
    }

    private void putDocuments(List<Key> keys) throws IOException {
        for (int start = 0; start < keys.size(); start += CHANGES_PER_FLUSH) {
            for (Key key : keys.subList(start, Math.min(keys.size(), start + CHANGES_PER_FLUSH))) {
                timestamp += 1 << 16;
                documents.put(key, createDocument(key, timestamp, 0));
                engine.putDocument(documents.get(key));
            }
            flushShards();
        }
    }

    private void flushShards() throws IOException {
        engine.flushShards();
        engine.runFor(Duration.ofMillis(200));
        for (String name : listDataFiles()) {
            sizeByWrittenFile.put(name, disks.indexDisk().openSegmentFile(name).getSizeBytes());
        }
    }

    private void assertDocuments() {
        documents.forEach((key, document) ->
                assertThat(engine.getDocuments(key).getDocument(key)).isEqualTo(document));
    }

    private void assertDocumentsAndVersionState() {
        documents.forEach((key, document) -> assertThat(
                        findCachedMetadata(engine.getDocuments(key), key).version())
                .isEqualTo(document.metadata().version()));
        assertDocuments();
    }

    private void convertToRocksRows() {
        engine.close();
        disks = StoredIndexes.convertToRocksRows(disks, OPTIONS.partitionCount());
        engine = openEngine();
    }

    private boolean hasRocksRows() {
        return StoredIndexes.hasRocksRows(disks, OPTIONS.partitionCount());
    }

    private void restartEngine() {
        engine.close();
        engine = openEngine();
    }

    private SimulatedEngine openEngine() {
        return new SimulatedEngine(disks, SEGMENT_BYTES, FLUSH_BYTES);
    }

    private List<String> listDataFiles() {
        return disks.indexDisk().listFiles().stream()
                .filter(name -> name.endsWith(".index"))
                .toList();
    }

    private long sumDataFileBytes() {
        return listDataFiles().stream().mapToLong(sizeByWrittenFile::get).sum();
    }

    private long sumWrittenBytes() {
        return sizeByWrittenFile.values().stream().mapToLong(Long::longValue).sum();
    }

    private List<Key> drawKeys(List<Key> keys, int count) {
        return random.ints(count, 0, keys.size()).mapToObj(keys::get).toList();
    }

    private static List<Key> listKeys(int count) {
        return IntStream.range(0, count)
                .mapToObj(number -> Key.of("pallet-" + number))
                .toList();
    }
}
