package io.twinsite.simulation.cluster;

import io.twinsite.model.ClusterVersion;
import io.twinsite.model.NodeClock;
import io.twinsite.model.ShardId;
import io.twinsite.partition.compression.DictionaryRegistry;
import io.twinsite.partition.shard.StoreCounter;
import io.twinsite.partition.state.EntryRecordParser;
import io.twinsite.scheduler.RoundSchedule;
import io.twinsite.shard.Shard;
import io.twinsite.shard.ShardEnvironment;
import io.twinsite.shard.health.HealthStatus;
import io.twinsite.shard.health.SyncMeter;
import io.twinsite.shard.peer.FrameKind;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.peer.ShardTransport;
import io.twinsite.shard.placement.PlacementOrder;
import io.twinsite.shard.placement.ReplicaReport;
import io.twinsite.shard.routing.LeaderDirectory;
import io.twinsite.shard.space.DiskMonitor;
import io.twinsite.shard.space.SpaceLevel;
import io.twinsite.storage.StorageException;
import io.twinsite.storage.disk.DiskFull;
import io.twinsite.storage.logstructured.LogStructuredEngine;
import io.twinsite.storage.memory.MemoryEnvironment;
import io.twinsite.storage.segment.SharedLog;
import io.twinsite.storage.wal.WriteAheadLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** One boot of a server: drives its shards and its log writer as the server's threads do. */
public final class NodeProcess {
    private static final long TICK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(Shard.TICK_INTERVAL_MILLIS);
    private static final Duration MAX_TURN_DURATION = Duration.ofMillis(1);
    private static final Duration MAX_SYNC_DURATION = Duration.ofMillis(4);
    private static final Duration MAX_SLOW_SYNC_DURATION = Duration.ofMillis(400);

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final SimulatedNode node;
    private final DiskMonitor diskMonitor;
    private final WriteAheadLog wal;
    private final MemoryEnvironment engineEnvironment;
    private final LogStructuredEngine engine;
    private final DictionaryRegistry dictionaries;
    private final AtomicLong backlogBytes = new AtomicLong();
    private final LeaderDirectory leaders;
    private final SimulatedHealth healthDriver;
    private final List<Shard> shards = new ArrayList<>();
    private final List<ShardThread> threads = new ArrayList<>();
    private final List<Runnable> pausedSteps = new ArrayList<>();
    private final boolean[] isFlushScheduled;
    private final long[] turnTimerNanos;
    private final long startNanos;
    private final int shardCount;
    private Duration syncDelay = Duration.ZERO;
    private int cpuSlowdownFactor = 1;
    private boolean isSyncing;
    private boolean isSyncSlow;
    private boolean isPaused;
    private boolean isClosed;
    private int queuedRequestCount;

    NodeProcess(SimulatedCluster cluster, SimulatedNode node) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.node = node;
        this.startNanos = scheduler.getNowNanos();
        var settings = cluster.getSettings();
        shardCount = settings.drawShardCount(scheduler);
        node.getDisks().walDisk().setFreeBytes(node.getVolume()::getUsableBytes);
        node.getDisks().engine().setFreeBytes(node.getVolume()::getUsableBytes);
        diskMonitor = new DiskMonitor(node.getVolume(), SimulatedVolume.RESERVE);
        node.getDisks().walDisk().removeAllMappings();
        wal = WriteAheadLog.open(node.getDisks().walDisk(), settings.toWalOptions(shardCount));
        engineEnvironment = new MemoryEnvironment(
                scheduler, node.getDisks().engine(), node.getDisks().walDisk());
        engine = new LogStructuredEngine(
                engineEnvironment,
                settings.engine().withShardCount(shardCount),
                settings.engineSegmentBytes(),
                new SharedLog(wal, node.getDisks().walDisk(), new EntryRecordParser()));
        dictionaries = new DictionaryRegistry(settings.compression(), Runnable::run);
        leaders = new LeaderDirectory(node.getId().site(), settings.partitionCount());
        isFlushScheduled = new boolean[shardCount];
        turnTimerNanos = new long[shardCount];
        Arrays.fill(turnTimerNanos, RoundSchedule.NEVER);
        var clock = new SimulatedClock(
                scheduler,
                node,
                settings.wallClockResolution().toNanos(),
                node.bootIfStopped(
                        scheduler.getRandom().nextLong(Duration.ofDays(1).toNanos())),
                startNanos);
        healthDriver = new SimulatedHealth(cluster, node, this, clock);
        try {
            int siteSlowdownFactor = cluster.getCpuSlowdownFactor();
            while (shards.size() < shardCount) {
                threads.add(new ShardThread(
                        scheduler,
                        clock,
                        this::runStep,
                        () -> siteSlowdownFactor * cpuSlowdownFactor,
                        TimeUnit.MILLISECONDS.toNanos(
                                        cluster.getSettings().raft().electionTimeoutMillis())
                                / 2));
                shards.add(openShard(shards.size(), threads.getLast()));
                threads.getLast().setShardScheduler(shards.getLast().getScheduler());
            }
        } catch (StorageException failure) {
            close();
            throw failure;
        }
        var holders = ReplicaReports.startCollecting(cluster, node, this, clock);
        shards.forEach(shard -> shard.setReplicaNodeFinder(holders::findNodes));
        if (cluster.hasCoordinators()) {
            new SimulatedPlacement(cluster, node, this, clock).schedulePoll();
        }
        if (cluster.hasSalvageForwarders()) {
            new SimulatedSalvageForwarder(cluster, node, this).schedulePoll();
        }
        shards.forEach(this::scheduleTick);
        healthDriver.scheduleCheck();
        pollDisk();
    }

    /** Makes this process's shards {@code factor} times slower than the cluster's setting does. */
    public void setCpuSlowdownFactor(int factor) {
        cpuSlowdownFactor = factor;
    }

    public long getStartNanos() {
        return startNanos;
    }

    public int getShardCount() {
        return shardCount;
    }

    public boolean isClosed() {
        return isClosed;
    }

    public boolean isPaused() {
        return isPaused;
    }

    public MemoryEnvironment getEngineEnvironment() {
        return engineEnvironment;
    }

    /** Returns the size of the segments that Raft keeps. The log's directory also has older ones with documents. */
    public long getWalBytes() {
        return wal.getDiskBytes();
    }

    public LeaderDirectory getLeaders() {
        return leaders;
    }

    /** Returns the shard of {@code partition}; a shard's index is also its first partition. */
    Shard getShard(int partition) {
        return shards.get(partition % shards.size());
    }

    public HealthStatus getHealthStatus() {
        return healthDriver.getHealth().getStatus();
    }

    boolean hasDiskSpace() {
        return diskMonitor.getLevel() == SpaceLevel.AVAILABLE;
    }

    SimulatedHealth getHealthDriver() {
        return healthDriver;
    }

    long drawSyncNanos() {
        return syncDelay.toNanos()
                + scheduler.getRandom().nextLong((isSyncSlow ? MAX_SLOW_SYNC_DURATION : MAX_SYNC_DURATION).toNanos());
    }

    /** Adds {@code delay} to every sync. */
    public void setSyncDelay(Duration delay) {
        syncDelay = delay;
    }

    public void setSyncSlow(boolean isSyncSlow) {
        this.isSyncSlow = isSyncSlow;
    }

    public void setPaused(boolean isPaused) {
        this.isPaused = isPaused;
        engineEnvironment.setPaused(isPaused);
        var steps = List.copyOf(pausedSteps);
        pausedSteps.clear();
        steps.forEach(this::runStep);
    }

    /** Passes {@code input} to the shard of {@code partition}, and schedules the end of its turn. */
    public void deliverInput(int partition, Consumer<Shard> input) {
        var shard = getShard(partition);
        runStep(() -> {
            scheduleFlush(shard);
            runObserved(shard, input);
        });
    }

    /** Returns whether, after {@code sinceNanos}, a shard was busy with frames whose bytes take half an election timeout. */
    public boolean wasPausedByFrameSince(long sinceNanos) {
        return threads.stream().anyMatch(thread -> thread.getPauseEndNanos() > sinceNanos);
    }

    /** Calls {@link #deliverInput} when the shard's thread has finished its earlier work. */
    public void queueInput(int partition, int frameBytes, Consumer<Shard> input) {
        threads.get(partition % threads.size())
                .submitStep(frameBytes, /* hasNewWork= */ false, () -> deliverInput(partition, input));
    }

    /** As {@link #queueInput}, for input from a client or the other site, which other input overtakes in a long queue. */
    public void queueNewWork(int partition, int frameBytes, Consumer<Shard> input) {
        threads.get(partition % threads.size())
                .submitStep(frameBytes, /* hasNewWork= */ true, () -> deliverInput(partition, input));
    }

    /** As {@link #queueNewWork}, for a client's request, which delays a graceful exit while it waits. */
    public void queueRequest(int partition, Consumer<Shard> input) {
        queuedRequestCount++;
        queueNewWork(partition, 0, shard -> {
            queuedRequestCount--;
            input.accept(shard);
        });
    }

    public boolean hasQueuedRequests() {
        return queuedRequestCount > 0;
    }

    public void deliverToAllShards(Consumer<Shard> input) {
        shards.forEach(shard -> deliverInput(shard.getIndex(), input));
    }

    void executeOrder(PlacementOrder order) {
        scheduler.addCoverage("placement." + order.action().name().toLowerCase(Locale.ROOT), 1);
        deliverInput(order.partition(), shard -> order.executeOn(shard.getRaft()));
    }

    ReplicaReport createReport() {
        return ReplicaReport.mergeReports(
                shards.stream().map(ReplicaReport::ofShard).toList(), diskMonitor.getUsage());
    }

    void close() {
        isClosed = true;
        for (var shard : shards) {
            for (var counter : StoreCounter.values()) {
                scheduler.addCoverage(
                        "store." + counter.name().toLowerCase(Locale.ROOT),
                        shard.getStoreContext().getCounters().getCount(counter));
            }
            scheduler.addCoverage(
                    "repair.records", shard.getRecordRepairer().getStatus().repairedRecordCount());
            scheduler.addCoverage("raft.shed_leaderships", shard.getRaft().getSheddingCount());
            scheduler.addCoverage("repair.replicas", shard.getRaft().getRepairCount());
            scheduler.addCoverage("admission.queued_millis", (long)
                    (1e3 * shard.getAdmission().getDelays().getSumSeconds()));
            shard.close();
        }
        dictionaries.close();
        engine.close();
        scheduler.addCoverage(
                "engine.segments_deleted",
                node.getDisks().engine().segmentDisk().takeDeletedFileCount());
        scheduler.addCoverage("engine.prefetches", engineEnvironment.getPrefetchCount());
    }

    private Shard openShard(int shardIndex, NodeClock clock) {
        var transport = new ShardTransport() {
            @Override
            public void sendFrame(NodeId target, int targetIndex, FrameKind kind, byte[] buffer, int length) {
                cluster.getAllocationMeter().pauseCounting();
                cluster.sendFrame(
                        node,
                        new ShardId(shardIndex, shardCount),
                        target,
                        targetIndex,
                        kind,
                        Arrays.copyOf(buffer, length));
                cluster.getAllocationMeter().resumeCounting();
            }
        };
        var environment = new ShardEnvironment(
                clock,
                scheduler.getRandom().split(),
                action -> scheduler.scheduleAfter(0, () -> queueInput(shardIndex, 0, _ -> action.run())),
                wal,
                engine,
                node.getSalvage(),
                dictionaries,
                transport,
                leaders,
                healthDriver.getHealth(),
                backlogBytes,
                ClusterVersion.createLatest());
        var shard = new Shard(shardIndex, cluster.getSettings().toShardSettings(node.getId(), shardCount), environment);
        shard.openReplicas(cluster.getInitialMemberships());
        shard.setMembers(cluster.getNodes().stream().map(SimulatedNode::getId).toList());
        return shard;
    }

    void runStep(Runnable step) {
        if (isClosed) {
            return;
        }
        if (isPaused) {
            pausedSteps.add(step);
            return;
        }
        try {
            step.run();
        } catch (StorageException failure) {
            node.haltProcess(failure);
        }
    }

    private void runObserved(Shard shard, Consumer<Shard> action) {
        cluster.getAllocationMeter().resumeCounting();
        try {
            action.accept(shard);
        } finally {
            cluster.getAllocationMeter().pauseCounting();
            cluster.observeShard(node, this, shard);
        }
    }

    private void scheduleTick(Shard shard) {
        scheduler.scheduleAfter(
                scheduler.getRandom().nextLong(TICK_INTERVAL_NANOS, 2 * TICK_INTERVAL_NANOS),
                () -> queueInput(shard.getIndex(), 0, _ -> {
                    shard.tick();
                    scheduleTick(shard);
                }));
    }

    private void pollDisk() {
        var level = diskMonitor.pollLevel(wal, engine);
        scheduler.addCoverage("disk." + level.name().toLowerCase(Locale.ROOT), 1);
        shards.forEach(
                shard -> shard.setDiskState(level, diskMonitor.getEngineBytes(), diskMonitor.getHeadroomBytes()));
        scheduler.scheduleAfter(DiskMonitor.POLL_INTERVAL.toNanos(), () -> runStep(this::pollDisk));
    }

    private void scheduleFlush(Shard shard) {
        if (!isFlushScheduled[shard.getIndex()]) {
            isFlushScheduled[shard.getIndex()] = true;
            scheduler.scheduleWithin(
                    MAX_TURN_DURATION,
                    () -> threads.get(shard.getIndex())
                            .submitStep(0, /* hasNewWork= */ false, () -> flushShard(shard)));
        }
    }

    private void flushShard(Shard shard) {
        isFlushScheduled[shard.getIndex()] = false;
        runObserved(shard, Shard::flush);
        threads.get(shard.getIndex()).endTurn();
        if (shard.hasPendingWork()) {
            scheduleFlush(shard);
        } else {
            startTurnTimer(shard);
        }
        startCommit();
    }

    private void startTurnTimer(Shard shard) {
        int shardIndex = shard.getIndex();
        long turnNanos = shard.getNextTurnNanos();
        if (turnNanos >= turnTimerNanos[shardIndex]) {
            return;
        }
        turnTimerNanos[shardIndex] = turnNanos;
        long nowNanos = threads.get(shardIndex).getMonotonicNanos();
        scheduler.scheduleAfter(Math.max(turnNanos, nowNanos) - nowNanos, () -> {
            if (turnTimerNanos[shardIndex] == turnNanos) {
                turnTimerNanos[shardIndex] = RoundSchedule.NEVER;
                queueInput(shardIndex, 0, _ -> {});
            }
        });
    }

    private void startCommit() {
        if (isSyncing || !wal.hasSubmittedBatches()) {
            return;
        }
        isSyncing = true;
        writeCommit();
    }

    private void writeCommit() {
        wal.writeCommit();
        if (wal.isWaitingForSpace()) {
            scheduler.addCoverage("disk.log_waits", 1);
            scheduler.scheduleAfter(DiskFull.RETRY_INTERVAL_NANOS, () -> runStep(this::writeCommit));
            return;
        }
        healthDriver.runSync(SyncMeter.Source.LOG, this::finishCommit);
    }

    private void finishCommit() {
        wal.syncCommit(shardIndex -> scheduler.scheduleAfter(0, () -> queueInput(shardIndex, 0, Shard::onWalSynced)));
        isSyncing = false;
        startCommit();
    }
}
