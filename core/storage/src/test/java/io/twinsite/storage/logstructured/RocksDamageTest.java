package io.twinsite.storage.logstructured;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.files.Directories;
import io.twinsite.storage.EngineOptions;
import io.twinsite.storage.KeyRange;
import io.twinsite.storage.PartitionModel;
import io.twinsite.storage.PartitionStorage;
import io.twinsite.storage.RangeRepair;
import io.twinsite.storage.ShardStorage;
import io.twinsite.storage.StorageEngine;
import io.twinsite.storage.keyvalue.RocksFiles;
import io.twinsite.storage.memory.MemoryEngine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RocksDamageTest {
    private static final int PARTITION_COUNT = 8;

    /** A table that the model does not use. Its records give each partition blocks of its own. */
    private static final int PADDING_TABLE_ID = 8;

    @TempDir
    private Path directory;

    private final List<PartitionModel> models =
            Stream.generate(PartitionModel::new).limit(PARTITION_COUNT).toList();
    private StorageEngine engine;
    private ShardStorage shard;

    @BeforeEach
    void fillPartitions() {
        openEngine();
        var random = new SplittableRandom(1);
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            byte[] padding = new byte[20_000];
            random.nextBytes(padding);
            shard.getPartition(partition).getTable(PADDING_TABLE_ID).putRecord(new byte[1], padding);
            models.get(partition).applyEntries(shard.getPartition(partition), random, 600);
        }
        flushShard();
    }

    @AfterEach
    void closeEngine() {
        engine.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"default", "index"})
    void confinesDamagedBlockToItsPartitions(String family) throws IOException {
        if (family.equals("index")) {
            addIndexRows();
        }
        engine.close();
        Path file = RocksFiles.flushFamily(directory.resolve("rocksdb"), family);
        RocksFiles.overwriteBytes(file, Files.size(file) / 2);

        openEngine();
        tickUntil(() -> Files.exists(directory.resolve("rocksdb/lost"))
                && !shard.getDamagedPartitions().isEmpty());
        restartEngine();

        var damagedPartitions = shard.getDamagedPartitions().keySet();
        var importedModels = new TreeMap<Integer, PartitionModel>();
        assertThat(damagedPartitions).hasSizeBetween(1, 2);
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            if (damagedPartitions.contains(partition)) {
                assertThat(shard.getPartition(partition).getAppliedIndex()).isZero();
                importedModels.put(partition, importNewState(partition));
            } else {
                models.get(partition).assertMatches(shard.getPartition(partition));
            }
        }
        flushShard();
        tickUntil(() -> !Files.exists(directory.resolve("rocksdb.damaged")));
        restartEngine();
        assertThat(shard.getDamagedPartitions()).isEmpty();
        importedModels.forEach((partition, model) -> model.assertMatches(shard.getPartition(partition)));
    }

    @Test
    void completesDamagedTablesFromAnotherEngine(@TempDir Path sourceDirectory) throws IOException {
        try (var source = new LogStructuredEngine(sourceDirectory, EngineOptions.createDefault(PARTITION_COUNT, 1))) {
            engine.close();
            Path file = RocksFiles.flushFamily(directory.resolve("rocksdb"), "default");
            openEngine();
            for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                // The header moves out of the table file.
                models.get(partition).applyEntries(shard.getPartition(partition), new SplittableRandom(2), 5);
                copyPartition(shard.getPartition(partition), source.getShard(0).getPartition(partition));
            }
            flushShard();
            engine.close();
            Directories.deleteRecursively(directory.resolve("rocksdb/parity"));
            for (long offset = Files.size(file) / 2; offset < Files.size(file) * 3 / 4; offset += 3000) {
                RocksFiles.overwriteBytes(file, offset);
            }
            openEngine();
            tickUntil(() -> Files.exists(directory.resolve("rocksdb/lost")));
            restartEngine();
            assertThat(shard.getDamagedPartitions()).hasSizeGreaterThan(1);

            for (int partition : shard.getDamagedPartitions().keySet()) {
                RangeRepair target = shard.getPartition(partition).getRangeRepair();
                RangeRepair supplier =
                        source.getShard(0).getPartition(partition).getRangeRepair();
                tickUntil(() -> {
                    List<KeyRange> lostRanges = target.pollLostRanges();
                    if (lostRanges != null && !lostRanges.isEmpty()) {
                        assertThat(target.tryWriteCopy(supplier.readCopy(lostRanges.getFirst())))
                                .isTrue();
                    }
                    return lostRanges != null && lostRanges.isEmpty();
                });
                target.resumeState();
            }
        }
        flushShard();
        restartEngine();

        assertThat(shard.getDamagedPartitions()).isEmpty();
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            models.get(partition).assertMatches(shard.getPartition(partition));
        }
    }

    @Test
    void keepsOtherIndexesIfBlockWithFingerprintSeedIsDamaged() throws IOException {

        engine.close();
        Path file = RocksFiles.flushFamily(directory.resolve("rocksdb"), "default");
        // The seed follows the records of partition 0, and shares a block with those of partition 1.
        RocksFiles.overwriteBytes(file, Files.size(file) * 3 / (2 * PARTITION_COUNT));

        openEngine();

        assertThat(directory.resolve("rocksdb.damaged")).exists();
        models.getLast().assertMatches(shard.getPartition(PARTITION_COUNT - 1));
    }

    @Test
    void keepsSegmentsOfLostIndexUntilItsPartitionIsCleared() throws IOException {
        engine.close();
        Files.delete(RocksFiles.flushFamily(directory.resolve("rocksdb"), "index"));
        List<Path> segmentFiles;
        try (var files = Files.list(directory.resolve("segments"))) {
            segmentFiles = files.toList();
        }
        engine = new LogStructuredEngine(
                directory,
                EngineOptions.createDefault(PARTITION_COUNT, 1).withFlushPolicy(1 << 20, Duration.ofNanos(50_000)));
        shard = engine.getShard(0);
        assertThat(shard.getDamagedPartitions()).hasSize(PARTITION_COUNT);

        // The garbage collector runs several rounds between two passes.
        flushUntil(() -> engine.getScrubProgress().completedPassCount() > 1);
        assertThat(segmentFiles).isNotEmpty().allMatch(Files::exists);

        shard.getDamagedPartitions()
                .keySet()
                .forEach(partition -> shard.getPartition(partition).clear());
        flushUntil(() -> segmentFiles.stream().noneMatch(Files::exists));
    }

    @Test
    void keepsPartitionDamagedAcrossRestartUntilItIsCleared() {
        shard.getPartition(3).markDamaged("injected");
        flushShard();

        restartEngine();
        assertThat(shard.getDamagedPartitions()).containsOnlyKeys(3);
        shard.getPartition(3).clear();
        flushShard();
        restartEngine();

        assertThat(shard.getDamagedPartitions()).isEmpty();
        new PartitionModel().assertMatches(shard.getPartition(3));
    }

    /** Gives each partition enough rows for a block of its own. Small flushes write few checkpoints, and drop no row. */
    private void addIndexRows() {
        engine.close();
        engine = new LogStructuredEngine(
                directory,
                EngineOptions.createDefault(PARTITION_COUNT, 1).withFlushPolicy(8 << 10, Duration.ofHours(1)));
        shard = engine.getShard(0);
        var random = new SplittableRandom(3);
        for (int flushIndex = 0; flushIndex < 180; flushIndex++) {
            for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                models.get(partition).applyEntries(shard.getPartition(partition), random, 1);
            }
            flushShard();
        }
    }

    private PartitionModel importNewState(int partition) {
        var model = new PartitionModel();
        try (var source = new MemoryEngine(EngineOptions.createDefault(PARTITION_COUNT, 1))) {
            model.applyEntries(source.getPartition(partition), new SplittableRandom(partition), 300);
            copyPartition(source.getPartition(partition), shard.getPartition(partition));
        }
        return model;
    }

    private static void copyPartition(PartitionStorage source, PartitionStorage target) {
        try (var export = source.openExport()) {
            var snapshotImport = target.beginImport();
            while (export.hasNextChunk()) {
                snapshotImport.writeChunk(export.readNextChunk(4000));
            }
            snapshotImport.finishImport();
        }
    }

    private void openEngine() {
        engine = new LogStructuredEngine(directory, EngineOptions.createDefault(PARTITION_COUNT, 1));
        shard = engine.getShard(0);
    }

    private void restartEngine() {
        engine.close();
        openEngine();
    }

    private void flushShard() {
        var isDurable = new AtomicBoolean();
        shard.getPartition(0).requestFlush(() -> isDurable.set(true));
        tickUntil(isDurable::get);
    }

    private void flushUntil(BooleanSupplier condition) {
        RocksFiles.waitUntil(() -> {
            flushShard();
            return condition.getAsBoolean();
        });
    }

    private void tickUntil(BooleanSupplier condition) {
        RocksFiles.waitUntil(() -> {
            shard.tick(0, _ -> {});
            return condition.getAsBoolean();
        });
    }
}
