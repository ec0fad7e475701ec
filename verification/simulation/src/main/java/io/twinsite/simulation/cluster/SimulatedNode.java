package io.twinsite.simulation.cluster;

import io.twinsite.shard.peer.NodeId;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.StorageException;
import io.twinsite.storage.disk.DiskFull;
import io.twinsite.storage.memory.MemoryDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One machine: its disks, its wall clock, and the server process that may be running on it. */
public final class SimulatedNode {
    private static final Duration MAX_SUPERVISOR_DELAY = Duration.ofSeconds(1);

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final NodeId id;
    private final int index;
    private final SimulatedVolume volume = new SimulatedVolume(this);
    private final SimulatedWallClock wallClock;
    private final SimulatedSalvageStore salvage;
    private final BitSet joinedPartitions = new BitSet();
    private NodeDisks disks;
    private @Nullable NodeProcess process;
    private @Nullable Long monotonicOriginNanos;
    private boolean isEnabled;
    private boolean isLeaving;
    private boolean hadDiskFault;
    private boolean hadDamage;
    private boolean hadForkedDisks;
    private boolean hadAbandonedCopy;
    private long diskId;
    private long earliestStartNanos;
    private long lastDataLossNanos;

    SimulatedNode(SimulatedCluster cluster, NodeId id, int index) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.id = id;
        this.index = index;
        this.wallClock = new SimulatedWallClock(scheduler);
        this.salvage = new SimulatedSalvageStore(scheduler);
        this.disks = NodeDisks.createEmpty(cluster.getSettings());
    }

    public NodeId getId() {
        return id;
    }

    int getIndex() {
        return index;
    }

    /** Changes the member list as {@code cluster remove-node} and {@code add-node} do, on all nodes at once. */
    public void setLeaving(boolean isLeaving) {
        this.isLeaving = isLeaving;
    }

    boolean isLeaving() {
        return isLeaving;
    }

    public SimulatedVolume getVolume() {
        return volume;
    }

    public SimulatedSalvageStore getSalvage() {
        return salvage;
    }

    public NodeDisks getDisks() {
        return disks;
    }

    /** Identifies the disks across power losses, until a fault replaces them. */
    public long getDiskId() {
        return diskId;
    }

    /** Returns whether the node has the disks {@code expectedDiskId}, and no fault has ever damaged its data. */
    public boolean hasIntactDisk(long expectedDiskId) {
        return diskId == expectedDiskId && !hadDamage;
    }

    /** Returns when a fault last replaced or damaged the disks, or 0. */
    public long getLastDataLossNanos() {
        return lastDataLossNanos;
    }

    /** Returns whether the node has ever applied an entry of {@code partition} as a full replica, on any disk. */
    public boolean hasJoinedGroup(int partition) {
        return joinedPartitions.get(partition);
    }

    void recordJoinedGroup(int partition) {
        joinedPartitions.set(partition);
    }

    public boolean hadDamage() {
        return hadDamage;
    }

    public void recordDamage() {
        hadDamage = true;
        lastDataLossNanos = scheduler.getNowNanos();
    }

    public @Nullable NodeProcess getProcess() {
        return process;
    }

    public SimulatedWallClock getWallClock() {
        return wallClock;
    }

    /** Returns the monotonic clock's origin, which is {@code newOriginNanos} only if the machine was stopped. */
    long bootIfStopped(long newOriginNanos) {
        if (monotonicOriginNanos == null) {
            monotonicOriginNanos = newOriginNanos;
        }
        return monotonicOriginNanos;
    }

    public void stepClock(long stepNanos) {
        wallClock.addOffset(stepNanos);
    }

    /** Starts the process if it is not running, and restarts it whenever a storage failure halts it. */
    public void startProcess() {
        isEnabled = true;
        startIfEnabled();
    }

    /** Delays every start of the process until {@code duration} has passed. */
    public void preventStart(Duration duration) {
        earliestStartNanos = scheduler.getNowNanos() + duration.toNanos();
        scheduler.scheduleAfter(duration.toNanos(), this::startIfEnabled);
    }

    /** Kills the process. Its unsynced writes stay in the page cache. */
    public void killProcess() {
        isEnabled = false;
        exitProcess();
    }

    /** Stops the machine without closing its connections, and loses or tears its unsynced writes. */
    public void cutPower() {
        stopMachine(disks.copyDurableState(scheduler.getRandom()));
    }

    /** Stops the machine and gives it {@code newDisks}. */
    public void replaceDisks(NodeDisks newDisks) {
        stopMachine(newDisks);
        salvage.deletePendingFiles();
        lastDataLossNanos = scheduler.getNowNanos();
        diskId = lastDataLossNanos;
    }

    /** Stops the machine and gives it the disks {@code forkedDiskId}, which it had before its site was restored. */
    public void attachForkedDisks(NodeDisks forkedDisks, long forkedDiskId) {
        stopMachine(forkedDisks);
        salvage.deletePendingFiles();
        diskId = forkedDiskId;
        hadForkedDisks = true;
    }

    /** Signals that the node gets a copy of its disks that is newer than one to which it has returned before. */
    public void recordAbandonedCopy() {
        hadAbandonedCopy = true;
    }

    public boolean hadAbandonedCopy() {
        return hadAbandonedCopy;
    }

    boolean hadForkedDisks() {
        return hadForkedDisks;
    }

    private void stopMachine(NodeDisks newDisks) {
        isEnabled = false;
        closeProcess();
        monotonicOriginNanos = null;
        disks = newDisks;
    }

    /** Returns the disk of the log, the segments or the index, and allows the process to halt on the I/O errors that the caller injects there. */
    public MemoryDisk prepareDiskFault() {
        hadDiskFault = true;
        return scheduler.pickElement(List.of(
                disks.walDisk(), disks.engine().segmentDisk(), disks.engine().indexDisk()));
    }

    public void flipLogBit() {
        disks = new NodeDisks(disks.walDisk(), disks.engine(), true);
        disks.walDisk().flipRandomBit(scheduler.getRandom());
    }

    public void failLogSector() {
        disks = new NodeDisks(disks.walDisk(), disks.engine(), true);
        disks.walDisk().failRandomSector(scheduler.getRandom());
    }

    /** Does what the server does after an injected I/O error. Any other failure, damage included, is a bug and ends the run. */
    void haltProcess(StorageException failure) {
        if (!hadDiskFault || failure instanceof CorruptionException || !isCausedByIo(failure)) {
            throw failure;
        }
        exitProcess();
        scheduler.addCoverage("node.halted_by_disk", 1);
        scheduler.scheduleWithin(MAX_SUPERVISOR_DELAY, this::startIfEnabled);
    }

    private static boolean isCausedByIo(@Nullable Throwable failure) {
        return failure != null && (failure instanceof IOException || isCausedByIo(failure.getCause()));
    }

    private void startIfEnabled() {
        if (!isEnabled || process != null || scheduler.getNowNanos() < earliestStartNanos) {
            return;
        }
        try {
            process = new NodeProcess(cluster, this);
            process.getEngineEnvironment().evictPages(BlockingReads::checkRead);
            cluster.connectPeers(this);
        } catch (StorageException failure) {
            // A restored disk or a series of crashes can use up the space that is kept for a start.
            hadDiskFault |= DiskFull.isCauseOf(failure);
            haltProcess(failure);
        }
    }

    private void exitProcess() {
        if (process != null) {
            cluster.notifyPeers(this, shard -> shard.onPeerDisconnected(id));
        }
        closeProcess();
    }

    private void closeProcess() {
        if (process != null) {
            process.close();
            process = null;
        }
    }
}
