package io.twinsite.storage.memory;

import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** What an engine keeps across restarts. {@code store} stands for RocksDB. */
public record EngineDisks(
        MemoryDisk segmentDisk, MemoryDisk indexDisk, MemoryKeyValueStore store, MemoryDisk changeDisk) {
    public EngineDisks(MemoryDisk segmentDisk, MemoryDisk indexDisk, MemoryKeyValueStore store) {
        this(segmentDisk, indexDisk, store, new MemoryDisk());
    }

    public static EngineDisks createEmpty() {
        return new EngineDisks(new MemoryDisk(), new MemoryDisk(), new MemoryKeyValueStore());
    }

    public EngineDisks copyAfterPowerLoss(RandomGenerator random) {
        return new EngineDisks(
                segmentDisk.copyAfterPowerLoss(random),
                indexDisk.copyAfterPowerLoss(random),
                store.copyStore(),
                changeDisk.copyAfterPowerLoss(random));
    }

    /** Puts the segments, the index files and the store on one file system, whose free space {@code freeBytes} returns. */
    public void setFreeBytes(LongSupplier freeBytes) {
        segmentDisk.setFreeBytes(freeBytes);
        indexDisk.setFreeBytes(freeBytes);
        store.setFreeBytes(freeBytes);
    }
}
