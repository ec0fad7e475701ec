package io.twinsite.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.storage.EngineOptions;
import io.twinsite.storage.PartitionStorage;
import io.twinsite.storage.ShardStorage;
import io.twinsite.storage.memory.MemoryEngine;
import org.junit.jupiter.api.Test;

/** Each of these values occupies two regions of 1 MiB, so 49 of them exceed a shard's 96 MiB. */
class UnflushedBytesTest {
    private static final byte[] VALUE = new byte[(1 << 20) + 1];
    private static final int VALUE_COUNT = 49;

    private final MemoryEngine engine = new MemoryEngine(EngineOptions.createDefault(1, 1));
    private final ShardStorage shard = engine.getShard(0);
    private final PartitionStorage partition = engine.getPartition(0);

    @Test
    void countsHeapRegionsOfLargeRecords() {
        for (int index = 0; index < VALUE_COUNT; index++) {
            partition.getTable(0).putRecord(new byte[] {(byte) index}, VALUE);
        }
        assertThat(shard.isUnderPressure()).isTrue();

        for (int index = 0; index < VALUE_COUNT; index++) {
            partition.getTable(0).deleteRecord(new byte[] {(byte) index});
        }
        assertThat(shard.hasRoomFor(0, Long.MAX_VALUE / 2)).isTrue();
    }

    @Test
    void countsHeapRegionsOfLargeMutations() {
        for (int sequence = 1; sequence <= VALUE_COUNT; sequence++) {
            partition
                    .getMutationLog()
                    .appendMutation(new Mutation(
                            sequence,
                            Mutation.Kind.PUT,
                            Key.of("pallet"),
                            Version.NONE,
                            VersionVector.EMPTY,
                            Content.ofRaw(0, VALUE),
                            0));
        }
        assertThat(shard.isUnderPressure()).isTrue();

        partition.getMutationLog().trimThrough(VALUE_COUNT);
        assertThat(shard.hasRoomFor(0, Long.MAX_VALUE / 2)).isTrue();
    }
}
