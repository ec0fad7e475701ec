package io.twinsite.raft;

import io.twinsite.model.ByteReader;
import io.twinsite.model.LatencyHistogram;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.NodeClock;
import io.twinsite.model.ShardId;
import io.twinsite.raft.flow.ApplyQueue;
import io.twinsite.raft.flow.GroupQueue;
import io.twinsite.raft.link.FrameHeader;
import io.twinsite.raft.link.ShardLoad;
import io.twinsite.scheduler.RoundSchedule;
import io.twinsite.scheduler.ShardScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * All Raft groups of one shard. Not thread-safe.
 *
 * <p>The owner delivers inputs ({@link #receive}, {@link #onBatchDurable}, {@link #tick}), lets its state machines
 * propose, and ends each turn with the scheduler's tasks and {@link #flush}. It runs a turn at {@link
 * #getNextTurnNanos} even without input. A leader applies entries as soon as an input commits them, and a follower in
 * batches ({@link ApplyQueue}). A turn costs time only for the peers and for the groups that have work.
 */
public final class MultiRaft {
    private final RaftContext shard;
    private final LoadShedder shedder;
    private final @Nullable RaftGroup[] groupsById;
    private final List<RaftGroup> groups = new ArrayList<>();

    /** The groups that the next tick visits. */
    private final GroupQueue activeGroups;

    /** Empty outside {@link #receive}. */
    private final List<Envelope> receivedEnvelopes = new ArrayList<>();

    private final IntConsumer delayedEntryApplier = this::applyDelayedEntries;
    private final IntConsumer lateRoundHandler = this::onRoundLate;

    private boolean wasLeadershipEligible = true;
    private long nextCommitSaveMillis;

    /** {@code random} supplies the boot nonce, so it must yield different values on each boot. */
    public MultiRaft(
            int nodeId,
            ShardId shardId,
            RaftSettings settings,
            NodeClock clock,
            ShardScheduler scheduler,
            RandomGenerator random,
            RaftLogStore logStore,
            RaftTransport transport,
            RaftHost host) {
        validateNodeId(nodeId);
        groupsById = new RaftGroup[settings.groupIdLimit()];
        activeGroups = new GroupQueue(settings.groupIdLimit());
        shard = new RaftContext(
                nodeId,
                shardId,
                settings,
                clock,
                scheduler,
                random,
                logStore,
                transport,
                host,
                this::onPeerEvent,
                groupId -> openGroup(groupId).resumeReading());
        shedder = new LoadShedder(shard);
    }

    /** Opens every group in the log store, whose contents must be durable. Call once, before any other method. */
    public void openStoredGroups() {
        for (int groupId : shard.logStore.getGroupIds()) {
            openGroup(groupId);
        }
    }

    /**
     * Gives a group its first-ever membership unless it knows one. Call on every boot of an initial member, with the same
     * value on all of them. The group starts once every initial member is up.
     */
    public void bootstrapGroup(int groupId, Membership initialMembership) {
        validateVoters(initialMembership);
        RaftGroup group = openGroup(groupId);
        group.replica.adoptCommitted(new MembershipRecord(LogPosition.ZERO, initialMembership));
        group.markDirty();
    }

    /**
     * Handles a frame from another node. Keeps no reference to {@code frame}.
     *
     * @throws MalformedDataException if the frame is malformed, in which case it affects no group
     */
    public void receive(int senderId, ShardId senderShard, byte[] frame, int offset, int length) {
        validatePeerId(senderId);
        if (!senderShard.overlapsShard(shard.shardId)) {
            // The sender has yet to learn this node's shard count.
            return;
        }
        var reader = new ByteReader(frame, offset, length);
        FrameHeader header = FrameHeader.readFrom(reader);
        Peer sender = shard.peers.openPeer(senderId);
        try {
            ByteReader body = sender.openLink(senderShard.index()).fragments.assembleBody(header, reader);
            Envelope.readAll(body, shard.settings, shard.payloads, receivedEnvelopes);
            if (sender.receiveHeader(senderShard, header)) {
                deliverEnvelopes(sender);
            }
        } finally {
            receivedEnvelopes.clear();
        }
    }

    private void deliverEnvelopes(Peer sender) {
        try {
            for (int index = 0; index < receivedEnvelopes.size(); index++) {
                deliverEnvelope(sender, receivedEnvelopes.get(index));
            }
        } catch (MalformedDataException exception) {
            // The frame is valid and a group may be half updated, so the host must not treat this as a lost frame.
            throw new IllegalStateException(
                    "a state machine cannot decode its data: senderId=" + sender.nodeId, exception);
        }
    }

    private void deliverEnvelope(Peer sender, Envelope envelope) {
        if (groupsById[envelope.groupId()] != null || envelope.message() instanceof Message.Request) {
            RaftGroup group = openGroup(envelope.groupId());
            if (!StorageBackpressure.mustIgnoreMessage(group, sender, envelope)) {
                group.receive(sender, envelope);
            }
        }
    }

    /** Reports that every batch up to {@code batchNumber} is durable. Not to be called from within a log store method. */
    public void onBatchDurable(long batchNumber) {
        shard.durability.onBatchDurable(batchNumber);
    }

    /** Hints that the connection to a peer closed, which starts elections without waiting for the timeout. */
    public void onPeerDisconnected(int peerId) {
        Peer peer = shard.peers.findPeer(peerId);
        if (peer != null) {
            peer.onDisconnected();
        }
    }

    /** Advances timers. Call every 10 to 20 ms. */
    public void tick() {
        shard.advanceTime();
        shard.peers.tick(this::sharesGroupWith);
        updateLoad();
        if (wasLeadershipEligible != shard.isLeadershipEligible()) {
            wasLeadershipEligible = !wasLeadershipEligible;
            groups.forEach(RaftGroup::markDirty);
        }
        if (shard.getNowMillis() >= nextCommitSaveMillis) {
            // All groups share one log batch.
            nextCommitSaveMillis = shard.getNowMillis() + shard.settings.electionTimeoutMillis();
            groups.forEach(group -> group.replica.saveCommitPosition());
        }
        for (int remaining = activeGroups.getSize(); remaining > 0; remaining--) {
            int groupId = activeGroups.removeFirst();
            if (openGroup(groupId).tick()) {
                activeGroups.add(groupId);
            }
        }
        if (activeGroups.getSize() > 1) {
            // Rotation gives each group its turn at the budgets that a tick refills.
            activeGroups.add(activeGroups.removeFirst());
        }
    }

    /** Call it before work that may be long. If the ticks are late, the peers hear from this shard first. */
    public void sendHeartbeatsIfLate() {
        shard.sendHeartbeatsIfLate();
    }

    /** Ends a turn: sends each peer its messages, normally in one frame, and submits at most one log batch. */
    public void flush() {
        shard.startFlush();
        shard.roundDeadlines.expireDeadlines(shard.getFlushNanos(), lateRoundHandler);
        for (int remaining = shard.dirtyGroups.getSize(); remaining > 0; remaining--) {
            int groupId = shard.dirtyGroups.removeFirst();
            openGroup(groupId).flush();
            activeGroups.add(groupId);
        }
        if (shard.rounds.isSpareWorkDue()) {
            sendSpareEntries();
        }
        if (shard.rounds.isDeferredWorkDue()) {
            shard.durability.expediteWrites();
        }
        shard.peers.answerUrgentFrames();
        shard.durability.submitWrites(shard.getNowMillis());
        shard.peers.flush();
        shard.rounds.endTurn(shard.roundDeadlines.getSize());
        shard.applyQueue.drainDueGroups(shard.getNowMillis(), shard.rounds.isNearRound(), delayedEntryApplier);
    }

    /** Returns the monotonic time at which a round is due or late, or {@link RoundSchedule#NEVER}. Call it after a flush. */
    public long getNextTurnNanos() {
        return Math.min(shard.rounds.getNextRoundNanos(), shard.roundDeadlines.getEarliestNanos());
    }

    /** Returns the times after which a group's round was late, and went to its spare follower. Thread-safe. */
    public LatencyHistogram getLateRoundTimes() {
        return shard.lateRoundTimes;
    }

    /**
     * Compacts up to {@code durableIndex}, at which the state machine would reopen after a crash, but keeps what the
     * members that {@code retention} selects still need. A follower may have to ask its leader first, so repeat the call.
     */
    public void compactLog(int groupId, long durableIndex, LogRetention retention) {
        RaftGroup group = findGroup(groupId);
        if (group != null) {
            group.compactLog(durableIndex, retention);
        }
    }

    /**
     * Starts a transfer, and returns false unless this replica leads and the target is another voter that has caught up.
     * Leadership later returns to the membership's preferred leader, if it has one.
     */
    public boolean transferLeadership(int groupId, int targetId) {
        Leader leader = findLeader(groupId);
        return leader != null && leader.isAcquired() && leader.transfer.startTransfer(targetId);
    }

    /** See {@link ReplicatedLog#reportDamage}. Does nothing if the group is not open. */
    public void reportDamage(int groupId, String cause) {
        RaftGroup group = findGroup(groupId);
        if (group != null) {
            group.reportDamage(cause);
        }
    }

    /** Returns whether the group's state machine follows from its present history, and is not being replaced. */
    public boolean hasStableState(int groupId) {
        RaftGroup group = findGroup(groupId);
        return group != null && group.hasStableState();
    }

    /** Ends the damage of a state machine that has repaired itself. Requires {@link #hasStableState}, and no leader. */
    public void resumeState(int groupId) {
        RaftGroup group = openGroup(groupId);
        group.replica.resumeState();
        group.markDirty();
    }

    /** Returns how often a replica has lost its leader without a handover. */
    public long getLostLeaderCount() {
        return shard.lostLeaderCount;
    }

    /** Returns the number of damaged replicas that were rebuilt since the start. */
    public long getRepairCount() {
        return shard.repairCount;
    }

    /** Returns the number of transfers that overload has started. */
    public long getSheddingCount() {
        return shedder.getTransferCount();
    }

    public ShardLoad getLoad() {
        return shard.getLoad();
    }

    /** While false, this shard hands over its leaderships and leads only groups that no other replica can lead. */
    public void setLeadershipEligible(boolean isEligible) {
        shard.setEligibleByHost(isEligible);
    }

    /** Returns whether the local replica is a member that counts toward no quorum, by the restarted-replica rule. */
    public boolean isAwaitingAdmission(int groupId) {
        RaftGroup group = findGroup(groupId);
        return group != null && group.readmission.isRecovering() && !group.isRemoved();
    }

    /** Returns whether the voters that are reachable, or local, and pass {@code isCounted} form a quorum. */
    public boolean hasReachableQuorum(int groupId, IntPredicate isCounted) {
        return shard.peers.hasReachableQuorum(
                openGroup(groupId).replica.getMemberships().getLatest(), isCounted);
    }

    /** Takes the next single step toward {@code target}. Idempotent; repeat on the leader until it is complete. */
    public MembershipProgress advanceMembership(int groupId, Membership target) {
        validateVoters(target);
        Leader leader = findLeader(groupId);
        return leader == null
                ? MembershipProgress.NOT_LEADER
                : new MembershipChange(openGroup(groupId).replica, leader, target).takeNextStep();
    }

    /**
     * Makes this replica's log authoritative and {@code survivors} the voters. Committed entries that it lacks are lost.
     * Every other replica, including one that returns later, discards its data after a {@link Salvage}, and the
     * group serves once a quorum of the survivors is rebuilt.
     *
     * <p>Call on one survivor only: the one whose status has the highest {@code (historyId, lastTerm, lastIndex)}.
     * The recovery waits while that replica installs a snapshot or saves its own writes.
     */
    public void forceRecovery(int groupId, List<Integer> survivors) {
        openGroup(groupId).forceRecovery(survivors);
    }

    /**
     * Sends the group's term and membership to a node, which removes its replica if that is obsolete. This reaches an
     * orphan, which knows no live node that could tell it, such as one that a forced recovery abandoned. The message may
     * be lost, so repeat the call while the orphan exists.
     */
    public void announceMembership(int groupId, int peerId) {
        validatePeerId(peerId);
        RaftGroup group = findGroup(groupId);
        if (group != null) {
            group.readmission.sendReport(shard.peers.openPeer(peerId));
        }
    }

    /** Returns the IDs of the open groups in ascending order, removed replicas included. */
    public int[] getGroupIds() {
        return groups.stream().mapToInt(group -> group.replica.groupId).sorted().toArray();
    }

    /** Returns the number of groups that are not quiescent. */
    public int getActiveGroupCount() {
        return activeGroups.getSize();
    }

    /** Returns null if the group is not open. */
    public @Nullable GroupStatus getStatus(int groupId) {
        RaftGroup group = findGroup(groupId);
        return group == null ? null : StatusReporter.createStatus(group);
    }

    /** Returns the last index that the local log of an open group has synced. */
    public long getDurableIndex(int groupId) {
        return Objects.requireNonNull(findGroup(groupId)).replica.log.getDurableIndex();
    }

    private void updateLoad() {
        shard.loadPolicy.updateAcceptance(shard.getNowMillis());
        if (shard.loadMeter.recordTick(shard.getMonotonicNanos())) {
            int preferredCount = 0;
            for (RaftGroup group : groups) {
                preferredCount += group.replica.getMemberships().getLatest().preferredLeader() == shard.nodeId ? 1 : 0;
            }
            shard.loadPolicy.recordSample(shard.getNowMillis(), preferredCount, shard.peers.hasLoadedPeer());
            shedder.shedLoad(groups);
        }
    }

    private void sendSpareEntries() {
        while (shard.deferringGroups.getSize() > 0) {
            Leader leader = findLeader(shard.deferringGroups.removeFirst());
            if (leader != null) {
                leader.sendDeferredEntries();
            }
        }
    }

    private void onRoundLate(int groupId) {
        Objects.requireNonNull(findLeader(groupId)).onRoundLate();
    }

    private void applyDelayedEntries(int groupId) {
        RaftGroup group = openGroup(groupId);
        group.applyDelayedEntries();
        if (group.replica.hasApplicableEntries()) {
            // Only a tick retries an entry that waits for memory or a load.
            activeGroups.add(groupId);
        }
    }

    private void onPeerEvent(Peer peer, Peer.Event event) {
        for (RaftGroup group : groups) {
            group.onPeerEvent(peer, event);
        }
    }

    private boolean sharesGroupWith(int peerId) {
        return groups.stream()
                .anyMatch(group ->
                        !group.isRemoved() && group.replica.getMemberships().hasMember(peerId));
    }

    private @Nullable RaftGroup findGroup(int groupId) {
        shard.settings.validateGroupId(groupId);
        return groupsById[groupId];
    }

    private @Nullable Leader findLeader(int groupId) {
        RaftGroup group = findGroup(groupId);
        return group == null ? null : group.getLeader();
    }

    private RaftGroup openGroup(int groupId) {
        RaftGroup group = findGroup(groupId);
        if (group == null) {
            group = new RaftGroup(groupId, shard);
            groupsById[groupId] = group;
            groups.add(group);
        }
        return group;
    }

    private void validatePeerId(int peerId) {
        validateNodeId(peerId);
        if (peerId == shard.nodeId) {
            throw new IllegalArgumentException("peerId must differ from the local node: peerId=" + peerId);
        }
    }

    private static void validateNodeId(int nodeId) {
        if (nodeId < 1 || nodeId > Membership.MAX_NODE_ID) {
            throw new IllegalArgumentException(
                    "nodeId must be in [1, %d]: nodeId=%d".formatted(Membership.MAX_NODE_ID, nodeId));
        }
    }

    private static void validateVoters(Membership membership) {
        if (membership.voters().isEmpty()) {
            throw new IllegalArgumentException("membership must have a voter: membership=" + membership);
        }
    }
}
