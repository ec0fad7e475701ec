package io.twinsite.storage.index;

import java.util.List;
import java.util.stream.Stream;

/**
 * Delays one shard's index changes until a few dozen can be applied together. A change is dominated by cache misses,
 * and the processor overlaps those of a batch.
 */
public final class IndexUpdateQueue {
    private static final int CAPACITY = 32;

    private final PartitionIndex[] indexes;
    private final boolean[] hasQueuedEntry;
    private final int[] partitions = new int[CAPACITY];
    private final IndexChange[] changes =
            Stream.generate(IndexChange::new).limit(CAPACITY).toArray(IndexChange[]::new);
    private int entryCount;

    @SuppressWarnings("UnusedVariable") // Keeps the JIT compiler from removing the loads.
    private long cacheLoadSink;

    public IndexUpdateQueue(List<PartitionIndex> indexes) {
        this.indexes = indexes.toArray(PartitionIndex[]::new);
        this.hasQueuedEntry = new boolean[indexes.size()];
    }

    /** Returns the index of {@code partition} with all of its queued changes applied. */
    public PartitionIndex getUpdatedIndex(int partition) {
        if (hasQueuedEntry[partition]) {
            applyQueuedEntries();
        }
        return indexes[partition];
    }

    /** An entry without a {@code metadataLocation} removes its key. One without a {@code contentLocation} keeps the current one. */
    public void enqueueEntry(
            int partition, long position, long fingerprint, long metadataLocation, long contentLocation) {
        hasQueuedEntry[partition] = true;
        partitions[entryCount] = partition;
        changes[entryCount].setEntry(position, fingerprint, metadataLocation, contentLocation);
        if (++entryCount == CAPACITY) {
            applyQueuedEntries();
        }
    }

    public void applyQueuedEntries() {
        for (int index = 0; index < entryCount; index++) {
            cacheLoadSink += indexes[partitions[index]].loadCacheLines(changes[index].position);
        }
        for (int index = 0; index < entryCount; index++) {
            indexes[partitions[index]].applyChange(changes[index]);
            hasQueuedEntry[partitions[index]] = false;
        }
        entryCount = 0;
    }
}
