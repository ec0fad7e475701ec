package io.twinsite.storage.keyvalue;

import io.twinsite.storage.DamagedPartitionException;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;

/** Carries the damage that other threads find to the shards of its partitions. Thread-safe. */
public final class PartitionDamage {
    private final ConcurrentNavigableMap<Integer, String> causesByPartition = new ConcurrentSkipListMap<>();

    public void recordDamage(int partition, String cause) {
        causesByPartition.putIfAbsent(partition, cause);
    }

    /** Runs {@code action}, and records the damage that ends it. */
    public void runOrRecordDamage(Runnable action) {
        try {
            action.run();
        } catch (DamagedPartitionException damage) {
            recordDamage(damage.getPartition(), String.valueOf(damage.getMessage()));
        }
    }

    /** Removes the records of the partitions that pass {@code isSelected}, and passes on each cause and partition. */
    public void drainDamage(IntPredicate isSelected, ObjIntConsumer<String> consumer) {
        causesByPartition.forEach((partition, cause) -> {
            if (isSelected.test(partition)) {
                causesByPartition.remove(partition);
                consumer.accept(cause, partition);
            }
        });
    }
}
