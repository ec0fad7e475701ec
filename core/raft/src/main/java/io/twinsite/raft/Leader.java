package io.twinsite.raft;

import io.twinsite.raft.Message.NotLeader;
import io.twinsite.scheduler.WorkClass;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** One term of leadership: appends entries, commits them by quorum, confirms reads and checks that a quorum remains. */
final class Leader {
    private static final long NEVER = Long.MAX_VALUE;

    final ReadIndexQueue reads = new ReadIndexQueue();
    final LeadershipTransfer transfer;
    private final Replica replica;
    private final RaftContext shard;
    private final GroupLog log;
    private final Recovery readmission;
    private final FollowerSet followers;
    private final RoundSender rounds;
    private final long termStartIndex;
    private final long termStartMillis;

    /** The replicas to notify once their removal is committed. */
    private final List<Peer> removedPeers = new ArrayList<>();

    /** The replicas that requested a report or needed a barrier, and have not acknowledged an append as recovered since. */
    private final Set<Peer> reportRecipients = new HashSet<>();

    /** The replicas whose present process {@link #nameRecoveredProcess} has checked. */
    private final Set<Peer> namedPeers = new HashSet<>();

    private boolean isAcquired;
    private long readRetryMillis;
    private long stepDownMillis = NEVER;

    Leader(Replica replica, Recovery readmission) {
        this.replica = replica;
        this.shard = replica.shard;
        this.log = replica.log;
        this.readmission = readmission;
        this.termStartMillis = shard.getNowMillis();
        this.followers = new FollowerSet(replica);
        this.rounds = new RoundSender(replica, followers, reads);
        this.transfer = new LeadershipTransfer(replica, followers);
        // An elected log holds every committed entry, and the engine holds no others.
        replica.advanceCommitIndex(Math.max(
                replica.getAppliedIndex(),
                replica.getCommittedRecord().position().index()));
        this.termStartIndex = appendBarrier(shard.nodeId, shard.bootNonce);
        followers.updateMembers(removedPeers::add);
    }

    /** Returns whether the term's first entry is applied, so that the state machine may serve requests. */
    boolean isAcquired() {
        return isAcquired;
    }

    FollowerSet getFollowers() {
        return followers;
    }

    /** Returns the highest index through which every member that {@code retention} selects, this one too, has the log. */
    long getCompactionLimit(LogRetention retention) {
        return Math.min(
                log.getDurableIndex(), followers.findMinimum(follower -> follower.getCompactionLimit(retention)));
    }

    /** Returns the highest index up to {@code index} that may be compacted now. */
    long limitCompaction(long index, LogRetention retention) {
        long limit = Math.min(index, getCompactionLimit(retention));
        return Math.min(limit, followers.findMinimum(follower -> follower.releaseSnapshotEntries(limit)));
    }

    /** Returns the node to hand over to now, or 0. */
    int getReadySuccessorId() {
        return transfer.getReadySuccessorId(reads.isEmpty());
    }

    long appendEntry(int type, byte[] payload) {
        return appendEntry(type, payload, payload.length);
    }

    long appendEntry(int type, byte[] buffer, int length) {
        long index = log.getLastIndex() + 1;
        replica.appendEntry(index, new LogEntry(replica.getTerm(), type, buffer, length));
        shard.durability.expediteWrites();
        shard.rounds.recordSpareBytes(length);
        return index;
    }

    void appendMembership(Membership membership) {
        appendEntry(LogEntry.MEMBERSHIP, membership.encode());
        followers.updateMembers(removedPeers::add);
    }

    /** Repeats this leader's state to {@code peer}, and returns false if the peer is not a member. */
    boolean requestProbe(Peer peer) {
        FollowerProgress follower = followers.findFollower(peer.nodeId);
        if (follower != null) {
            follower.requestProbe();
        }
        return follower != null;
    }

    /**
     * Sends a report once a quorum has confirmed this acquired leadership. Otherwise voters with old disks could recover
     * by that report, and continue a term that they had already replaced.
     */
    void sendConfirmedReport(Peer peer) {
        reads.addRequest(0, isConfirmed -> {
            if (isConfirmed) {
                readmission.sendReport(peer);
            }
        });
        FollowerProgress follower = followers.findFollower(peer.nodeId);
        if (follower != null) {
            follower.recordReportRequest();
            reportRecipients.add(peer);
        }
    }

    void receive(Peer sender, Message.ToLeader message) {
        FollowerProgress follower = followers.findFollower(sender.nodeId);
        if (follower != null) {
            follower.receive(message);
            if (message instanceof Message.AppendAccepted accepted
                    && !accepted.isRecovering()
                    && reportRecipients.remove(sender)) {
                replica.stateMachine.onFollowerRecovered();
            }
            if (follower.needsBarrier()) {
                reportRecipients.add(sender);
                follower.setBarrierIndex(appendBarrier(sender.nodeId, sender.getBootNonce(replica.groupId)));
            } else if (follower.getQuorumIndex() >= termStartIndex) {
                nameRecoveredProcess(sender);
            }
        }
    }

    void onPeerEvent(Peer peer, Peer.Event event) {
        namedPeers.remove(peer);
        FollowerProgress follower = followers.findFollower(peer.nodeId);
        if (follower != null) {
            follower.onPeerEvent(event);
        }
    }

    void onLogProgress() {
        if (replica.getCommitIndex() < log.getLastIndex()) {
            commitByQuorum();
        }
        replica.applyCommittedEntries(getMaxApplicableIndex(), WorkClass.CLIENT);
        if (!isAcquired && replica.getAppliedIndex() >= termStartIndex && !replica.isDamaged()) {
            acquireLeadership();
        }
        completeReads();
        long evictionLimit = shard.cacheBytes.isAvailable()
                ? followers.findMinimum(FollowerProgress::getEvictionLimit)
                : Long.MAX_VALUE;
        log.evictThrough(Math.min(replica.getAppliedIndex(), evictionLimit));
    }

    /** Returns whether the quorum has been unavailable for too long, or a damaged leader has passed on its log. */
    boolean mustStepDown() {
        if (replica.isDamaged()
                && (Arrays.stream(followers.getVoters()).noneMatch(FollowerProgress::needsEntries)
                        || shard.getNowMillis() - termStartMillis >= shard.settings.getSettleTimeMillis())) {
            return true;
        }
        if (followers.hasAvailableQuorum()) {
            stepDownMillis = NEVER;
        } else if (stepDownMillis == NEVER) {
            // The grace period lets a closed connection be re-established.
            stepDownMillis = shard.getNowMillis() + shard.settings.getRetryIntervalMillis();
        }
        return shard.getNowMillis() >= stepDownMillis;
    }

    /** Runs the timers, and returns whether anything is outstanding. */
    boolean tick() {
        for (FollowerProgress voter : followers.getVoters()) {
            voter.confirmOverdueBarrier(reads);
        }
        if (!reads.isEmpty() && shard.getNowMillis() >= readRetryMillis) {
            startRound(/* includesReads= */ true, /* needsAllFollowers= */ true);
        }
        boolean isReplicating = followers.tick();
        boolean isTransferPending = isAcquired && transfer.tick();
        return isReplicating
                || isTransferPending
                || !reads.isEmpty()
                || stepDownMillis != NEVER
                || replica.isDamaged()
                || replica.getAppliedIndex() < log.getLastIndex();
    }

    void flush() {
        if (rounds.hasNewEntries() || (reads.needsRound() && shard.rounds.isRoundDue())) {
            startRound(reads.needsRound(), transfer.isActive());
        } else if (reads.needsRound()) {
            shard.dirtyGroups.add(replica.groupId);
        }
        for (FollowerProgress follower : followers.getAll()) {
            // The partition refuses requests until its successor has acknowledged the whole log.
            if (transfer.isActive()) {
                follower.expediteEntries();
            }
            follower.sendPending();
        }
    }

    void sendDeferredEntries() {
        for (FollowerProgress follower : followers.getAll()) {
            follower.sendDeferredEntries();
        }
    }

    void onRoundLate() {
        rounds.onRoundLate();
    }

    void resumeReading() {
        for (FollowerProgress follower : followers.getAll()) {
            follower.sendPending();
        }
    }

    void stepDown(int successorId) {
        rounds.stopWaiting();
        for (FollowerProgress follower : followers.getAll()) {
            follower.close();
            replica.send(follower.peer, new NotLeader(successorId));
        }
        removedPeers.forEach(peer -> replica.send(peer, new NotLeader(successorId)));
        if (isAcquired) {
            replica.stateMachine.onLeadershipLost();
            reads.failRequests();
            shard.host.onLeaderChanged(replica.groupId, 0, replica.getTerm());
        }
    }

    /**
     * A committed entry is durable on a quorum, so its clients need not wait for the local sync. Unsynced entries cannot
     * leave the cache, whose budget therefore bounds how far the state machine runs ahead of the local log.
     */
    private long getMaxApplicableIndex() {
        return isAcquired && shard.cacheBytes.isAvailable() ? log.getLastIndex() : log.getDurableIndex();
    }

    /**
     * Names a process that recovered by reports, and so had no barrier. It must have stored this term's first entry,
     * which would have made a superseded process recover again.
     */
    private void nameRecoveredProcess(Peer peer) {
        if (namedPeers.add(peer)) {
            long bootNonce = peer.getBootNonce(replica.groupId);
            var admitted = replica.getAdmittedProcesses().findProcess(peer.nodeId);
            if (admitted == null || admitted.bootNonce() != bootNonce) {
                var _ = appendBarrier(peer.nodeId, bootNonce);
            }
        }
    }

    /** Appends a barrier that names {@code bootNonce} as the process of {@code nodeId}. */
    private long appendBarrier(int nodeId, long bootNonce) {
        var barrier = new LogPosition(replica.getTerm(), log.getLastIndex() + 1);
        replica.mergeAdmittedProcesses(
                new AdmittedProcesses(List.of(new AdmittedProcesses.Admitted(nodeId, bootNonce, barrier))));
        return appendEntry(LogEntry.BARRIER, replica.getAdmittedProcesses().encodeBarrier());
    }

    private void acquireLeadership() {
        isAcquired = true;
        try {
            replica.stateMachine.onLeadershipAcquired(replica.getTerm());
        } catch (RuntimeException failure) {
            replica.confineFailure(failure);
            isAcquired = false;
            return;
        }
        shard.host.onLeaderChanged(replica.groupId, shard.nodeId, replica.getTerm());
    }

    private void commitByQuorum() {
        long quorumIndex = followers.findQuorumValue(log.getDurableIndex(), FollowerProgress::getQuorumIndex);
        if (quorumIndex >= termStartIndex) {
            replica.advanceCommitIndex(quorumIndex);
        }
        if (!removedPeers.isEmpty() && replica.getMemberships().pending().isEmpty()) {
            removedPeers.forEach(readmission::sendReport);
            removedPeers.clear();
        }
    }

    private void startRound(boolean includesReads, boolean needsAllFollowers) {
        rounds.startRound(includesReads, needsAllFollowers);
        if (includesReads) {
            readRetryMillis = shard.getNowMillis() + shard.settings.getHeartbeatIntervalMillis();
            completeReads();
        }
    }

    private void completeReads() {
        long confirmedRound = reads.isEmpty()
                ? reads.getStartedRound()
                : followers.findQuorumValue(reads.getStartedRound(), FollowerProgress::getConfirmedReadRound);
        rounds.checkProgress(confirmedRound);
        reads.completeRequests(confirmedRound, replica);
    }
}
