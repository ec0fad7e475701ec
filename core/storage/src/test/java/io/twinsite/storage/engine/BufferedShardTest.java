package io.twinsite.storage.engine;

import static io.twinsite.storage.PartitionModel.createDocument;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.storage.EngineClock;
import io.twinsite.storage.EngineOptions;
import io.twinsite.storage.changes.ChangeFiles;
import io.twinsite.storage.changes.ChangeRetention;
import io.twinsite.storage.disk.DiskScheduler;
import io.twinsite.storage.keyvalue.FrozenChanges;
import io.twinsite.storage.keyvalue.KeyValueReader;
import io.twinsite.storage.memory.MemoryDisk;
import io.twinsite.storage.memory.MemoryKeyValueStore;
import io.twinsite.storage.segment.SnapshotFiles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BufferedShardTest implements DocumentBackend {
    private static final int FLUSH_BYTES = 10_000;

    private final List<BooleanSupplier> urgencyByFlush = new ArrayList<>();

    // The executor runs nothing, so the first flush stays in progress.
    private final BufferedShard shard = createShard(1);

    private BufferedShard createShard(int partitionCount) {
        return new BufferedShard(
                0,
                EngineOptions.createDefault(partitionCount, 1).withFlushPolicy(FLUSH_BYTES, Duration.ofHours(1)),
                new MemoryKeyValueStore(),
                this,
                _ -> {},
                new SnapshotFiles(new MemoryDisk(), new DiskScheduler(EngineClock.SYSTEM), Runnable::run),
                new ChangeFiles(
                        new MemoryDisk(), new DiskScheduler(EngineClock.SYSTEM), ChangeRetention.createDefault(1)));
    }

    @Override
    public Documents openDocuments(int partition, KeyValueReader store, UnflushedBytes unflushedBytes) {
        return new KeyValueDocuments(partition, store, unflushedBytes);
    }

    @Override
    public void freezeChanges(List<FrozenChanges> flush, BooleanSupplier isUrgent) {
        urgencyByFlush.add(isUrgent);
    }

    @BeforeEach
    void startFlush() {
        writeAndTick("first", FLUSH_BYTES);
    }

    @Test
    void makesFlushUrgentWhenNextIsHalfFull() {
        writeAndTick("second", FLUSH_BYTES / 4);
        assertThat(urgencyByFlush).map(BooleanSupplier::getAsBoolean).containsExactly(false);

        writeAndTick("third", FLUSH_BYTES / 4);

        assertThat(urgencyByFlush).map(BooleanSupplier::getAsBoolean).containsExactly(true);
    }

    @Test
    void makesFlushUrgentWhenCallbackWaits() {
        shard.getPartition(0).requestFlush(() -> {});
        shard.tick(0, _ -> {});

        assertThat(urgencyByFlush).map(BooleanSupplier::getAsBoolean).containsExactly(true);
    }

    @Test
    void startsWritingWithinTwoTicksWhileSnapshotWaits() {
        urgencyByFlush.clear();
        BufferedShard receiver = createShard(32);
        receiver.getPartition(0).getDocuments().putDocument(createDocument(Key.of("imported"), 1, 3 * FLUSH_BYTES));
        assertThat(receiver.canAcceptSnapshotChunk()).isFalse();

        receiver.tick(0, _ -> {});
        receiver.tick(0, _ -> {});

        assertThat(urgencyByFlush).map(BooleanSupplier::getAsBoolean).containsExactly(true);
    }

    private void writeAndTick(String key, int bodyBytes) {
        shard.getPartition(0).getDocuments().putDocument(createDocument(Key.of(key), 1, bodyBytes));
        shard.tick(0, _ -> {});
    }
}
