package io.twinsite.storage.logstructured;

import static io.twinsite.storage.PartitionModel.createDocument;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.storage.EngineOptions;
import io.twinsite.storage.PartitionModel;
import io.twinsite.storage.PartitionStorage;
import io.twinsite.storage.ShardStorage;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** A process that verifies an engine directory, then writes to it and prints each durable index until it is killed. */
final class CrashWorkload {
    private static final int SEGMENT_BYTES = 64 << 10;
    private static final int PARTITION_COUNT = 4;
    private static final int KEY_COUNT = 500;
    private static final int BODY_BYTES = 200;

    private CrashWorkload() {}

    /** Takes the directory, and the last durable index that the previous process printed. */
    public static void main(String[] arguments) {
        var options = EngineOptions.createDefault(PARTITION_COUNT, 1)
                .withFlushPolicy(SEGMENT_BYTES / 3, Duration.parse(arguments[2]));
        ShardStorage shard = new LogStructuredEngine(Path.of(arguments[0]), options, SEGMENT_BYTES).getShard(0);
        List<PartitionStorage> partitions = IntStream.range(0, PARTITION_COUNT)
                .mapToObj(shard::getPartition)
                .toList();
        assertThat(getLowestDurableIndex(partitions)).isGreaterThanOrEqualTo(Long.parseLong(arguments[1]));
        partitions.forEach(CrashWorkload::verifyDocuments);

        while (!System.out.checkError()) {
            if (shard.isUnderPressure()) {
                LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
            } else {
                partitions.forEach(CrashWorkload::applyNextEntry);
            }
            shard.tick(0, partition -> {
                if (partition == 0) {
                    System.out.println(getLowestDurableIndex(partitions));
                }
            });
        }
    }

    private static void applyNextEntry(PartitionStorage storage) {
        long index = storage.getAppliedIndex() + 1;
        storage.getDocuments().putDocument(createDocument(selectKey(index), index, BODY_BYTES));
        storage.markApplied(index);
    }

    private static long getLowestDurableIndex(List<PartitionStorage> partitions) {
        return partitions.stream()
                .mapToLong(PartitionStorage::getDurableIndex)
                .min()
                .orElseThrow();
    }

    private static void verifyDocuments(PartitionStorage storage) {
        var lastIndexByKey = new HashMap<Key, Long>();
        for (long index = 1; index <= storage.getAppliedIndex(); index++) {
            lastIndexByKey.put(selectKey(index), index);
        }
        for (Document document : PartitionModel.scanAllPages(
                position -> storage.getDocuments().scanDocuments(position, KEY_COUNT, SEGMENT_BYTES))) {
            assertThat(document)
                    .isEqualTo(createDocument(document.key(), lastIndexByKey.remove(document.key()), BODY_BYTES));
        }
        assertThat(lastIndexByKey).isEmpty();
    }

    private static Key selectKey(long index) {
        return Key.of("pallet-" + new SplittableRandom(index).nextInt(KEY_COUNT));
    }
}
