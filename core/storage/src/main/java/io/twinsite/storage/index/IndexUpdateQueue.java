package io.twinsite.storage.index;

import io.twinsite.model.RecordView;
import io.twinsite.storage.ScanOrder;
import io.twinsite.storage.segment.Location;
import java.util.List;
import java.util.stream.Stream;

/**
 * Delays one shard's index changes until a few dozen can be applied together. A change is dominated by cache misses,
 * and the processor overlaps those of a batch. Confined to the shard's thread.
 */
public final class IndexUpdateQueue {
    private static final int CAPACITY = 32;

    private final PartitionIndex[] indexes;
    private final boolean[] hasQueuedEntry;
    private final int[] partitions = new int[CAPACITY];
    private final IndexChange[] changes =
            Stream.generate(IndexChange::new).limit(CAPACITY).toArray(IndexChange[]::new);
    private final PartitionIndex.UpdateState updateState;
    private int entryCount;

    @SuppressWarnings("UnusedVariable") // Keeps the JIT compiler from removing the loads.
    private long cacheLoadSink;

    public IndexUpdateQueue(List<PartitionIndex> indexes) {
        this.indexes = indexes.toArray(PartitionIndex[]::new);
        this.hasQueuedEntry = new boolean[indexes.size()];
        this.updateState = indexes.getFirst().createUpdateState();
    }

    /** Returns the index of {@code partition} with all of its queued changes applied. */
    public PartitionIndex getUpdatedIndex(int partition) {
        if (hasQueuedEntry[partition]) {
            applyQueuedEntries();
        }
        return indexes[partition];
    }

    /** Makes the record at {@code location}, which has the metadata of {@code document}, the newest of its key. */
    public void enqueueRecord(int partition, long fingerprint, long location, boolean hasContent, RecordView document) {
        if (document.inheritsAttributes() && !hasContent) {
            throw new IllegalArgumentException(
                    "a record without content cannot inherit attributes: key=" + document.getKey());
        }
        IndexChange change = changes[entryCount].setEntry(
                ScanOrder.getPosition(document), fingerprint, location, hasContent ? location : Location.NONE);
        change.inheritsAttributes = document.inheritsAttributes();
        change.expirySeconds =
                document.isDeleted() ? ExpiryTable.NONE : ExpiryTable.toSeconds(document.getExpiryMillis());
        change.versionState.setVersion(document);
        change.versionState.setNameId(indexes[partition].getOrAssignNameId(document));
        enqueueChange(partition);
    }

    /** Makes {@code location} the only record of a key, without version state. {@link Location#NONE} removes the key. */
    public void enqueueEntry(int partition, long position, long fingerprint, long location) {
        changes[entryCount].setEntry(position, fingerprint, location, location);
        enqueueChange(partition);
    }

    private void enqueueChange(int partition) {
        hasQueuedEntry[partition] = true;
        partitions[entryCount] = partition;
        if (++entryCount == CAPACITY) {
            applyQueuedEntries();
        }
    }

    public void applyQueuedEntries() {
        // Each loop is short enough for the processor to overlap the cache misses of many iterations.
        for (int index = 0; index < entryCount; index++) {
            cacheLoadSink += indexes[partitions[index]].loadTableObjects(changes[index].position);
        }
        for (int index = 0; index < entryCount; index++) {
            cacheLoadSink += indexes[partitions[index]].loadCacheLines(changes[index].position);
        }
        int fromIndex = 0;
        for (int toIndex = 1; toIndex <= entryCount; toIndex++) {
            int partition = partitions[fromIndex];
            if (toIndex == entryCount || partitions[toIndex] != partition) {
                indexes[partition].applyChanges(changes, fromIndex, toIndex, updateState);
                hasQueuedEntry[partition] = false;
                fromIndex = toIndex;
            }
        }
        entryCount = 0;
    }
}
