package io.twinsite.storage.index;

import java.util.List;

/**
 * Delays one shard's index changes until a few dozen can be applied together. A change is dominated by cache misses,
 * and the processor overlaps those of a batch.
 */
public final class IndexUpdateQueue {
    private static final int CAPACITY = 32;

    private final PartitionIndex[] indexes;
    private final boolean[] hasQueuedEntry;
    private final int[] partitions = new int[CAPACITY];
    private final IndexEntry[] entries = new IndexEntry[CAPACITY];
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

    public void enqueueEntry(int partition, IndexEntry entry) {
        hasQueuedEntry[partition] = true;
        partitions[entryCount] = partition;
        entries[entryCount] = entry;
        if (++entryCount == CAPACITY) {
            applyQueuedEntries();
        }
    }

    public void applyQueuedEntries() {
        for (int index = 0; index < entryCount; index++) {
            cacheLoadSink += indexes[partitions[index]].loadCacheLines(entries[index].position());
        }
        for (int index = 0; index < entryCount; index++) {
            indexes[partitions[index]].applyEntry(entries[index]);
            hasQueuedEntry[partitions[index]] = false;
        }
        entryCount = 0;
    }
}
