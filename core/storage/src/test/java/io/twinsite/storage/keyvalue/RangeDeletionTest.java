package io.twinsite.storage.keyvalue;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RangeDeletionTest {
    private static final int PARTITION_COUNT = 64;
    private static final int RECORDS_PER_PARTITION = 128;
    private static final int RECORD_BYTES = 1 << 10;
    private static final int PARTITION_BYTES = RECORDS_PER_PARTITION * RECORD_BYTES;

    @TempDir
    private Path directory;

    @Test
    void rewritesNoTableForSmallRange() {
        try (var store = createFilledStore(new RocksConfiguration(1 << 20))) {
            List<Path> tables = listTables();

            deletePartitions(store, IntStream.of(7));
            waitForScheduledCompactions(store);

            assertThat(listTables()).containsAll(tables);
        }
    }

    @Test
    void freesSpaceOnceSmallRangesAddUp() {
        try (var store = createFilledStore(new RocksConfiguration(1 << 20))) {
            deletePartitions(store, IntStream.range(0, PARTITION_COUNT / 2));

            RocksFiles.waitUntil(() -> sumTableBytes() < PARTITION_BYTES * PARTITION_COUNT * 0.8);
        }
    }

    @Test
    void rewritesOnlyOverlappingTablesForLargeRange() {
        var configuration = new RocksConfiguration(1 << 20);
        configuration
                .getFamilies()
                .getFirst()
                .getOptions()
                .setMaxBytesForLevelBase(PARTITION_BYTES / 2)
                .setTargetFileSizeBase(4 * PARTITION_BYTES);
        try (var store = createFilledStore(configuration)) {
            // The flushed table becomes many when it is first rewritten.
            deleteAndReclaimPartition(store, 7);
            List<Path> tables = listTables();

            deleteAndReclaimPartition(store, 40);

            assertThat(listTables()).filteredOn(tables::contains).hasSizeGreaterThan(tables.size() / 2);
        }
    }

    private RocksStore createFilledStore(RocksConfiguration configuration) {
        var store = new RocksStore(directory, configuration, Duration.ofMillis(100));
        var random = new SplittableRandom(1);
        store.commitBatch(batch -> {
            for (int index = 0; index < PARTITION_COUNT * RECORDS_PER_PARTITION; index++) {
                byte[] value = new byte[RECORD_BYTES];
                random.nextBytes(value);
                batch.putValue(new KeySpace(index % PARTITION_COUNT, 0).createKey(index), value);
            }
        });
        store.flushMemtables();
        return store;
    }

    private static void deletePartitions(RocksStore store, IntStream partitions) {
        partitions
                .mapToObj(partition -> new KeySpace(partition, 0))
                .forEach(
                        space -> store.commitBatch(batch -> batch.deleteRange(space.getStartKey(), space.getEndKey())));
    }

    private void deleteAndReclaimPartition(RocksStore store, int partition) {
        long maxTableBytes = sumTableBytes() - PARTITION_BYTES / 2;
        deletePartitions(store, IntStream.of(partition));
        // A compaction's delay follows the previous one's duration, so later ones can start first.
        RocksFiles.waitUntil(() -> sumTableBytes() < maxTableBytes);
        waitForScheduledCompactions(store);
        assertThat(sumTableBytes()).isLessThan(maxTableBytes);
    }

    /** Compactions run one at a time, and that of the backlog writes a blob file. */
    private void waitForScheduledCompactions(RocksStore store) {
        for (int round = 0; round < 2; round++) {
            int blobFileCount = RocksFiles.listFiles(directory, ".*\\.blob").size();
            byte[] key = new KeySpace(0, KeySpace.MUTATIONS).createKey(blobFileCount);
            store.commitBatch(batch -> batch.putValue(key, new byte[8 << 10]));
            RocksFiles.waitUntil(
                    () -> RocksFiles.listFiles(directory, ".*\\.blob").size() > blobFileCount);
        }
    }

    private List<Path> listTables() {
        return RocksFiles.listFiles(directory, ".*\\.sst");
    }

    private long sumTableBytes() {
        return listTables().stream().mapToLong(path -> path.toFile().length()).sum();
    }
}
