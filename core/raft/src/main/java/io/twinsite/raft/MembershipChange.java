package io.twinsite.raft;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Moves a group toward a target membership, one replica at a time. A new voter first catches up as a learner, and an
 * old voter leaves only after its replacement votes, so a move never reduces redundancy.
 */
final class MembershipChange {
    private final Replica replica;
    private final Leader leader;
    private final FollowerSet followers;
    private final Membership current;
    private final Membership target;

    MembershipChange(Replica replica, Leader leader, Membership target) {
        this.replica = replica;
        this.leader = leader;
        this.followers = leader.getFollowers();
        this.current = replica.getMemberships().getLatest();
        this.target = target;
    }

    MembershipProgress takeNextStep() {
        // Quorums of consecutive memberships overlap only if the leader has committed an entry of its own term.
        if (!leader.isAcquired() || !replica.getMemberships().pending().isEmpty()) {
            return MembershipProgress.IN_PROGRESS;
        }
        if (current.equals(target)) {
            return MembershipProgress.COMPLETE;
        }
        if (!leader.transfer.isActive()) {
            planLearnerRemoval()
                    .or(this::planTieBreakerReset)
                    .or(this::planVoterRemoval)
                    .or(this::planLearnerAddition)
                    .or(this::planPromotion)
                    .or(this::planPreferredLeader)
                    .ifPresentOrElse(leader::appendMembership, this::handOverIfSurplus);
        }
        return MembershipProgress.IN_PROGRESS;
    }

    private Optional<Membership> planLearnerRemoval() {
        return current.learners().stream()
                .filter(nodeId -> !target.isMember(nodeId))
                .findFirst()
                .map(current::removeMember);
    }

    /** Removes a lagging voter before one that has caught up, and never the leader. */
    private Optional<Membership> planVoterRemoval() {
        return current.voters().stream()
                .filter(nodeId -> isSurplus(nodeId) && nodeId != replica.shard.nodeId)
                .min(Comparator.comparing(followers::isCaughtUp))
                // A majority of the remaining voters need not overlap the tie-breakers, so their quorum ends first.
                .map(nodeId -> current.tieBreakers().contains(nodeId)
                        ? current.withTieBreakers(List.of())
                        : current.removeMember(nodeId))
                .filter(this::hasCaughtUpQuorum);
    }

    private Optional<Membership> planTieBreakerReset() {
        return Optional.of(current.withTieBreakers(List.of()))
                .filter(next -> !hasSurplusVoter() && !next.equals(current) && hasCaughtUpQuorum(next));
    }

    private Optional<Membership> planLearnerAddition() {
        return target.getMembers().stream()
                .filter(nodeId -> !current.isMember(nodeId))
                .findFirst()
                .map(current::addLearner);
    }

    private Optional<Membership> planPromotion() {
        return current.learners().stream()
                .filter(nodeId -> !hasSurplusVoter() && target.isVoter(nodeId) && followers.isCaughtUp(nodeId))
                .findFirst()
                .map(this::promoteLearner)
                .filter(this::hasCaughtUpQuorum);
    }

    /** The old and the new voter often share a rack, whose failure must not take the quorum. */
    private Membership promoteLearner(int nodeId) {
        List<Integer> stayingVoters =
                current.voters().stream().filter(target::isVoter).toList();
        boolean isReplacement =
                current.voters().size() == 3 && target.voters().size() == 3 && stayingVoters.size() == 2;
        return current.promoteLearner(nodeId).withTieBreakers(isReplacement ? stayingVoters : List.of());
    }

    private Optional<Membership> planPreferredLeader() {
        int preferredLeader = current.isVoter(target.preferredLeader()) ? target.preferredLeader() : 0;
        return preferredLeader == current.preferredLeader()
                ? Optional.empty()
                : Optional.of(
                        new Membership(current.voters(), current.learners(), preferredLeader, current.tieBreakers()));
    }

    private void handOverIfSurplus() {
        if (isSurplus(replica.shard.nodeId)) {
            leader.transfer.startTransferToAny(peer -> target.isVoter(peer.nodeId));
        }
    }

    private boolean hasSurplusVoter() {
        return current.voters().size() > target.voters().size();
    }

    private boolean isSurplus(int voterId) {
        return hasSurplusVoter() && !target.isVoter(voterId);
    }

    private boolean hasCaughtUpQuorum(Membership membership) {
        return membership.isQuorum(followers::isCaughtUp);
    }
}
