package io.twinsite.shard;

import io.twinsite.model.Key;
import io.twinsite.model.LatencyHistogram;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.NodeClock;
import io.twinsite.model.ShardId;
import io.twinsite.model.Site;
import io.twinsite.partition.Partition;
import io.twinsite.partition.api.RecoveryState;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.compression.DocumentSizes;
import io.twinsite.partition.shard.ShardContext;
import io.twinsite.partition.shard.StoreCounter;
import io.twinsite.raft.GroupStatus;
import io.twinsite.raft.LossAcceptance;
import io.twinsite.raft.Membership;
import io.twinsite.raft.MultiRaft;
import io.twinsite.raft.RaftHost;
import io.twinsite.raft.ReplicatedLog;
import io.twinsite.raft.Salvage;
import io.twinsite.raft.StateMachine;
import io.twinsite.recovery.ReplicaRecovery;
import io.twinsite.recovery.salvage.SalvageStore;
import io.twinsite.replicator.Replicator;
import io.twinsite.replicator.api.LinkAddress;
import io.twinsite.scheduler.PressureSource;
import io.twinsite.scheduler.RoundSchedule;
import io.twinsite.scheduler.ShardScheduler;
import io.twinsite.scheduler.WorkClass;
import io.twinsite.shard.admission.AdmissionController;
import io.twinsite.shard.admission.RequestBatch;
import io.twinsite.shard.clock.ClockExchange;
import io.twinsite.shard.clock.RemoteClockProber;
import io.twinsite.shard.clock.SiteClock;
import io.twinsite.shard.handover.HandoverLeases;
import io.twinsite.shard.handover.ReplyForwarder;
import io.twinsite.shard.handover.ShardActivity;
import io.twinsite.shard.health.NodeHealth;
import io.twinsite.shard.peer.FrameKind;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.peer.PeerShards;
import io.twinsite.shard.peer.ShardTransport;
import io.twinsite.shard.repair.RangeRepairer;
import io.twinsite.shard.repair.RecordRepairer;
import io.twinsite.shard.replication.PartitionChangeSource;
import io.twinsite.shard.replication.PartitionTargetStore;
import io.twinsite.shard.replication.ProgressExchange;
import io.twinsite.shard.routing.Announcement;
import io.twinsite.shard.routing.LeaderAnnouncer;
import io.twinsite.shard.routing.LeaderDirectory;
import io.twinsite.shard.space.CatchUpRate;
import io.twinsite.shard.space.InboundRate;
import io.twinsite.shard.space.SiteSpace;
import io.twinsite.shard.space.SpaceAdmission;
import io.twinsite.shard.space.SpaceLevel;
import io.twinsite.shard.space.SpaceReport;
import io.twinsite.storage.CorruptionException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A node's replicas of the partitions {@code p} with {@code p % shardCount == shardIndex}, and their replicator.
 *
 * <p>One thread owns a shard and runs it in turns: it delivers requests, frames, sync completions and ticks, then calls
 * {@link #flush}, which batches everything that they caused.
 */
public final class Shard implements AutoCloseable {
    public static final int TICK_INTERVAL_MILLIS = 10;

    private final ShardId id;
    private final ShardSettings settings;
    private final NodeClock clock;
    private final @Nullable Partition[] partitions;
    private final PeerShards peerShards;
    private final Replicator replicator;
    private final ShardContext storeContext;
    private final ShardScheduler scheduler;
    private final MultiRaft raft;
    private final ShardPersistence persistence;
    private final LeaderAnnouncer announcer;
    private final SiteClock siteClock;
    private final ClockExchange clockExchange;
    private final ProgressExchange progressExchange;
    private final RemoteClockProber clockProber;
    private final NodeHealth health;
    private final SiteSpace siteSpace;
    private final SpaceAdmission spaceAdmission;
    private final CatchUpRate catchUpRate;
    private final InboundRate inboundRate;
    private final RecordRepairer recordRepairer;
    private final RangeRepairer rangeRepairer;
    private final DamageBarrier damageBarrier;
    private final RequestExecutor requestExecutor;
    private final AdmissionController admission;
    private final ReplyForwarder replyForwarder;
    private final HandoverLeases handoverLeases;
    private final SalvageStore salvageStore;
    private IntFunction<List<Integer>> replicaNodeFinder = _ -> List.of();
    private BooleanSupplier hasUnsentResponses = () -> false;
    private boolean isDrained;

    public Shard(int shardIndex, ShardSettings settings, ShardEnvironment environment) {
        this.id = new ShardId(shardIndex, settings.shardCount());
        this.settings = settings;
        this.clock = environment.clock();
        this.health = environment.health();
        this.salvageStore = environment.salvage();
        Site site = settings.self().site();
        ShardTransport transport = environment.transport();
        partitions = new Partition[settings.partitionCount()];
        peerShards = new PeerShards(id, transport);
        announcer = new LeaderAnnouncer(settings.self(), clock, peerShards, environment.leaders());
        siteClock = new SiteClock(settings.self(), clock, settings.store().clockSkewBound());
        clockExchange = new ClockExchange(settings.self(), siteClock, announcer, peerShards, environment.clock());
        storeContext = new ShardContext(
                site,
                clock,
                environment.random(),
                settings.store(),
                environment.engine().getShard(shardIndex),
                environment.dictionaries(),
                this::onMutationsCommitted);
        storeContext.setSiteTime(siteClock);
        storeContext.setClusterVersion(environment.clusterVersion());
        clockProber = new RemoteClockProber(settings.self(), clock, peerShards, storeContext.getRemoteClocks());
        storeContext.getBacklogBudget().setNodeUsedBytes(environment.backlogBytes());
        scheduler = storeContext.getScheduler();
        replicator = new Replicator(
                site,
                settings.partitionCount(),
                settings.replicator(),
                clock,
                scheduler,
                storeContext.getResourceLimits().getMemory().createChild("stream", 4),
                environment.random(),
                (address, buffer, length) -> transport.sendFrame(
                        new NodeId(site.getPeer(), LinkAddress.getNodeNumber(address)),
                        LinkAddress.getShardIndex(address),
                        FrameKind.STREAM,
                        buffer,
                        length),
                partition -> findRemoteLeader(environment.leaders(), partition));
        progressExchange = new ProgressExchange(site, partitions, clock, peerShards);
        replyForwarder = new ReplyForwarder(settings.self(), storeContext, peerShards);
        handoverLeases = new HandoverLeases(
                settings.self(),
                TICK_INTERVAL_MILLIS,
                peerShards,
                environment.leaders().getRetainedNodes(),
                () -> hasUnansweredRequests() || hasUnsentResponses.getAsBoolean());
        raft = new MultiRaft(
                settings.self().number(),
                id,
                settings.raft(),
                clock,
                scheduler,
                environment.random(),
                new WalLogStore(environment.wal().getShard(shardIndex)),
                (node, index, buffer, length) ->
                        transport.sendFrame(new NodeId(site, node), index, FrameKind.RAFT, buffer, length),
                new PartitionHost());
        persistence = new ShardPersistence(shardIndex, environment, raft, settings.retention(), storeContext);
        damageBarrier = new DamageBarrier(storeContext.getStorage(), raft);
        siteSpace = new SiteSpace(settings.self(), clock, peerShards);
        catchUpRate = new CatchUpRate(storeContext.getStorage(), id.count());
        spaceAdmission = new SpaceAdmission(siteSpace, raft, storeContext.getBacklogBudget(), catchUpRate, clock);
        inboundRate = new InboundRate(siteSpace, raft, clock, settings.self().number(), id);
        storeContext.setMergeSpaceFinder(spaceAdmission::getMergeSpace);
        storeContext.setHeadroomTest(inboundRate::hasHeadroom);
        rangeRepairer = new RangeRepairer(settings.self(), clock, storeContext.getStorage(), peerShards, raft);
        requestExecutor = new RequestExecutor(partitions, storeContext, spaceAdmission, environment.executor());
        admission = new AdmissionController(
                requestExecutor,
                scheduler.getQueue(WorkClass.CLIENT),
                storeContext.getResourceLimits().getMemory(),
                id.count());
        scheduler.getPressure().setSource(PressureSource.THREAD, admission::getThreadPressure);
        scheduler.getPressure().setSource(PressureSource.UNSYNCED, persistence::getUnsyncedPressure);
        scheduler.getPressure().setSource(PressureSource.CLEANER, persistence::getCleanerPressure);
        recordRepairer = new RecordRepairer(
                settings.self(),
                environment.clock(),
                environment.leaders(),
                peerShards,
                raft,
                storeContext.getStorage());
    }

    /** Opens the stored replicas and those that the site's first placement assigns to this node. Call once, first. */
    public void openReplicas(List<Membership> initialMemberships) {
        raft.openStoredGroups();
        for (int partition = id.index(); partition < partitions.length; partition += id.count()) {
            Membership membership = initialMemberships.get(partition);
            if (membership.isMember(settings.self().number())) {
                raft.bootstrapGroup(partition, membership);
            }
        }
        damageBarrier.reportStoredDamage();
    }

    /** Sets the implementation of {@link RaftHost#findPossibleReplicaNodes}. Call it before the first frame arrives. */
    public void setReplicaNodeFinder(IntFunction<List<Integer>> replicaNodeFinder) {
        this.replicaNodeFinder = replicaNodeFinder;
    }

    /** While {@code hasUnsentResponses} is true, this node stays in the clients' cluster map. */
    public void setUnsentResponseCheck(BooleanSupplier hasUnsentResponses) {
        this.hasUnsentResponses = hasUnsentResponses;
    }

    /** Sets the nodes of both sites. */
    public void setMembers(List<NodeId> members) {
        announcer.setMembers(members);
        clockExchange.setMembers(members);
        clockProber.setMembers(members);
        siteSpace.setMembers(members);
        handoverLeases.setMembers(members);
        progressExchange.setMembers(members);
    }

    /** See {@link DocumentSizes#estimateRawBytes}. */
    public int estimateDocumentBytes(Key key) {
        return DocumentSizes.estimateRawBytes(
                storeContext.getStorage(), key.getPartition(settings.partitionCount()), key);
    }

    /** Executes a request for a key of this shard. {@code callback} runs once, possibly during this call. */
    public void submitRequest(Request request, Consumer<Response> callback) {
        admission.submitRequest(request, callback);
    }

    /** Like {@link #submitRequest} for each request. Keeps no reference to {@code batch}. */
    public void submitBatch(RequestBatch batch) {
        admission.submitBatch(batch);
    }

    /**
     * Handles a peer's frame, which is the first {@code length} bytes. Keeps no reference to {@code buffer}.
     *
     * @throws MalformedDataException if the frame is malformed, which then counts as lost
     */
    public void receiveFrame(NodeId sender, ShardId senderShard, FrameKind kind, byte[] buffer, int length) {
        peerShards.recordShardCount(sender, senderShard.count());
        boolean isSameSite = sender.site() == settings.self().site();
        if (!isSameSite) {
            replicator.recordPeerSiteFrame();
        }
        if (kind == FrameKind.RAFT && isSameSite) {
            raft.receive(sender.number(), senderShard, buffer, 0, length);
        } else if (kind == FrameKind.STREAM && !isSameSite) {
            raft.sendHeartbeatsIfLate();
            int address = LinkAddress.packAddress(sender.number(), senderShard.index());
            damageBarrier.runStep(() -> replicator.receive(address, buffer, 0, length));
        } else if (kind == FrameKind.SPACE_REPORT && isSameSite) {
            siteSpace.receiveReport(sender.number(), senderShard, SpaceReport.decode(buffer, length));
        } else if (kind == FrameKind.RANGE_REPAIR && isSameSite) {
            damageBarrier.runStep(() -> rangeRepairer.receiveFrame(sender, buffer, length));
        } else if (kind == FrameKind.REPLY_BATCH && isSameSite) {
            replyForwarder.receiveFrame(sender, buffer, length);
        } else if (kind == FrameKind.HANDOVER_LEASE && isSameSite) {
            handoverLeases.receiveRequest(sender, buffer, length);
        } else if (kind == FrameKind.PROGRESS_REQUEST && !isSameSite) {
            progressExchange.receiveRequest(sender, buffer, length);
        } else if (kind == FrameKind.PROGRESS_REPORT && !isSameSite) {
            damageBarrier.runStep(() -> progressExchange.receiveReport(buffer, length));
        } else if (kind == FrameKind.RECORD_REPAIR) {
            damageBarrier.runStep(() -> recordRepairer.receiveFrame(sender, buffer, length));
        } else if (kind == FrameKind.ANNOUNCEMENT) {
            var announcement = Announcement.decode(Arrays.copyOf(buffer, length), partitions.length);
            announcer.receiveAnnouncement(sender, announcement.retainPartitions(id));
            siteClock.recordWallClock(sender, announcement.wallMillis());
        } else if (kind == FrameKind.MONOTONIC_TIME && !isSameSite) {
            clockProber.receiveFrame(sender, Arrays.copyOf(buffer, length));
        } else if (kind == FrameKind.RUNNING_TIME && isSameSite) {
            clockExchange.receiveRunningTime(sender, Arrays.copyOf(buffer, length));
        } else {
            throw new MalformedDataException("unexpected frame: kind=%s, sender=%s".formatted(kind, sender));
        }
    }

    /** While drained, the shard hands its leaderships to other nodes. */
    public void setDrained(boolean isDrained) {
        this.isDrained = isDrained;
    }

    /** Sets the state of the node's disk. While that is full, the shard hands its leaderships to nodes that have room. */
    public void setDiskState(SpaceLevel level, long engineBytes, long headroomBytes) {
        long replicaCount = getPartitions().stream()
                .filter(partition -> partition.getAppliedIndex() > 0)
                .count();
        catchUpRate.recordHeadroom(headroomBytes);
        siteSpace.setLocalState(level, engineBytes / id.count() / Math.max(1, replicaCount), headroomBytes);
    }

    public void onPeerConnected(NodeId peer, int peerShardCount) {
        peerShards.recordShardCount(peer, peerShardCount);
        if (peer.site() != settings.self().site()) {
            replicator.onPeerConnected(peer.number());
        }
        clockExchange.sendRunningTime(peer);
        clockProber.sendRequest(peer);
        handoverLeases.onPeerConnected(peer);
        announcer.sendAnnouncement(peer);
    }

    public void onPeerDisconnected(NodeId peer) {
        if (peer.site() == settings.self().site()) {
            raft.onPeerDisconnected(peer.number());
            handoverLeases.endLease(peer.number());
        }
        recordRepairer.onPeerDisconnected(peer);
    }

    /** Signals that the write-ahead log has synced a batch of this shard. */
    public void onWalSynced() {
        persistence.reportDurableBatches();
    }

    /** Advances timers. Call it every {@link #TICK_INTERVAL_MILLIS}. */
    public void tick() {
        scheduler.tick();
        clockExchange.tick();
        scheduler.getRounds().recordWallClock(siteClock.getAlignedWallNanos());
        clockProber.tick();
        if (getIndex() == 0) {
            boolean isClockSkewed = Math.abs(getClockSkewMillis())
                    > settings.store().clockSkewBound().toMillis();
            health.recordLocalState(siteSpace.getLocalLevel() != SpaceLevel.AVAILABLE, isClockSkewed);
        }
        raft.setLeadershipEligible(!isDrained && health.isHealthy());
        persistence.tick(clock.getMonotonicNanos());
        damageBarrier.reportStoredDamage();
        raft.tick();
        admission.tick();
        storeContext
                .getCounters()
                .addCount(
                        StoreCounter.OVERLOAD_REFUSALS, admission.getFairShare().takeRefusalCount());
        inboundRate.tick();
        damageBarrier.runStep(storeContext::tick);
        damageBarrier.runStep(replicator::tick);
        progressExchange.tick();
        announcer.tick();
        handoverLeases.tick();
        damageBarrier.runStep(recordRepairer::tick);
        damageBarrier.runStep(rangeRepairer::tick);
        siteSpace.sendReportIfDue(spaceAdmission::findRecoveringPartitions);
    }

    /** Ends a turn. Each step feeds the next: received mutations, then log entries, then frames and a WAL batch. */
    public void flush() {
        raft.sendHeartbeatsIfLate();
        damageBarrier.runStep(recordRepairer::flush);
        damageBarrier.runStep(replicator::flush);
        damageBarrier.runStep(storeContext::flush);
        raft.flush();
        storeContext.requestRoundForLateEntries();
    }

    /** Returns whether another turn should follow without waiting for input. */
    public boolean hasPendingWork() {
        return scheduler.hasPendingWork() || replicator.hasPendingWork();
    }

    /** Returns the monotonic time at which a turn must run even without input, or {@link RoundSchedule#NEVER}. */
    public long getNextTurnNanos() {
        return raft.getNextTurnNanos();
    }

    public int getIndex() {
        return id.index();
    }

    public ShardId getId() {
        return id;
    }

    public @Nullable Partition findPartition(int partition) {
        return partitions[partition];
    }

    /** Returns the open replicas in partition order, including the empty ones that were removed from their group. */
    public List<Partition> getPartitions() {
        return Arrays.stream(partitions).filter(Objects::nonNull).toList();
    }

    /** Returns a counter that rises with every request and every mutation from the other site, while this shard leads. */
    public long getOperationCount(int partitionIndex) {
        Partition partition = partitions[partitionIndex];
        return partition != null && partition.isLeader()
                ? partition.getRequestCount() + partition.getInboundStream().getCommittedCheckpoint()
                : 0;
    }

    /** The host reports each turn to {@link ShardScheduler#recordTurn}. */
    public ShardScheduler getScheduler() {
        return scheduler;
    }

    public AdmissionController getAdmission() {
        return admission;
    }

    public ShardActivity getActivity() {
        return new ShardActivity(
                getPartitions().stream().filter(Partition::isLeader).count(),
                admission.getRequestCount(),
                hasUnansweredRequests() || replyForwarder.hasUndeliveredReplies());
    }

    public MultiRaft getRaft() {
        return raft;
    }

    public Replicator getReplicator() {
        return replicator;
    }

    public ShardContext getStoreContext() {
        return storeContext;
    }

    public RecordRepairer getRecordRepairer() {
        return recordRepairer;
    }

    public DamageBarrier getDamageBarrier() {
        return damageBarrier;
    }

    public SiteClock getSiteClock() {
        return siteClock;
    }

    /** See {@link SiteClock#getSkewMillis}. */
    public long getClockSkewMillis() {
        return siteClock.getSkewMillis();
    }

    @Override
    public void close() {
        replicator.close();
    }

    /** Gives each Raft group a partition, and runs the partition's streams while this node leads it. */
    private final class PartitionHost implements RaftHost {
        @Override
        public StateMachine openStateMachine(int groupId, ReplicatedLog log) {
            var partition = new Partition(groupId, storeContext, log, ReplicaRecovery::new);
            partitions[groupId] = partition;
            recordRepairer.addReplica(groupId, ReplicaRecovery.of(partition).getRecords());
            rangeRepairer.addReplica(
                    groupId, ReplicaRecovery.of(partition).getRecords().getDamagedState(), log);
            return partition;
        }

        @Override
        public List<Integer> findPossibleReplicaNodes(int groupId) {
            return replicaNodeFinder.apply(groupId);
        }

        @Override
        public int getShardCount(int nodeId) {
            return peerShards.getShardCount(new NodeId(settings.self().site(), nodeId));
        }

        @Override
        public long getOperationCount(int groupId) {
            return Shard.this.getOperationCount(groupId);
        }

        @Override
        public LatencyHistogram getAdmissionDelays() {
            return admission.getDelays();
        }

        @Override
        public boolean isDamage(RuntimeException failure) {
            return failure instanceof CorruptionException;
        }

        @Override
        public GroupStatus.@Nullable RetainedState describeRetainedState(int groupId) {
            return rangeRepairer.describeState(groupId);
        }

        @Override
        public void onStateDamaged(int groupId, String cause) {
            storeContext.getStorage().getPartition(groupId).markDamaged(cause);
            replicator.stopPartition(groupId);
        }

        @Override
        public @Nullable LossAcceptance startLossAcceptance(int groupId) {
            return ReplicaRecovery.of(Objects.requireNonNull(partitions[groupId]))
                    .getRecords()
                    .getDamagedState()
                    .startLossAcceptance();
        }

        @Override
        public Salvage startSalvage(int groupId) {
            return ReplicaRecovery.of(Objects.requireNonNull(partitions[groupId]))
                    .startSalvage(salvageStore);
        }

        @Override
        public boolean canStoreEntries(int groupId, boolean isCatchUp) {
            return spaceAdmission.canStoreEntries(groupId, isCatchUp);
        }

        @Override
        public boolean canAcceptSnapshotOffer(int groupId, int runningCount) {
            return storeContext.getStorage().hasSpaceForSnapshot(groupId, runningCount);
        }

        @Override
        public boolean canImportSnapshot(int groupId) {
            return storeContext.getStorage().canAcceptSnapshotChunk() && canStoreEntries(groupId, true);
        }

        @Override
        public void onLeaderChanged(int groupId, int leaderId, long term) {
            announcer.recordLeader(groupId, leaderId, term);
            handoverLeases.recordLeadership(groupId, leaderId == settings.self().number());
            replicator.stopPartition(groupId);
            Partition partition = partitions[groupId];
            if (partition != null && partition.isLeader()) {
                BooleanSupplier isAssisting =
                        () -> partition.getQueries().getStatus().recoveryState() == RecoveryState.ASSISTING;
                replicator.startPartition(
                        groupId,
                        new PartitionChangeSource(partition),
                        new PartitionTargetStore(
                                partition,
                                () -> spaceAdmission.canReceiveStream(groupId, isAssisting),
                                inboundRate.createThrottle(groupId)));
            }
        }
    }

    private boolean hasUnansweredRequests() {
        return admission.hasUnansweredRequests();
    }

    private int findRemoteLeader(LeaderDirectory leaders, int partition) {
        Site remoteSite = settings.self().site().getPeer();
        int number = leaders.getLeader(remoteSite, partition);
        return number == LeaderDirectory.NO_LEADER
                ? LinkAddress.UNKNOWN
                : LinkAddress.packAddress(number, peerShards.getShardIndex(new NodeId(remoteSite, number), partition));
    }

    // The request is not yet validated, so its paths are not parsed.

    private void onMutationsCommitted(int partition) {
        replicator.onMutationsCommitted(partition);
    }
}
