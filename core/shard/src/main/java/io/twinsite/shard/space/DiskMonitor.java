package io.twinsite.shard.space;

import io.twinsite.storage.FreeSpace;
import io.twinsite.storage.StorageEngine;
import io.twinsite.storage.disk.Volume;
import io.twinsite.storage.wal.RetentionSpace;
import io.twinsite.storage.wal.WriteAheadLog;
import java.time.Duration;

/** Derives a node's {@link SpaceLevel} from its free space, and maintains the preallocated part of its reserve. */
public final class DiskMonitor {
    public static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** Measuring the engine visits each of its files. */
    private static final int POLLS_PER_ENGINE_MEASUREMENT = 20;

    /** A change of the free space by this fraction of the reserve causes an earlier measurement. */
    private static final int MEASUREMENT_RESERVE_DIVISOR = 16;

    /** How long the space that the log is freeing counts as free, so that retention causes no refusal. */
    private static final int MAX_RECLAMATION_POLL_COUNT = 30;

    private final Volume volume;
    private final DiskReserve reserve;
    private volatile SpaceLevel level = SpaceLevel.AVAILABLE;
    private volatile boolean isFullInjected;
    private long pollCount;
    private volatile long engineBytes;
    private volatile long capacityBytes;
    private volatile long headroomBytes;
    private volatile long reclaimableBytes;
    private long measuredFreeBytes;
    private int reclamationPollCount;

    /** Releases the preallocated space if the start may need it. Create the monitor before opening the log and the engine. */
    public DiskMonitor(Volume volume, DiskReserve reserve) {
        this.volume = volume;
        this.reserve = reserve;
        if (volume.getUsableBytes() < reserve.preallocatedBytes()) {
            volume.resizePreallocation(0);
        }
    }

    public DiskReserve getReserve() {
        return reserve;
    }

    /** Makes the level at least {@link SpaceLevel#FULL}, for fault injection. Thread-safe. */
    public void injectFullDisk(boolean isFull) {
        isFullInjected = isFull;
    }

    /** Thread-safe. */
    public SpaceLevel getLevel() {
        return level;
    }

    /** Returns the free space, including the preallocated space. Thread-safe. */
    public long getFreeBytes() {
        return volume.getUsableBytes() + volume.getPreallocatedBytes();
    }

    /** Returns the free space plus what the log gives up when the space is needed. Thread-safe. */
    public long getAvailableBytes() {
        return addReclaimableBytes(getFreeBytes());
    }

    /** Returns the size of the engine at a recent poll. */
    public long getEngineBytes() {
        return engineBytes;
    }

    /** Thread-safe. */
    public DiskUsage getUsage() {
        return new DiskUsage(
                applyInjectedFault(getAvailableBytes()), reserve.reserveBytes(), engineBytes, capacityBytes);
    }

    /** Returns, as of the last poll, the space above {@link SpaceLevel#EXHAUSTED} that the flushes will leave. Thread-safe. */
    public long getHeadroomBytes() {
        return headroomBytes;
    }

    /** Updates and returns the level. Call it from one thread, every {@link #POLL_INTERVAL}. */
    public SpaceLevel pollLevel(WriteAheadLog wal, StorageEngine engine) {
        // Read before the free space, so that a flush that ends in between counts twice rather than not at all.
        long unflushedBytes = engine.getUnflushedBytes();
        // The log stops counting a segment at once, and garbage collection frees it afterwards.
        boolean isReclaiming = level == SpaceLevel.AVAILABLE && reclamationPollCount > 0;
        reclaimableBytes = Math.max(wal.getReclaimableBytes(), isReclaiming ? reclaimableBytes : 0);
        long allocatedBytes = volume.getPreallocatedBytes();
        long freeBytes = volume.getUsableBytes() + allocatedBytes;
        long targetBytes = reserve.computeAllocationBytes(freeBytes, allocatedBytes);
        if (targetBytes != allocatedBytes) {
            volume.resizePreallocation(targetBytes);
        }
        SpaceLevel newLevel = selectLevel(freeBytes, unflushedBytes);
        level = newLevel;
        headroomBytes = Math.max(0, freeBytes - unflushedBytes - reserve.getThresholdBytes(SpaceLevel.EXHAUSTED));
        // The space that counts as free must be freed at once.
        boolean isScarce = newLevel != SpaceLevel.AVAILABLE || reclamationPollCount > 0;
        wal.setSpaceScarce(isScarce);
        wal.limitGrowth(headroomBytes, /* isFlushPending= */ unflushedBytes > 0);
        engine.setFreeSpace(new FreeSpace(Math.max(0, freeBytes - targetBytes - unflushedBytes), isScarce));
        measureFilesIfDue(wal, engine, applyInjectedFault(freeBytes));
        wal.setRetentionSpace(new RetentionSpace(
                applyInjectedFault(freeBytes) - unflushedBytes - reserve.getRetentionThresholdBytes(), engineBytes));
        return newLevel;
    }

    /**
     * The log yields well before the reserve, unless another program takes the space at once. Freeing it takes copies and
     * flushes, which need the rest of the reserve.
     */
    private SpaceLevel selectLevel(long freeBytes, long unflushedBytes) {
        SpaceLevel measured = reserve.selectLevel(applyInjectedFault(freeBytes), unflushedBytes, level);
        reclamationPollCount =
                measured == SpaceLevel.AVAILABLE ? 0 : Math.min(reclamationPollCount, MAX_RECLAMATION_POLL_COUNT) + 1;
        return level != SpaceLevel.AVAILABLE
                        || measured.isAtLeast(SpaceLevel.CRITICAL)
                        || reclamationPollCount > MAX_RECLAMATION_POLL_COUNT
                ? measured
                : reserve.selectLevel(applyInjectedFault(addReclaimableBytes(freeBytes)), unflushedBytes, level);
    }

    // The sum overflows on a volume that reports unlimited space.
    private long addReclaimableBytes(long freeBytes) {
        return Math.max(freeBytes, freeBytes + reclaimableBytes);
    }

    private void measureFilesIfDue(WriteAheadLog wal, StorageEngine engine, long freeBytes) {
        if (pollCount++ % POLLS_PER_ENGINE_MEASUREMENT == 0
                || Math.abs(freeBytes - measuredFreeBytes) > reserve.reserveBytes() / MEASUREMENT_RESERVE_DIVISOR) {
            measuredFreeBytes = freeBytes;
            engineBytes = engine.getDiskBytes();
            // The sum overflows on a volume that reports unlimited space.
            capacityBytes = Math.max(freeBytes, freeBytes + engineBytes + wal.getDiskBytes() - wal.getLiveBytes());
        }
    }

    private long applyInjectedFault(long freeBytes) {
        return isFullInjected ? Math.min(freeBytes, reserve.reserveBytes() - 1) : freeBytes;
    }
}
