package io.twinsite.simulation.cluster;

import io.twinsite.shard.space.DiskReserve;
import io.twinsite.storage.disk.Volume;

/** The file system that a node's log, engine and preallocated reserve share. Its capacity is unlimited at first. */
public final class SimulatedVolume implements Volume {
    public static final DiskReserve RESERVE = new DiskReserve(1 << 20, 384 << 10);

    private final SimulatedNode node;
    private long capacityBytes = Long.MAX_VALUE;
    private long preallocatedBytes;
    private long maxFreeBytes = Long.MAX_VALUE;

    SimulatedVolume(SimulatedNode node) {
        this.node = node;
    }

    /** Sets the capacity so that {@code freeBytes} remain, or only the preallocated space if that is more. */
    public void limitCapacity(long freeBytes) {
        capacityBytes = getUsedBytes() + Math.max(freeBytes, preallocatedBytes);
    }

    /** Like {@link #limitCapacity}, but another program also takes all space that the node frees. */
    public void limitFreeSpace(long freeBytes) {
        limitCapacity(freeBytes);
        maxFreeBytes = freeBytes;
    }

    public void removeLimit() {
        maxFreeBytes = Long.MAX_VALUE;
        capacityBytes = Long.MAX_VALUE;
    }

    @Override
    public long getUsableBytes() {
        long freeBytes = capacityBytes - (capacityBytes == Long.MAX_VALUE ? 0 : getUsedBytes());
        return Math.max(0, Math.min(freeBytes, maxFreeBytes) - preallocatedBytes);
    }

    @Override
    public long getPreallocatedBytes() {
        return preallocatedBytes;
    }

    @Override
    public void resizePreallocation(long sizeBytes) {
        preallocatedBytes = Math.min(sizeBytes, preallocatedBytes + getUsableBytes());
    }

    private long getUsedBytes() {
        NodeDisks disks = node.getDisks();
        return disks.walDisk().getUsedBytes()
                + disks.engine().segmentDisk().getUsedBytes()
                + disks.engine().indexDisk().getUsedBytes()
                + disks.engine().store().getDiskBytes();
    }
}
