package io.twinsite.shard;

import io.twinsite.partition.Partition;
import io.twinsite.raft.GroupStatus;
import io.twinsite.raft.GroupStatus.BlockedCause;
import io.twinsite.raft.GroupStatus.Role;
import io.twinsite.recovery.ReplicaRecovery;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Finds the replicas that make a node unready. A change of leader, or a replica that moves to the node, does not. */
public final class Readiness {
    private Readiness() {}

    /**
     * Returns the replicas that are blocked or damaged, or that started empty and wait for the other site. Replicas that catch
     * up count only until the process {@code hasBeenReady}.
     */
    public static List<GroupStatus> listUnreadyReplicas(Shard shard, boolean hasBeenReady) {
        return IntStream.of(shard.getRaft().getGroupIds())
                .mapToObj(groupId -> Objects.requireNonNull(shard.getRaft().getStatus(groupId)))
                .filter(status -> status.role() != Role.REMOVED && status.role() != Role.LEARNER)
                .filter(status -> !(hasBeenReady && isCatchingUp(status)))
                .filter(status -> status.isRecovering() || isBlocked(status) || isAwaitingPeer(shard, status))
                .toList();
    }

    /** Returns how many of {@code partitions} belong to {@code shard}, and have no replica there that has caught up. */
    public static long countMissingReplicas(Shard shard, List<Integer> partitions) {
        return partitions.stream()
                .filter(shard.getId()::ownsPartition)
                .map(shard.getRaft()::getStatus)
                .filter(status -> status == null || status.isRecovering())
                .count();
    }

    private static boolean isCatchingUp(GroupStatus status) {
        return !isBlocked(status)
                && status.damage() == null
                && (status.isRecovering() || status.appliedIndex() < status.lastIndex());
    }

    private static boolean isBlocked(GroupStatus status) {
        return status.blockedCause() != BlockedCause.NONE && status.blockedCause() != BlockedCause.ELECTION_IN_PROGRESS;
    }

    private static boolean isAwaitingPeer(Shard shard, GroupStatus status) {
        Partition partition = shard.findPartition(status.groupId());
        return partition != null && ReplicaRecovery.of(partition).isAwaitingPeer();
    }
}
