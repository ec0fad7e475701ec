package io.twinsite.recovery.salvage;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.NodeClock;
import io.twinsite.model.Site;
import io.twinsite.partition.compression.CompressionSettings;
import io.twinsite.partition.compression.DictionaryRegistry;
import io.twinsite.partition.shard.ShardContext;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.partition.state.AppliedState;
import io.twinsite.partition.state.EntryFragments;
import io.twinsite.storage.EngineOptions;
import io.twinsite.storage.memory.MemoryEngine;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WriteSalvageTest {
    @Test
    void salvagesOfShardAssembleOneEntryAtATime() {
        var store = new SalvageStore() {
            @Override
            public boolean hasQueueSpace() {
                return true;
            }

            @Override
            public SalvageFile createFile(int partition) {
                throw new AssertionError("no entry is complete");
            }
        };
        var state = new AppliedState(0, createContext());
        var first = new WriteSalvage(state, store);
        var second = new WriteSalvage(state, store);

        first.saveEntry(EntryFragments.encodeFragment(new byte[10], 0, 5));

        assertThat(second.prepareForEntry()).isFalse();
        assertThat(first.prepareForEntry()).isTrue();
        assertThat(first.tryFinish()).isTrue();
        assertThat(second.prepareForEntry()).isTrue();
    }

    private static ShardContext createContext() {
        var clock = new NodeClock() {
            @Override
            public long getWallNanos() {
                return 0;
            }

            @Override
            public long getMonotonicNanos() {
                return 0;
            }
        };
        return new ShardContext(
                Site.EAST,
                clock,
                new SplittableRandom(0),
                StoreSettings.DEFAULTS,
                new MemoryEngine(EngineOptions.createDefault(1, 1)).getShard(0),
                new DictionaryRegistry(CompressionSettings.DEFAULTS, Runnable::run),
                _ -> {});
    }
}
