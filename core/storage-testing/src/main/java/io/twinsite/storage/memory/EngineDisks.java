package io.twinsite.storage.memory;

import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** What an engine keeps across restarts. {@code store} stands for RocksDB. */
public record EngineDisks(MemoryDisk segmentDisk, MemoryKeyValueStore store, MemoryDisk changeDisk) {
    public EngineDisks(MemoryDisk segmentDisk, MemoryKeyValueStore store) {
        this(segmentDisk, store, new MemoryDisk());
    }

    public static EngineDisks createEmpty() {
        return new EngineDisks(new MemoryDisk(), new MemoryKeyValueStore());
    }

    public EngineDisks copyAfterPowerLoss(RandomGenerator random) {
        return new EngineDisks(
                segmentDisk.copyAfterPowerLoss(random), store.copyStore(), changeDisk.copyAfterPowerLoss(random));
    }

    /** Puts the segments and the store on one file system, whose free space {@code freeBytes} returns. */
    public void setFreeBytes(LongSupplier freeBytes) {
        segmentDisk.setFreeBytes(freeBytes);
        store.setFreeBytes(freeBytes);
    }
}
