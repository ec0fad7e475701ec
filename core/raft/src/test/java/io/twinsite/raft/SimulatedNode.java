package io.twinsite.raft;

import io.twinsite.model.ShardId;
import io.twinsite.scheduler.RoundSchedule;
import io.twinsite.scheduler.ShardScheduler;
import io.twinsite.scheduler.WorkClass;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** One process with its disk. Inputs queue up while it is paused, and a crash discards them. */
final class SimulatedNode implements RaftHost {
    private static final int TICK_INTERVAL_MILLIS = 10;

    /** What a node finds when it boots. */
    record Disk(SimulatedLogStore logStore, Map<Integer, List<Long>> engine) {
        static Disk createEmpty() {
            return new Disk(new SimulatedLogStore(), new TreeMap<>());
        }
    }

    final int nodeId;
    final Map<Integer, SimulatedStateMachine> stateMachines = new TreeMap<>();
    MultiRaft raft;
    int minSyncMillis;
    int maxSyncMillis = 2;
    int minFlushMillis;
    int syncCount;
    boolean isStagingImports = true;
    boolean isDiskFull;
    boolean allowsPacing;

    /** Exempts the replay of a forked log from the invariants, until its salvage starts. */
    boolean isOnAbandonedBranch;

    private final SimulatedCluster cluster;
    private final ArrayDeque<Runnable> roundActions = new ArrayDeque<>();
    private Disk disk = Disk.createEmpty();
    private int crashCount;
    private long resumeMillis;
    private boolean isSyncing;
    private boolean isFlushScheduled;
    private ShardScheduler scheduler;
    private long turnMillis;
    private long minTurnMillis;
    private long turnTimerNanos = RoundSchedule.NEVER;

    SimulatedNode(int nodeId, SimulatedCluster cluster) {
        this.nodeId = nodeId;
        this.cluster = cluster;
    }

    boolean isRunning() {
        return raft != null;
    }

    void startProcess() {
        scheduler = new ShardScheduler(cluster.loop::getMonotonicNanos);
        raft = new MultiRaft(
                nodeId,
                ShardId.SINGLE,
                cluster.settings,
                cluster.loop,
                scheduler,
                cluster.random,
                disk.logStore(),
                (receiverId, _, buffer, length) ->
                        cluster.network.sendFrame(nodeId, receiverId, Arrays.copyOf(buffer, length)),
                this);
        raft.openStoredGroups();
        if (SimulatedCluster.INITIAL_VOTERS.contains(nodeId)) {
            cluster.getGroupIds()
                    .forEach(groupId -> raft.bootstrapGroup(groupId, SimulatedCluster.getInitialMembership(groupId)));
        }
        scheduleTick();
    }

    /** Cuts the power. Peers get no hint. */
    void crashProcess() {
        disk = copyDisk();
        raft = null;
        stateMachines.clear();
        crashCount++;
        resumeMillis = 0;
        turnTimerNanos = RoundSchedule.NEVER;
        isSyncing = false;
        isFlushScheduled = false;
    }

    /** Crashes the process and closes its connections. */
    void killProcess() {
        crashProcess();
        for (SimulatedNode peer : cluster.getRunningNodes()) {
            peer.scheduleTurn(1, () -> peer.raft.onPeerDisconnected(nodeId));
        }
    }

    void setSyncMillis(int millis) {
        minSyncMillis = millis;
        maxSyncMillis = millis;
    }

    /** Runs {@code action} in the next round, as a partition does its proposal. */
    void runInRound(Runnable action) {
        getRounds().requestRound();
        roundActions.add(action);
    }

    RoundSchedule getRounds() {
        return scheduler.getRounds();
    }

    void serveClients(long newMinTurnMillis) {
        minTurnMillis = newMinTurnMillis;
        scheduler.getQueue(WorkClass.CLIENT).runWork(() -> {});
        scheduler.getQueue(WorkClass.CLIENT).consumeItems(1);
    }

    /** The scheduler sees the pause as one long turn. */
    void pauseProcess(long durationMillis) {
        turnMillis = durationMillis;
        resumeMillis = cluster.loop.getNowMillis() + durationMillis;
    }

    Disk copyDisk() {
        return new Disk(disk.logStore().copyAfterCrash(cluster.random), new TreeMap<>(disk.engine()));
    }

    Disk copyDiskWithoutUnsyncedWrites() {
        return new Disk(disk.logStore().copyDurableWrites(), new TreeMap<>(disk.engine()));
    }

    void replaceDisk(Disk newDisk) {
        disk = newDisk;
        disk = copyDisk();
    }

    boolean isDurablyInitialized(int groupId) {
        SimulatedLogStore durableStore = disk.logStore().copyDurableWrites();
        return durableStore.getLastIndex(groupId) > 0
                && PersistentState.decode(durableStore.getState(groupId)).isInitialized();
    }

    boolean isClearDurablyPending(int groupId) {
        byte[] state = disk.logStore().copyDurableWrites().getState(groupId);
        return state != null && PersistentState.decode(state).isClearPending();
    }

    LogPosition getLastLostPosition(int groupId) {
        long index = disk.logStore().getLastLostIndex(groupId);
        return index == 0 ? LogPosition.ZERO : new LogPosition(disk.logStore().getTerm(groupId, index), index);
    }

    List<Long> getLogReadOffsets() {
        return disk.logStore().getReadOffsets();
    }

    long getLogReadCount() {
        return getLogReadOffsets().size();
    }

    void storeValues(int groupId, List<Long> values) {
        disk.engine().put(groupId, values);
    }

    void flushEngine() {
        stateMachines.values().forEach(SimulatedStateMachine::flushState);
    }

    void compactLogs(LogRetention retention) {
        flushEngine();
        disk.engine().forEach((groupId, values) -> raft.compactLog(groupId, values.size(), retention));
    }

    /** Delivers {@code input} to the current process. Inputs of the same millisecond share one flush. */
    void scheduleTurn(long delayMillis, Runnable input) {
        scheduleInProcess(delayMillis, () -> {
            input.run();
            if (!isFlushScheduled) {
                isFlushScheduled = true;
                scheduleInProcess(0, this::endTurn);
            }
        });
    }

    @Override
    public StateMachine openStateMachine(int groupId, ReplicatedLog log) {
        var stateMachine = new SimulatedStateMachine(
                groupId, this, cluster, log, disk.engine().getOrDefault(groupId, List.of()));
        stateMachines.put(groupId, stateMachine);
        return stateMachine;
    }

    @Override
    public Salvage startSalvage(int groupId) {
        cluster.countEvent("salvage started");
        isOnAbandonedBranch = false;
        return new Salvage() {
            @Override
            public boolean prepareForEntry() {
                return true;
            }

            @Override
            public void saveEntry(byte[] payload) {
                cluster.countEvent("entry salvaged");
            }

            @Override
            public boolean tryFinish() {
                return cluster.random.nextInt(3) == 0;
            }
        };
    }

    @Override
    public boolean canStoreEntries(int groupId, boolean isCatchUp) {
        if (isCatchUp) {
            cluster.countEvent("catch-up append");
        }
        return !isDiskFull;
    }

    @Override
    public void onLeaderChanged(int groupId, int leaderId, long term) {
        if (leaderId != 0) {
            cluster.invariants.checkElectionSafety(groupId, term, leaderId);
        } else {
            cluster.countEvent("leader lost");
        }
    }

    private void scheduleInProcess(long delayMillis, Runnable action) {
        if (!isRunning()) {
            return;
        }
        int expectedCrashCount = crashCount;
        cluster.loop.scheduleAction(delayMillis, () -> {
            long remainingPauseMillis = resumeMillis - cluster.loop.getNowMillis();
            if (crashCount == expectedCrashCount && remainingPauseMillis > 0) {
                scheduleInProcess(remainingPauseMillis, action);
            } else if (crashCount == expectedCrashCount) {
                action.run();
            }
        });
    }

    private void scheduleTick() {
        scheduleTurn(TICK_INTERVAL_MILLIS, () -> {
            scheduler.tick();
            if (allowsPacing) {
                scheduler.getRounds().recordWallClock(cluster.loop.getWallNanos());
            }
            raft.tick();
            scheduleTick();
        });
    }

    private void startTurnTimer() {
        long turnNanos = raft.getNextTurnNanos();
        if (turnNanos < turnTimerNanos) {
            turnTimerNanos = turnNanos;
            long nowNanos = cluster.loop.getMonotonicNanos();
            long delayMillis = Math.ceilDiv(Math.max(turnNanos, nowNanos) - nowNanos, TimeUnit.MILLISECONDS.toNanos(1));
            scheduleTurn(delayMillis, () -> turnTimerNanos = RoundSchedule.NEVER);
        }
    }

    private void endTurn() {
        isFlushScheduled = false;
        scheduler.runTasks();
        while (getRounds().isRoundDue() && !roundActions.isEmpty()) {
            roundActions.remove().run();
        }
        raft.flush();
        scheduler.recordTurn(TimeUnit.MILLISECONDS.toNanos(turnMillis));
        turnMillis = minTurnMillis;
        if (scheduler.hasPendingWork()) {
            scheduleTurn(1, () -> {});
        }
        startTurnTimer();
        if (!isSyncing && disk.logStore().needsSync()) {
            isSyncing = true;
            syncCount++;
            long batchNumber = disk.logStore().getSubmittedBatch();
            scheduleTurn(cluster.random.nextInt(minSyncMillis, maxSyncMillis + 1), () -> {
                isSyncing = false;
                disk.logStore().markDurable(batchNumber);
                raft.onBatchDurable(batchNumber);
            });
        }
    }
}
