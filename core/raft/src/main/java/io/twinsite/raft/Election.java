package io.twinsite.raft;

import io.twinsite.raft.Message.VoteGranted;
import io.twinsite.raft.Message.VoteRequest;
import java.util.Comparator;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/** Campaigns and votes for a replica that knows no leader. Every campaign but a handover starts with a pre-vote. */
final class Election {
    private static final int MAX_BACKOFF_EXPONENT = 3;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private enum Phase {
        IDLE,
        PRE_VOTE,
        VOTE
    }

    private final Replica replica;
    private final RaftContext shard;
    private final Recovery readmission;
    private final Runnable onElected;
    private final Set<Integer> grantingNodes = new TreeSet<>();
    private Phase phase = Phase.IDLE;
    private long deadlineMillis;
    private long votedTerm;
    private int votesSinceLastLeader;
    private int unsyncedVoteCount;
    private boolean isHandover;

    /** Whether {@link #deadlineMillis} only leaves the first campaign to the voters of a higher rank. */
    private boolean isYieldingByRank;

    /** Whether this replica, or one that requested its report, may have restarted since the last leader. */
    private boolean mayFollowRestart = true;

    Election(Replica replica, Recovery readmission, Runnable onElected) {
        this.replica = replica;
        this.shard = replica.shard;
        this.readmission = readmission;
        this.onElected = onElected;
    }

    /** Orders a group's voters identically on every node, and differently for each group to spread leaderships. */
    static Comparator<Integer> createSuccessionOrder(Replica replica) {
        int preferredLeader = replica.getMemberships().getLatest().preferredLeader();
        return Comparator.<Integer, Boolean>comparing(nodeId -> nodeId != preferredLeader)
                .thenComparingLong(nodeId -> {
                    long hash = (((long) replica.groupId << Short.SIZE) + nodeId) * HASH_MULTIPLIER;
                    return (hash ^ (hash >>> Integer.SIZE)) * HASH_MULTIPLIER;
                });
    }

    boolean isCampaigning() {
        return phase != Phase.IDLE;
    }

    /** Returns whether the local log has every entry that this replica knows or suspects to be committed. */
    boolean isLogComplete() {
        return isAcceptable(replica.getTerm() + 1, replica.log.getLastPosition())
                && replica.log.hasEntry(replica.getMemberships().committed().position());
    }

    /** Returns whether the last leader named a successor whose campaign has not timed out. */
    boolean isHandover() {
        return isHandover;
    }

    void onReportRequested() {
        mayFollowRestart = true;
    }

    void onLeaderKnown() {
        mayFollowRestart = false;
        phase = Phase.IDLE;
        votesSinceLastLeader = 0;
    }

    void onLeaderLost(int successorId) {
        isHandover = successorId != 0;
        if (successorId == 0) {
            shard.lostLeaderCount++;
            schedulePreVote();
        } else if (successorId == shard.nodeId && canCampaign()) {
            if (replica.getMemberships().getLatest().preferredLeader() == shard.nodeId) {
                shard.loadPolicy.recordReceivedReturn(shard.getNowMillis());
            }
            startVote();
        } else {
            awaitOutcome();
        }
    }

    void abandonCampaign() {
        phase = Phase.IDLE;
    }

    /** Forgets the vote of an abandoned history, whose terms the next one repeats. */
    void forgetVote() {
        votedTerm = 0;
    }

    /** Staggers the voters by rank, which avoids most split votes without a long random wait. */
    void schedulePreVote() {
        scheduleByRank(shard.settings.getHeartbeatIntervalMillis());
        isYieldingByRank = true;
    }

    /** Leaves the preferred leader more time after a boot, when every group elects at once. */
    void scheduleFirstPreVote() {
        scheduleByRank(shard.settings.electionTimeoutMillis());
        isYieldingByRank = false;
    }

    void tick() {
        if (unsyncedVoteCount > 0 || shard.getNowMillis() < deadlineMillis) {
            return;
        }
        isHandover = false;
        phase = Phase.IDLE;
        setRandomDeadline(shard.settings.getHeartbeatIntervalMillis());
        if (canCampaign()) {
            requestVotes(Phase.PRE_VOTE);
        }
    }

    void onVoteRequest(Peer candidate, VoteRequest request) {
        long term = replica.getTerm() + (request.isPreVote() ? 1 : 0);
        if (isYieldingByRank
                && request.isPreVote()
                && replica.log.getLastPosition().isAfter(request.last())) {
            // Under load the spare follower's log is shorter, so waiting for its campaign would delay half the groups.
            deadlineMillis = shard.getNowMillis();
        }
        if (term <= votedTerm || !isAcceptable(term, request.last())) {
            return;
        }
        if (!request.isPreVote()) {
            recordVote();
            replica.sendWhenDurable(candidate, new VoteGranted(false));
            return;
        }
        // The election that waits for this replica's sync must not be overtaken by the next one.
        if (unsyncedVoteCount > 0) {
            return;
        }
        // A campaign ends the bootstrap, after which this replica could not rejoin if a crash left it uninitialized.
        sendElectionMessage(candidate, new VoteGranted(true), true);
        // Of two simultaneous pre-votes only one continues, so that the vote is not split.
        boolean hasPriority = candidate.nodeId < shard.nodeId || request.last().isAfter(replica.log.getLastPosition());
        if (phase == Phase.PRE_VOTE && hasPriority) {
            phase = Phase.IDLE;
        }
    }

    void onVoteGranted(Peer voter, VoteGranted granted) {
        if (phase == (granted.isPreVote() ? Phase.PRE_VOTE : Phase.VOTE)) {
            countVote(voter.nodeId);
        }
    }

    /**
     * Plain Raft lets a voter campaign while its removal is uncommitted. Here it must not, because a recovering replica
     * would not ask it for its term. It need not either, because a leader never sends it that entry.
     */
    private boolean canCampaign() {
        return replica.getMemberships().getLatest().isVoter(shard.nodeId)
                && !replica.isEmpty()
                && isLogComplete()
                && canSupplyEntries();
    }

    /** A damaged replica cannot serve. It leads only to give its log to a voter that would not get its vote otherwise. */
    private boolean canSupplyEntries() {
        boolean canServe = !replica.isDamaged() && !replica.lacksEntry();
        return !replica.isMembershipUncertain()
                && (canServe || isCampaigning() || readmission.reports.hasVoterBehindLog());
    }

    private boolean isAcceptable(long term, LogPosition candidateLast) {
        return readmission.permitsVote(term, candidateLast)
                && !replica.log.getLastPosition().isAfter(candidateLast)
                && !replica.getMemberships().committed().position().isAfter(candidateLast)
                && candidateLast.index() >= replica.getAppliedIndex();
    }

    private void startVote() {
        long wallSeconds = TimeUnit.MILLISECONDS.toSeconds(shard.getWallMillis());
        // A bootstrap entry from before the boot may be on an old disk.
        boolean hasJustBootstrapped = replica.getDiskState() == DiskState.BOOTSTRAPPING
                && replica.log.getRecoveredIndex() < replica.log.getLastIndex();
        boolean mayRepeatTerms = mayFollowRestart && !hasJustBootstrapped;
        long minTerm = mayRepeatTerms
                ? RecoveryEpochs.createTermAfterRestart(replica.getTerm(), wallSeconds)
                : replica.getTerm() + 1;
        replica.setTerm(RecoveryEpochs.selectTerm(
                replica.log.getLastPosition().term(), minTerm, mayRepeatTerms && readmission.isLastTermEnded()));
        recordVote();
        requestVotes(Phase.VOTE);
    }

    private void requestVotes(Phase newPhase) {
        phase = newPhase;
        grantingNodes.clear();
        var request = new VoteRequest(phase == Phase.PRE_VOTE, replica.log.getLastPosition());
        for (int nodeId : replica.getMemberships().getLatest().voters()) {
            if (nodeId != shard.nodeId) {
                sendElectionMessage(shard.peers.openPeer(nodeId), request, request.isPreVote());
            }
        }
        if (request.isPreVote() && replica.isInitializationDurable()) {
            countVote(shard.nodeId);
            return;
        }
        // Even a sole voter must not lead a term that a crash would let it use again.
        long term = replica.getTerm();
        shard.durability.runWhenDurable(() -> {
            if (phase == newPhase && replica.getTerm() == term) {
                countVote(shard.nodeId);
            }
        });
    }

    /** A pre-vote promises nothing. If it waited for a slow sync, the staggered campaigns would coincide and split the vote. */
    private void sendElectionMessage(Peer peer, Message message, boolean isPreVote) {
        if (isPreVote && replica.isInitializationDurable()) {
            replica.send(peer, message);
        } else {
            replica.sendWhenDurable(peer, message);
        }
    }

    private void countVote(int voterId) {
        grantingNodes.add(voterId);
        Membership membership = replica.getMemberships().getLatest();
        // A report may have revealed a missing committed entry since the campaign began.
        if (!membership.isQuorum(grantingNodes::contains) || !canCampaign()) {
            return;
        }
        if (phase == Phase.PRE_VOTE) {
            startVote();
        } else {
            onLeaderKnown();
            onElected.run();
        }
    }

    private void recordVote() {
        votedTerm = replica.getTerm();
        awaitOutcome();
        votesSinceLastLeader++;
        // A vote is sent once it is durable, so its timeout starts then.
        unsyncedVoteCount++;
        long voteDeadlineMillis = deadlineMillis;
        long timeoutMillis = voteDeadlineMillis - shard.getNowMillis();
        shard.durability.runWhenDurable(() -> {
            unsyncedVoteCount--;
            if (deadlineMillis == voteDeadlineMillis) {
                deadlineMillis = shard.getNowMillis() + timeoutMillis;
            }
        });
    }

    /** Backs off exponentially, so that an election completes even on disks whose syncs outlast the timeout. */
    private void awaitOutcome() {
        phase = Phase.IDLE;
        setRandomDeadline(
                (long) shard.settings.getRetryIntervalMillis() << Math.min(votesSinceLastLeader, MAX_BACKOFF_EXPONENT));
    }

    private void setRandomDeadline(long minDelayMillis) {
        isYieldingByRank = false;
        deadlineMillis = shard.getNowMillis() + minDelayMillis + shard.random.nextLong(minDelayMillis);
    }

    private void scheduleByRank(long stepMillis) {
        Comparator<Integer> order = createSuccessionOrder(replica);
        long rank = replica.getMemberships().getLatest().voters().stream()
                .filter(nodeId ->
                        nodeId != shard.nodeId && shard.peers.openPeer(nodeId).canLead())
                .filter(nodeId -> !shard.acceptsLeadership() || order.compare(nodeId, shard.nodeId) < 0)
                .count();
        phase = Phase.IDLE;
        deadlineMillis = shard.getNowMillis() + rank * stepMillis;
    }
}
