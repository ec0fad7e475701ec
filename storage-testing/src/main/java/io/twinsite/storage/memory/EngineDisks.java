package io.twinsite.storage.memory;

import java.util.random.RandomGenerator;

/** What an engine keeps across restarts. {@code store} stands for RocksDB. */
public record EngineDisks(MemoryDisk segmentDisk, MemoryKeyValueStore store) {
    public static EngineDisks createEmpty() {
        return new EngineDisks(new MemoryDisk(), new MemoryKeyValueStore());
    }

    public EngineDisks copyAfterPowerLoss(RandomGenerator random) {
        return new EngineDisks(segmentDisk.copyAfterPowerLoss(random), store.copyStore());
    }

    /** Makes every commit, and every write that would grow the segment files, fail while {@code isFull}. */
    public void setFull(boolean isFull) {
        segmentDisk.setCapacityBytes(isFull ? segmentDisk.getUsedBytes() : Long.MAX_VALUE);
        store.setFull(isFull);
    }
}
