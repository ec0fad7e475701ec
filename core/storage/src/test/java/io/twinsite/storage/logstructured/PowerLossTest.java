package io.twinsite.storage.logstructured;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.storage.EngineOptions;
import io.twinsite.storage.PartitionModel;
import io.twinsite.storage.PartitionStorage;
import io.twinsite.storage.StorageEngine;
import io.twinsite.storage.index.StoredIndexes;
import io.twinsite.storage.memory.EngineDisks;
import io.twinsite.storage.memory.EventLoop;
import io.twinsite.storage.memory.MemoryEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Crashes the engine in the middle of flushes and compactions, and compares each recovered partition with a model. */
class PowerLossTest {
    private static final int PARTITION_COUNT = 3;
    private static final int BOOT_COUNT = 8;
    /** With every third seed, every other boot starts from the index format of release 0.3.0. */
    private static final int SEEDS_PER_CONVERSION_SEED = 3;

    private static final int MAX_STEP_COUNT = 600;
    private static final int MAX_CONVERSION_STEP_COUNT = 90;
    private static final int SEGMENT_BYTES = 2 << 10;

    private final List<PartitionModel> models = new ArrayList<>();
    /** Per partition, its state at each applied index that a crash may leave. */
    private final List<TreeMap<Long, PartitionModel>> histories = new ArrayList<>();

    private EngineDisks disks = EngineDisks.createEmpty();
    private EventLoop loop;
    private int maxStepCount = MAX_STEP_COUNT;

    static LongStream listSeeds() {
        return LongStream.range(0, 80);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void recoversEveryPartitionAtOrAfterItsDurableIndex(long seed) {
        loop = new EventLoop(seed);
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            // The releases whose index is converted had no expiry.
            histories.add(new TreeMap<>(Map.of(0L, new PartitionModel(seed % SEEDS_PER_CONVERSION_SEED != 0))));
        }

        for (int boot = 0; boot < BOOT_COUNT; boot++) {
            var options = EngineOptions.createDefault(PARTITION_COUNT, loop.pickElement(List.of(1, 2, 3)))
                    .withFlushPolicy(8 << 10, Duration.ofMillis(loop.pickElement(List.of(2, 50, 500))));
            try (var engine = new LogStructuredEngine(new MemoryEnvironment(loop, disks), options, SEGMENT_BYTES)) {
                List<PartitionStorage> partitions = IntStream.range(0, PARTITION_COUNT)
                        .mapToObj(partition -> engine.getShard(partition % options.shardCount())
                                .getPartition(partition))
                        .toList();
                assertRecovered(partitions);
                runUntilCrash(engine, options.shardCount(), partitions);
            }
            if (seed % SEEDS_PER_CONVERSION_SEED == 0 && boot % 2 == 0) {
                disks = StoredIndexes.convertToRocksRows(disks, PARTITION_COUNT);
                // The conversion takes only a few flushes.
                maxStepCount = MAX_CONVERSION_STEP_COUNT;
            } else {
                maxStepCount = MAX_STEP_COUNT;
            }
        }

        assertThat(histories)
                .allSatisfy(history -> assertThat(history.firstKey()).isPositive());
    }

    private void assertRecovered(List<PartitionStorage> partitions) {
        models.clear();
        for (PartitionStorage storage : partitions) {
            TreeMap<Long, PartitionModel> history = histories.get(models.size());
            assertThat(history).containsKey(storage.getAppliedIndex());
            history.tailMap(storage.getAppliedIndex(), false).clear();
            models.add(history.get(storage.getAppliedIndex()).copyModel());
            models.getLast().assertMatches(storage);
        }
    }

    private void runUntilCrash(StorageEngine engine, int shardCount, List<PartitionStorage> partitions) {
        int stepCount = loop.getRandom().nextInt(maxStepCount / 6, maxStepCount);
        for (int step = 0; step < stepCount; step++) {
            loop.scheduleAfter(Duration.ofMillis(step).toNanos(), () -> {
                // Uneven load makes the shards flush at different times.
                int partition = loop.drawBoolean(0.7) ? 0 : loop.getRandom().nextInt(PARTITION_COUNT);
                engine.getShard(partition % shardCount).tick(loop.getNowNanos(), _ -> {});
                applyEntry(partition, partitions.get(partition));
            });
        }
        loop.scheduleAfter(
                Duration.ofMillis(stepCount).toNanos(), () -> disks = disks.copyAfterPowerLoss(loop.getRandom()));
        loop.runFor(Duration.ofMillis(stepCount));
    }

    private void applyEntry(int partition, PartitionStorage storage) {
        PartitionModel model = models.get(partition);
        model.applyEntries(storage, loop.getRandom(), 1);
        histories.get(partition).put(model.getAppliedIndex(), model.copyModel());
        histories.get(partition).headMap(storage.getDurableIndex()).clear();
    }
}
