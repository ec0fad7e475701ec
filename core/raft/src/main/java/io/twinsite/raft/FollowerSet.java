package io.twinsite.raft;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A leader's followers under the latest membership, and the quorum arithmetic over them. */
final class FollowerSet {
    private final Replica replica;
    private FollowerProgress[] followers = {};
    private FollowerProgress[] voters = {};
    private int quorumSize;
    private List<Integer> tieBreakers = List.of();

    /** Scratch space with one value per voter. */
    private long[] voterValues = {};

    FollowerSet(Replica replica) {
        this.replica = replica;
    }

    FollowerProgress[] getAll() {
        return followers;
    }

    FollowerProgress[] getVoters() {
        return voters;
    }

    @Nullable
    FollowerProgress findFollower(int nodeId) {
        for (FollowerProgress follower : followers) {
            if (follower.peer.nodeId == nodeId) {
                return follower;
            }
        }
        return null;
    }

    boolean isCaughtUp(int nodeId) {
        FollowerProgress follower = findFollower(nodeId);
        return nodeId == replica.shard.nodeId || (follower != null && follower.isCaughtUp());
    }

    /** Adopts the latest membership, and passes each follower that left it to {@code onRemoved}. */
    void updateMembers(Consumer<Peer> onRemoved) {
        Membership membership = replica.getMemberships().getLatest();
        for (FollowerProgress follower : followers) {
            if (!membership.isMember(follower.peer.nodeId)) {
                follower.close();
                onRemoved.accept(follower.peer);
            }
        }
        followers = membership.getMembers().stream()
                .filter(nodeId -> nodeId != replica.shard.nodeId)
                .map(this::openFollower)
                .toArray(FollowerProgress[]::new);
        voters = Arrays.stream(followers)
                .filter(follower -> membership.isVoter(follower.peer.nodeId))
                .toArray(FollowerProgress[]::new);
        quorumSize = membership.getQuorumSize();
        tieBreakers = membership.tieBreakers();
        voterValues = new long[membership.voters().size()];
    }

    /** Returns the highest value that a quorum of the voters has reached. */
    long findQuorumValue(long leaderValue, ToLongFunction<FollowerProgress> getValue) {
        for (int i = 0; i < voters.length; i++) {
            voterValues[i] = getValue.applyAsLong(voters[i]);
        }
        voterValues[voters.length] = leaderValue;
        Arrays.sort(voterValues);
        long majorityValue = voterValues[voterValues.length - quorumSize];
        return tieBreakers.isEmpty()
                ? majorityValue
                : Math.max(majorityValue, findTieBreakerValue(leaderValue, getValue));
    }

    private long findTieBreakerValue(long leaderValue, ToLongFunction<FollowerProgress> getValue) {
        long minimum = Long.MAX_VALUE;
        for (int nodeId : tieBreakers) {
            FollowerProgress follower = findFollower(nodeId);
            minimum = Math.min(minimum, follower == null ? leaderValue : getValue.applyAsLong(follower));
        }
        return minimum;
    }

    long findMinimum(ToLongFunction<FollowerProgress> getValue) {
        long minimum = Long.MAX_VALUE;
        for (FollowerProgress follower : followers) {
            minimum = Math.min(minimum, getValue.applyAsLong(follower));
        }
        return minimum;
    }

    boolean hasAvailableQuorum() {
        int availableCount = 1;
        for (FollowerProgress voter : voters) {
            availableCount += voter.isAvailable() ? 1 : 0;
        }
        return availableCount >= quorumSize
                || (!tieBreakers.isEmpty() && findTieBreakerValue(1, voter -> voter.isAvailable() ? 1 : 0) == 1);
    }

    /** Returns whether {@code follower} is a voter without which the others commit. */
    boolean isSpareVoter(FollowerProgress follower) {
        boolean isVoter = false;
        int committingCount = 1;
        for (FollowerProgress voter : voters) {
            isVoter |= voter == follower;
            committingCount += voter != follower && voter.isCaughtUp() && !voter.isAcknowledgementOverdue() ? 1 : 0;
        }
        return isVoter && committingCount >= quorumSize;
    }

    /** Runs every follower's timers, and returns whether any has something outstanding. */
    boolean tick() {
        boolean isOutstanding = false;
        for (FollowerProgress follower : followers) {
            isOutstanding |= follower.tick();
        }
        return isOutstanding;
    }

    private FollowerProgress openFollower(int nodeId) {
        FollowerProgress follower = findFollower(nodeId);
        return follower != null ? follower : new FollowerProgress(replica, replica.shard.peers.openPeer(nodeId), this);
    }
}
