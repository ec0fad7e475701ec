package io.twinsite.raft;

import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Hands leadership to another voter: on request, to the preferred leader, or away from a node that is not eligible or is overloaded. The
 * leader first drains its log, so that no proposal has an ambiguous outcome.
 */
final class LeadershipTransfer {
    /** Spreads the transfers to a returning node over time. */
    static final int MAX_STARTS_PER_TICK = 4;

    // While a shard serves clients, it starts one return to a peer in this many turns, or in this time if that is less.
    private static final int MAX_RETURN_INTERVAL_MILLIS = 100;
    private static final int TURNS_PER_RETURN = 250;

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

    /** Returns whether it has started to move this group, which has {@code loadFraction} of an overloaded shard's load. */
    boolean startShedding(double loadFraction) {
        if (isActive()) {
            return false;
        }
        startTransferToAny(
                peer -> peer.hasSettled() && shard.loadPolicy.canShedTo(peer.getLoad(replica.groupId), loadFraction));
        return isActive();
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
                if (shard.isLeadershipEligible()) {
                    startReturn(voter.peer);
                } else {
                    startTransferToAny(this::isBetterLeader);
                }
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

    /** An ineligible or overloaded leader keeps draining while entries commit: a large entry takes one round trip per fragment. */
    private boolean tryExtendDeadline() {
        if ((!shard.isLeadershipEligible() || shard.loadPolicy.isSaturated())
                && replica.getCommitIndex() > observedCommitIndex) {
            observedCommitIndex = replica.getCommitIndex();
            deadlineMillis =
                    Math.min(maxDeadlineMillis, shard.getNowMillis() + shard.settings.getRetryIntervalMillis());
        }
        return shard.getNowMillis() < deadlineMillis;
    }

    private void startReturn(Peer preferredLeader) {
        // Leadership stays away from a node that flaps or has just booted.
        if (shard.getNowMillis() < preferredLeader.nextReturnMillis || !preferredLeader.hasSettled()) {
            return;
        }
        boolean isAccepted = shard.loadPolicy.canReturnTo(preferredLeader.getLoad(replica.groupId));
        if (isAccepted) {
            startTransferToAny(preferredLeader::equals);
        }
        // The interval after a refusal keeps many leaders from starting together when the peer accepts again.
        if ((isActive() || !isAccepted) && shard.scheduler.isServingClients()) {
            long intervalMillis =
                    TimeUnit.NANOSECONDS.toMillis(TURNS_PER_RETURN * shard.scheduler.getAverageTurnNanos());
            preferredLeader.nextReturnMillis =
                    shard.getNowMillis() + Math.min(intervalMillis, MAX_RETURN_INTERVAL_MILLIS);
        }
    }

    private boolean isBetterLeader(Peer peer) {
        return peer.canLead()
                && (peer.nodeId == replica.getMemberships().getLatest().preferredLeader()
                        || !shard.isLeadershipEligible());
    }
}
