package io.twinsite.storage.wal;

import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.StorageException;
import io.twinsite.storage.disk.Disk;
import io.twinsite.storage.disk.DiskFull;
import io.twinsite.storage.disk.DiskScheduler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's log. One writer, a {@link WalService} or the simulator, alternates {@link #writeCommit} and {@link
 * #syncCommit}. After a failed write or sync, both always throw: the kernel may have dropped the data, so a retry could
 * report success for a lost write.
 */
public final class WriteAheadLog implements AutoCloseable {
    private static final int TARGET_COMMIT_BYTES = 4 << 20;

    /**
     * A catch-up reads the log in order, and reuses the pages that are this far behind it. New pages would displace
     * documents, and cost a virtual machine up to 15 times the CPU time (journal/returning-node.md).
     */
    private static final int READ_CACHE_BYTES = 256 << 20;

    /** A restart starts one segment and prepares another. */
    private static final int SEGMENTS_PER_RESTART = 2;

    /** Deleting many files at once would delay the syncs, so a disk with spare space loses one per this many ticks. */
    private static final int TICKS_PER_DELETION = 10;

    private final WalOptions options;
    private final SegmentSet segments;
    private final Runnable submitListener;
    private final ByteBuffer writeBuffer;
    private final List<ShardLog> shards = new ArrayList<>();
    private final Queue<WalBatch> submittedBatches = new ConcurrentLinkedQueue<>();
    private final List<WalBatch> commitBatches = new ArrayList<>();
    private final AtomicLong relocatedBytes = new AtomicLong();
    private volatile WalSegment activeSegment;
    private volatile int segmentCountLimit = Integer.MAX_VALUE;
    private volatile RetentionSpace retentionSpace = RetentionSpace.UNLIMITED;
    private volatile long maxSegmentCount = Long.MAX_VALUE;
    private volatile boolean isWaitingForSpace;
    private long tickCount;
    private long commitAddress;
    private int commitBytes;
    private @Nullable StorageException failure;

    private WriteAheadLog(Disk disk, WalOptions options, SegmentSet segments, Runnable submitListener)
            throws IOException {
        this.options = options;
        this.segments = segments;
        this.submitListener = submitListener;
        this.writeBuffer = disk.allocateWriteBuffer();
        var groups = WalReplay.recoverGroups(
                segments, segments.getSharedFiles().recoverFiles(), options.retainedSegmentCount());
        this.activeSegment = segments.startInitialSegment(writeBuffer);
        for (int shardIndex = 0; shardIndex < options.shardCount(); shardIndex++) {
            shards.add(new ShardLog(shardIndex, options, this));
        }
        groups.forEach(
                (groupId, group) -> getShard(groupId % options.shardCount()).addGroup(groupId, group));
    }

    /**
     * Recovers the log on {@code disk} for use without background threads.
     *
     * @throws StorageException if the disk fails
     */
    public static WriteAheadLog open(Disk disk, WalOptions options) {
        return open(disk, options, Runnable::run, () -> {});
    }

    static WriteAheadLog open(Disk disk, WalOptions options, Executor preparationExecutor, Runnable submitListener) {
        var segments = new SegmentSet(disk, options.segmentBytes(), preparationExecutor);
        try {
            return new WriteAheadLog(disk, options, segments, submitListener);
        } catch (IOException | RuntimeException exception) {
            closeSegments(segments);
            throw StorageException.wrapFailure("cannot open the write-ahead log", exception);
        }
    }

    public ShardLog getShard(int shardIndex) {
        return shards.get(shardIndex);
    }

    public SharedFiles getSharedFiles() {
        return segments.getSharedFiles();
    }

    public int getSegmentBytes() {
        return options.segmentBytes();
    }

    /** Returns the part of {@link #getDiskBytes} that holds current documents. Thread-safe. */
    public long getLiveBytes() {
        return getSharedFiles().getLiveBytes(segments.getFirstNumber(), Long.MAX_VALUE);
    }

    /** Returns the approximate size of the retained segments. Thread-safe. */
    public long getDiskBytes() {
        return (long) segments.getSegmentCount() * options.segmentBytes();
    }

    /** Returns the part of {@link #getDiskBytes} that is not padding. Thread-safe. */
    public long getPayloadBytes() {
        return segments.getPayloadBytes();
    }

    /** Returns the part of {@link #getDiskBytes} that replicas or flushes keep beyond the configured size. Thread-safe. */
    public long getRetainedBytes() {
        // Only a rotation retires segments, so the log normally has one more than configured.
        return Math.max(0L, segments.getSegmentCount() - options.retainedSegmentCount() - 1) * options.segmentBytes();
    }

    /** Returns the space that is freed once the log retains nothing for other replicas. Thread-safe. */
    public long getReclaimableBytes() {
        long retainedBytes = getRetainedBytes();
        return retainedBytes
                - getSharedFiles().getLiveBytes(segments.getFirstNumber(), retainedBytes / options.segmentBytes())
                + (long) segments.countSurplusFiles() * options.segmentBytes();
    }

    /** Thread-safe. */
    public RetentionSpace getRetentionSpace() {
        return retentionSpace;
    }

    /**
     * Garbage collection cannot free the segments that the log keeps, so these take at most half of the space that they
     * and the spare space total. One thread may call it.
     */
    public void setRetentionSpace(RetentionSpace space) {
        retentionSpace = space;
        segments.setSpaceAmple(space.spareBytes() > 0);
        long sharedCount = space.spareBytes() / options.segmentBytes() + segments.getSegmentCount();
        segmentCountLimit = Math.clamp(sharedCount / 2, WalOptions.MIN_SEGMENT_COUNT, Integer.MAX_VALUE);
    }

    /** Returns whether a segment with known damage is still in use. Thread-safe. */
    public boolean hasDamagedSegment() {
        return segments.getLastDamagedNumber() > 0;
    }

    public WalScrubber createScrubber() {
        return new WalScrubber(segments);
    }

    /** Returns whether {@link #writeCommit} has work. Thread-safe. */
    public boolean hasSubmittedBatches() {
        return isWaitingForSpace || !submittedBatches.isEmpty();
    }

    /** While {@code isScarce}, the log keeps as few segments as it can. Thread-safe. */
    public void setSpaceScarce(boolean isScarce) {
        segments.setSpaceScarce(isScarce);
    }

    /**
     * While space is scarce, makes the log wait for the flush instead of taking the space that the flush needs, because
     * only that lets it retire a segment. Thread-safe.
     *
     * @param headroomBytes the space that the flushes will leave
     */
    public void limitGrowth(long headroomBytes, boolean isFlushPending) {
        // A new segment's entries may be flushed too.
        long addedCount = Math.max(headroomBytes / options.segmentBytes() / 2 - 1, isFlushPending ? 0 : 1);
        maxSegmentCount = segments.getSegmentCount() + addedCount;
    }

    /** Returns whether the last {@link #writeCommit} found no space. It must then be repeated instead of synced. */
    public boolean isWaitingForSpace() {
        return isWaitingForSpace;
    }

    /** Writes the submitted batches of all shards, up to a size limit, as one commit. */
    public void writeCommit() {
        throwIfFailed();
        if (!isWaitingForSpace) {
            collectBatches();
        }
        boolean isRepeatable = true;
        try {
            segments.resumePreparation();
            int requiredSegment = findRequiredSegment();
            if (isRotationRequired(requiredSegment) || isRetirementDue()) {
                // A rotation that retires a segment is the only way to get one back.
                boolean mayAllocate =
                        requiredSegment > segments.getFirstNumber() || segments.getSegmentCount() < maxSegmentCount;
                if (!segments.completePreparation(mayAllocate)) {
                    isWaitingForSpace = true;
                    return;
                }
                isRepeatable = false;
                activeSegment = segments.startNextSegment(requiredSegment, writeBuffer);
                isRepeatable = true;
            }
            var parts = new ArrayList<ByteBuffer>(commitBatches.size());
            commitBatches.forEach(batch -> parts.add(batch.wrapRecords()));
            commitAddress = activeSegment.getEndAddress();
            activeSegment.appendCommit(parts, commitBytes, writeBuffer);
            isWaitingForSpace = false;
        } catch (IOException | RuntimeException exception) {
            if (!isRepeatable || !DiskFull.isCauseOf(exception)) {
                throw recordFailure("write", exception);
            }
            isWaitingForSpace = true;
        }
    }

    /**
     * Makes the written commit durable.
     *
     * @param durabilityListener receives the index of each shard that should call {@link ShardLog#pollDurableBatch}
     */
    public void syncCommit(IntConsumer durabilityListener) {
        throwIfFailed();
        if (isWaitingForSpace) {
            throw new StorageException("the commit waits for disk space: commitBytes=" + commitBytes);
        }
        try {
            if (commitBytes > 0) {
                activeSegment.getFile().syncData();
            }
        } catch (IOException exception) {
            throw recordFailure("sync", exception);
        }
        var shardIndexes = new BitSet();
        for (WalBatch batch : commitBatches) {
            long batchAddress = commitAddress;
            commitAddress += batch.getSizeBytes();
            shardIndexes.set(batch.getShardIndex());
            batch.markDurable(batchAddress);
        }
        commitBatches.clear();
        for (int index = shardIndexes.nextSetBit(0); index >= 0; index = shardIndexes.nextSetBit(index + 1)) {
            durabilityListener.accept(index);
        }
    }

    @Override
    public void close() {
        closeSegments(segments);
    }

    void enqueueBatch(WalBatch batch) {
        submittedBatches.add(batch);
        submitListener.run();
    }

    int getRetainedSegmentCount() {
        return segments.isSpaceScarce()
                ? WalOptions.MIN_SEGMENT_COUNT
                : Math.min(options.retainedSegmentCount(), segmentCountLimit);
    }

    int getActiveSegmentNumber() {
        return activeSegment.getNumber();
    }

    void addRelocatedBytes(long byteCount) {
        relocatedBytes.addAndGet(byteCount);
    }

    /** Counts the segments started so far, less those of relocations, which may fill only half of each. */
    long countSegmentsOfNewWrites() {
        return getActiveSegmentNumber() - 2 * relocatedBytes.get() / options.segmentBytes();
    }

    /** Starts caching {@code address} if needed, and returns whether a read would wait for that. */
    boolean prefetchBytes(long address) {
        WalSegment segment = segments.getSegment(WalAddress.getSegmentNumber(address));
        int sectorIndex = WalAddress.getOffset(address) / Sector.PAYLOAD_BYTES;
        if (segment.getPrefetch().startIfMissing(sectorIndex, segment.getEndSector())) {
            segments.evictPages(segment.getNumber() - Math.ceilDiv(READ_CACHE_BYTES, options.segmentBytes()));
        }
        return segment.getPrefetch().isLoading(sectorIndex);
    }

    /** Returns null if the entry is lost, damaged or unreadable. */
    @Nullable
    WalEntry readEntry(long address, long term) {
        if (WalAddress.getOffset(address) == WalAddress.LOST_OFFSET) {
            return null;
        }
        WalSegment segment = segments.getSegment(WalAddress.getSegmentNumber(address));
        try {
            return segment.readEntry(WalAddress.getOffset(address), term);
        } catch (IOException | CorruptionException _) {
            segments.recordDamage(segment.getNumber());
            return null;
        }
    }

    /** Returns the segment below which the shards should release all: the surplus ones and the damaged ones. */
    int getReleaseTarget() {
        int activeNumber = getActiveSegmentNumber();
        int retainedNumber = activeNumber - getRetainedSegmentCount() + 1;
        return hasDamagedSegment()
                ? Math.max(retainedNumber, Math.min(segments.getLastDamagedNumber() + 1, activeNumber))
                : retainedNumber;
    }

    /** Returns whether a rotation would close or retire a damaged segment, or let files be deleted. */
    boolean isRetirementDue() {
        int requiredSegment = findRequiredSegment();
        int damagedNumber = segments.getLastDamagedNumber();
        return requiredSegment - segments.getFirstNumber() > SegmentSet.MAX_SPARE_FILE_COUNT
                || (damagedNumber > 0
                        && (getActiveSegmentNumber() <= damagedNumber || requiredSegment > damagedNumber));
    }

    /** Deletes the files that a longer log has left behind. One shard calls it in each tick. */
    void setDiskScheduler(DiskScheduler scheduler) {
        segments.setDiskScheduler(scheduler);
    }

    void deleteSurplusFileIfDue() {
        segments.countTick();
        if (++tickCount % TICKS_PER_DELETION == 0 || retentionSpace.spareBytes() <= 0) {
            segments.deleteSurplusFile();
        }
    }

    private void collectBatches() {
        if (!commitBatches.isEmpty()) {
            throw new IllegalStateException("the previous commit is not synced: commitBytes=" + commitBytes);
        }
        commitBytes = 0;
        while (commitBytes < TARGET_COMMIT_BYTES && hasSubmittedBatches()) {
            commitBatches.add(submittedBatches.remove());
            commitBytes += commitBatches.getLast().getSizeBytes();
        }
    }

    private int findRequiredSegment() {
        int requiredSegment = Integer.MAX_VALUE;
        for (ShardLog shard : shards) {
            requiredSegment = Math.min(requiredSegment, shard.getFirstRequiredSegment());
        }
        return requiredSegment;
    }

    private boolean isRotationRequired(int requiredSegment) {
        // Only a rotation retires segments, and a full node writes too little to cause one.
        if (segments.isSpaceScarce()
                && segments.isPrepared()
                && requiredSegment >= segments.getFirstNumber() + SEGMENTS_PER_RESTART) {
            return true;
        }
        int endSector = activeSegment.getEndSector();
        boolean holdsOnlyHeader = endSector == Sector.SECTORS_PER_BLOCK;
        return commitBytes > 0
                && !holdsOnlyHeader
                && Sector.getFilePosition(endSector + Sector.countSectors(commitBytes)) > options.segmentBytes();
    }

    private void throwIfFailed() {
        if (failure != null) {
            throw failure;
        }
    }

    private StorageException recordFailure(String operation, Exception cause) {
        failure = StorageException.wrapFailure(describeFailure(operation, activeSegment), cause);
        return failure;
    }

    private static String describeFailure(String operation, WalSegment segment) {
        return "write-ahead log %s failed: file=%s".formatted(operation, segment.getFileName());
    }

    private static void closeSegments(SegmentSet segments) {
        try {
            segments.close();
        } catch (IOException exception) {
            throw new StorageException("cannot close the write-ahead log", exception);
        }
    }
}
