package io.twinsite.simulation.check;

import io.twinsite.partition.api.RecoveryState;
import io.twinsite.replicator.api.ReplicatorStatus;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedWallClock;
import io.twinsite.storage.DamagedPartitionException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Tells whether the cluster has finished all its work. Never getting there is a liveness violation. */
public final class Quiescence {
    private Quiescence() {}

    public static Optional<GroupId> findBusyGroup(SimulatedCluster cluster) {
        return cluster.getGroups().stream()
                .filter(group -> cluster.findLeader(group)
                        .filter(leader -> isIdle(cluster, leader))
                        .isEmpty())
                .findFirst();
    }

    /** Describes the replicas of the partition of {@code group} at both sites. */
    public static List<String> describeReplicas(SimulatedCluster cluster, GroupId group) {
        return Stream.of(group, group.getPeer())
                .flatMap(side -> cluster.listReplicas(side).stream())
                .map(replica -> replica + " " + replica.getRaftStatus() + " "
                        + replica.getQueries().getStatus() + " "
                        + replica.getShard().getRecordRepairer().getStatus() + " " + listBusyStreams(replica))
                .toList();
    }

    static List<Replica> listMembers(SimulatedCluster cluster, Replica leader) {
        var membership = leader.getRaftStatus().membership();
        return cluster.listReplicas(leader.group()).stream()
                .filter(replica -> membership.isMember(replica.node().getId().number()))
                .toList();
    }

    private static boolean isIdle(SimulatedCluster cluster, Replica leader) {
        var status = leader.getQueries().getStatus();
        var raftStatus = leader.getRaftStatus();
        long caughtUpCount = listMembers(cluster, leader).stream()
                .map(Replica::getRaftStatus)
                .filter(member -> !member.isRecovering() && member.appliedIndex() == raftStatus.lastIndex())
                .count();
        return caughtUpCount == raftStatus.membership().getMembers().size()
                && status.trimmedSequence() == status.lastSequence()
                && status.lockCount() + status.deferredCount() + status.missingBodyCount() == 0
                && status.recoveryState() == RecoveryState.NONE
                && areStreamsIdle(leader)
                && listMembers(cluster, leader).stream().allMatch(Replica::isIntact)
                && !hasImminentExpiry(cluster, leader);
    }

    // The sites may take the step at different times, within the skew bound of the true time.
    private static boolean hasImminentExpiry(SimulatedCluster cluster, Replica leader) {
        long limitNanos =
                SimulatedWallClock.toTrueWallNanos(cluster.getScheduler().getNowNanos())
                        + 2 * cluster.getSettings().store().clockSkewBound().toNanos();
        return leader.listDocuments().stream()
                .filter(document ->
                        !document.metadata().deleted() && document.content().hasExpiry())
                .anyMatch(document -> document.content().expiryMillis() <= TimeUnit.NANOSECONDS.toMillis(limitNanos));
    }

    // A stream's status reads its backlog, and the server reports damage there in the same way.
    private static boolean areStreamsIdle(Replica leader) {
        try {
            return listBusyStreams(leader).isEmpty();
        } catch (DamagedPartitionException damage) {
            leader.getShard().getDamageBarrier().reportDamage(damage);
            return false;
        }
    }

    private static List<ReplicatorStatus.StreamStatus> listBusyStreams(Replica replica) {
        return replica.getShard().getReplicator().getStatus().outbound().streams().stream()
                .filter(stream -> stream.partition() == replica.group().partition())
                .toList();
    }
}
