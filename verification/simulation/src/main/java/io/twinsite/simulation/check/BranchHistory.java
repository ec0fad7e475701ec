package io.twinsite.simulation.check;

import io.twinsite.partition.api.PartitionStatus;
import io.twinsite.raft.Membership;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToLongFunction;

/** What one group committed from the first boot or from a disaster on, and which disks hold how much of it. */
final class BranchHistory {
    private final GroupId group;
    private final CommitHistory commits;
    private final long startNanos;
    private final Map<SimulatedNode, Copy> copiesByNode = new LinkedHashMap<>();
    private Membership membership = Membership.UNKNOWN;
    private long appliedIndex;
    private long lastCommitNanos;

    private record Copy(long diskId, PartitionStatus status) {}

    BranchHistory(GroupId group, CommitHistory commits, long startNanos) {
        this.group = group;
        this.commits = commits;
        this.startNanos = startNanos;
    }

    GroupId getGroup() {
        return group;
    }

    CommitHistory getCommits() {
        return commits;
    }

    long getStartNanos() {
        return startNanos;
    }

    void recordCopy(Replica replica, long nowNanos) {
        copiesByNode.put(
                replica.node(),
                new Copy(replica.node().getDiskId(), replica.getQueries().getStatus()));
        if (replica.partition().getAppliedIndex() > appliedIndex) {
            appliedIndex = replica.partition().getAppliedIndex();
            membership = replica.getRaftStatus().membership();
            lastCommitNanos = nowNanos;
        }
    }

    /** Returns whether a fault after the disaster that ended this branch can have destroyed what was salvaged from it. */
    private boolean hasLaterDataLoss(SimulatedCluster cluster) {
        long endNanos = commits.findDisasterNanos(group, lastCommitNanos);
        return cluster.getNodes(group.site()).stream().anyMatch(node -> node.getLastDataLossNanos() > endNanos);
    }

    /** Returns the highest {@code position} on a member's disk that no fault has replaced or damaged, or 0. */
    long findSurvivingPosition(SimulatedCluster cluster, ToLongFunction<PartitionStatus> position) {
        return hasLaterDataLoss(cluster)
                ? 0
                : copiesByNode.entrySet().stream()
                        .filter(copy -> membership.isMember(
                                        copy.getKey().getId().number())
                                && copy.getKey().hasIntactDisk(copy.getValue().diskId()))
                        .mapToLong(copy -> position.applyAsLong(copy.getValue().status()))
                        .max()
                        .orElse(0);
    }
}
