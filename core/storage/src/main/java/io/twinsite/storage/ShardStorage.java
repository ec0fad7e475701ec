package io.twinsite.storage;

import java.util.SortedMap;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One shard's view of the engine. Only that shard's thread may use it. */
public interface ShardStorage {
    /** Returns the storage of {@code partition}: always the same object, and empty if nothing was stored. */
    PartitionStorage getPartition(int partition);

    /**
     * Completes a finished flush and starts the next if one is due. Call it every tick, between log entries.
     *
     * @param flushListener receives each partition whose {@link PartitionStorage#getDurableIndex} a flush updated
     * @throws StorageException if background work failed
     */
    void tick(long monotonicNanos, IntConsumer flushListener);

    /** Returns the cause of each damaged partition's damage, by partition. Such a partition reopens with applied index 0. */
    SortedMap<Integer, String> getDamagedPartitions();

    /**
     * Returns this shard's share of the records in files that are known to be damaged, which no partition has been told
     * of yet. A file whose damage is not yet located counts as one record.
     */
    int estimateUnreportedDamageCount();

    /**
     * Runs {@code read} without waiting for the disk. It must change nothing before its last read of this storage.
     *
     * @throws NotResidentException if {@code read} needs data that is not in memory, which is then being loaded
     */
    <T> T readResident(Supplier<T> read);

    /**
     * Returns the recent changes of {@code partition}: always the same object, and empty until it is restored.
     *
     * @param maxBytes the size beyond which it drops its oldest changes
     */
    ChangeLog openChangeLog(int partition, int maxBytes);

    /** Makes everything written so far durable soon, without waiting for the flush interval. */
    void requestFlush();

    /**
     * Returns whether writes arrive faster than they are flushed. The engine never blocks or refuses a write, so the
     * caller must stop admitting client writes, replicated writes and snapshot chunks while this is true.
     */
    boolean isUnderPressure();

    /** Returns whether pressure is close, so that work which can wait should leave the remaining room to clients. */
    boolean isNearPressure();

    /** Attributes {@code byteCount} of the changes just applied to the other site's documents. */
    void countReplicatedBytes(long byteCount);

    /**
     * Returns whether the other site's documents and the conflict log may grow further, after {@code pendingConflictBytes}.
     * They leave a part of the room to clients, and must not make the next flush slow.
     */
    boolean hasRoomForReplication(long pendingConflictBytes);

    /** Returns the number of segments by which the node's writes have outrun its cleaner, since that last had time to spare. */
    int getCleanerDebtSegmentCount();

    /** Returns about the size of all changes since the engine was opened, flushed or not. */
    long getTotalChangeBytes();

    /**
     * Returns whether no flush is due, or {@code sizeBytes} more would not cause {@link #isNearPressure}, once the
     * {@code pendingBytes} that were admitted earlier have been written.
     */
    boolean hasRoomFor(long pendingBytes, long sizeBytes);

    /** Like {@link #hasRoomFor}, for a committed entry. It may cause {@link #isNearPressure}, but leaves some room. */
    boolean hasRoomForCommitted(long pendingBytes, long sizeBytes);

    /**
     * Returns whether a snapshot of {@code partition} probably fits beside the {@code runningCount} that the shard is
     * receiving. Always true for the only one, and for an empty partition, whose snapshot is not staged.
     */
    boolean hasSpaceForSnapshot(int partition, int runningCount);

    /**
     * Starts to receive a snapshot beside the state of {@code partition}.
     *
     * @return null if the last attempt has shown that the disk cannot hold both
     */
    @Nullable
    StagedSnapshot stageSnapshot(int partition);

    /** Repeats the install that a crash interrupted, and returns whether there is one. Call it before any write. */
    boolean resumeInstall(int partition, StagedSnapshot.InstallListener listener);

    /** Returns whether there is room for the next chunk of an import or a staged snapshot. */
    boolean canAcceptSnapshotChunk();
}
