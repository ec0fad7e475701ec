package io.twinsite.raft;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Hands leadership to another voter: on request, to the preferred leader, or away from a node that is not eligible. The
 * leader first drains its log, so that no proposal has an ambiguous outcome.
 */
final class LeadershipTransfer {
    /** Spreads the transfers to a returning node over time. */
    static final int MAX_STARTS_PER_TICK = 4;

    private final Replica replica;
    private final RaftContext shard;
    private final FollowerSet followers;
    private @Nullable FollowerProgress target;
    private long deadlineMillis;
    private long maxDeadlineMillis;
    private long observedCommitIndex;
    private long nextAttemptMillis;

    LeadershipTransfer(Replica replica, FollowerSet followers) {
        this.replica = replica;
        this.shard = replica.shard;
        this.followers = followers;
    }

    boolean isActive() {
        return target != null;
    }

    /** Returns whether a transfer to {@code targetId} is under way afterwards. */
    boolean startTransfer(int targetId) {
        MembershipHistory memberships = replica.getMemberships();
        if (target == null
                && memberships.pending().isEmpty()
                && memberships.getLatest().isVoter(targetId)
                && followers.isCaughtUp(targetId)) {
            target = followers.findFollower(targetId);
            deadlineMillis = shard.getNowMillis() + shard.settings.getRetryIntervalMillis();
            maxDeadlineMillis = shard.getNowMillis() + shard.settings.getSettleTimeMillis();
            observedCommitIndex = replica.getCommitIndex();
            shard.dirtyGroups.add(replica.groupId);
        }
        return target != null && target.peer.nodeId == targetId;
    }

    /** Starts a transfer to the first eligible voter that passes {@code isCandidate}, unless one failed recently. */
    void startTransferToAny(Predicate<Peer> isCandidate) {
        if (shard.getNowMillis() < nextAttemptMillis || !shard.automaticTransfers.isAvailable()) {
            return;
        }
        Optional<Integer> successorId = Arrays.stream(followers.getVoters())
                .filter(voter -> voter.peer.canLead() && voter.isCaughtUp() && isCandidate.test(voter.peer))
                .map(voter -> voter.peer.nodeId)
                .min(Election.createSuccessionOrder(replica));
        if (successorId.isPresent() && startTransfer(successorId.get())) {
            shard.automaticTransfers.acquire(1);
        }
    }

    /** Returns the target once it has the whole log and nothing is outstanding, and 0 before. */
    int getReadySuccessorId(boolean areReadsComplete) {
        long lastIndex = replica.log.getLastIndex();
        if (target == null || !target.isAvailable() || target.getMatchIndex() < lastIndex) {
            return 0;
        }
        boolean isDrained = areReadsComplete && replica.getAppliedIndex() == lastIndex;
        return isDrained || isDelayedByLocalSync() || shard.isDiskStalled() ? target.peer.nodeId : 0;
    }

    /** Starts or abandons a transfer, and returns whether one is under way or may become possible by itself. */
    boolean tick() {
        if (target != null) {
            if (shard.getNowMillis() >= deadlineMillis && !tryExtendDeadline()) {
                target = null;
                nextAttemptMillis = shard.getNowMillis() + shard.settings.getSettleTimeMillis();
            }
            shard.dirtyGroups.add(replica.groupId);
            return true;
        }
        for (FollowerProgress voter : followers.getVoters()) {
            if (isBetterLeader(voter.peer)) {
                startTransferToBetterLeader();
                return true;
            }
        }
        return false;
    }

    /** Returns whether half the timeout has passed, and every entry is committed but not yet synced here. */
    private boolean isDelayedByLocalSync() {
        long lastIndex = replica.log.getLastIndex();
        return deadlineMillis - shard.getNowMillis() <= shard.settings.getRetryIntervalMillis() / 2
                && replica.getCommitIndex() == lastIndex
                && replica.log.getDurableIndex() < lastIndex;
    }

    /** An ineligible leader keeps draining while entries commit: a large entry takes one round trip per fragment. */
    private boolean tryExtendDeadline() {
        if (!shard.isLeadershipEligible() && replica.getCommitIndex() > observedCommitIndex) {
            observedCommitIndex = replica.getCommitIndex();
            deadlineMillis =
                    Math.min(maxDeadlineMillis, shard.getNowMillis() + shard.settings.getRetryIntervalMillis());
        }
        return shard.getNowMillis() < deadlineMillis;
    }

    private void startTransferToBetterLeader() {
        if (!shard.isLeadershipEligible()) {
            startTransferToAny(this::isBetterLeader);
        } else if (shard.returnPacer.canStartReturn(shard.getNowMillis())) {
            // Leadership stays away from a node that flaps or has just booted.
            startTransferToAny(peer -> isBetterLeader(peer) && peer.hasSettled());
            if (isActive()) {
                shard.returnPacer.recordStartedReturn(shard.getNowMillis());
            }
        }
    }

    private boolean isBetterLeader(Peer peer) {
        return peer.canLead()
                && (peer.nodeId == replica.getMemberships().getLatest().preferredLeader()
                        || !shard.isLeadershipEligible());
    }
}
