package io.twinsite.simulation.cluster;

import io.twinsite.storage.memory.EngineDisks;
import io.twinsite.storage.memory.MemoryDisk;
import java.util.random.RandomGenerator;

/** A machine's write-ahead log files and engine files. A flipped bit may go unnoticed for several boots. */
public record NodeDisks(MemoryDisk walDisk, EngineDisks engine, boolean hasFlippedBit) {
    public static NodeDisks createEmpty(ClusterSettings settings) {
        return new NodeDisks(new MemoryDisk(), EngineDisks.createEmpty(), false);
    }

    /** Returns what a block-level copy taken now would hold, which is also what survives a power loss. */
    public NodeDisks copyDurableState(RandomGenerator random) {
        return new NodeDisks(walDisk.copyAfterPowerLoss(random), engine.copyAfterPowerLoss(random), hasFlippedBit);
    }
}
