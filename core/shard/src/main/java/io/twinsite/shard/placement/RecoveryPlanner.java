package io.twinsite.shard.placement;

import io.twinsite.raft.GroupStatus;
import io.twinsite.raft.GroupStatus.BlockedCause;
import io.twinsite.raft.Membership;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Plans the forced recovery of the partitions that wait for a node which did not report, or for data that no node has. */
public final class RecoveryPlanner {
    private RecoveryPlanner() {}

    /**
     * Returns one order per blocked partition, for the survivor with the most complete log. Each has at least two voters,
     * so that no single copy acknowledges a write, unless only one node reports.
     */
    public static List<PlacementOrder> planRecovery(SiteReplicas replicas, IntFunction<String> rackOfNode) {
        return IntStream.range(0, replicas.getPartitionCount())
                .filter(partition -> isBlocked(replicas, partition) && !isRepairRunning(replicas, partition))
                .mapToObj(partition -> createOrder(replicas, partition, rackOfNode))
                .toList();
    }

    /** Returns one order for each of {@code partitions} of whose history no reporting node knows, which can lose nothing. */
    public static List<PlacementOrder> planEmptyStart(
            SiteReplicas replicas, Set<Integer> partitions, IntFunction<String> rackOfNode) {
        return partitions.stream()
                .sorted()
                .filter(partition -> replicas.getReplicas(partition).stream()
                        .map(SiteReplicas.Replica::status)
                        .allMatch(status -> status.historyId() == 0 && !status.hasData() && status.damage() == null))
                .map(partition -> createOrder(replicas, partition, rackOfNode))
                .toList();
    }

    /** Returns whether any reporting node holds data of {@code partition}. */
    public static boolean hasSurvivingData(SiteReplicas replicas, int partition) {
        return replicas.getReplicas(partition).stream()
                .anyMatch(replica -> replica.status().hasData());
    }

    /** Returns whether a damaged replica of {@code partition} may still get lost records from another. */
    public static boolean isRepairRunning(SiteReplicas replicas, int partition) {
        return replicas.getReplicas(partition).stream()
                .map(replica -> replica.status().retainedState())
                .anyMatch(state -> state != null && state.isRepairRunning());
    }

    /** Describes what the source of {@code order} has lost to damage. */
    public static List<String> listLosses(SiteReplicas replicas, PlacementOrder order) {
        return replicas.getReplicas(order.partition()).stream()
                .filter(replica -> replica.node() == order.node())
                .flatMap(replica -> describeLosses(replica.status()).stream())
                .toList();
    }

    /**
     * Prefers the longest log whose state a forced recovery keeps. Of damaged states, the one with the lowest applied index
     * lacks the least, because it could use the copies of all others.
     */
    private static Optional<SiteReplicas.Replica> findUsableSource(SiteReplicas replicas, int partition) {
        return replicas.getReplicas(partition).stream()
                .filter(replica -> isIntact(replica.status())
                        || getRetainedIndex(replica.status())
                                >= Math.max(1, replica.status().firstIndex() - 1))
                .max(Comparator.comparing(
                        SiteReplicas.Replica::status,
                        Comparator.comparingLong(GroupStatus::historyId)
                                .thenComparingLong(GroupStatus::lastTerm)
                                .thenComparingLong(GroupStatus::lastIndex)
                                .thenComparingLong(status ->
                                        isIntact(status) ? status.appliedIndex() : -getRetainedIndex(status))))
                .or(() -> replicas.findMostCompleteReplica(partition, status -> getRetainedIndex(status) > 0));
    }

    private static List<String> describeLosses(GroupStatus status) {
        if (status.damage() == null) {
            return List.of();
        }
        GroupStatus.RetainedState state = status.retainedState();
        var losses = new ArrayList<String>(state == null ? List.of() : state.losses());
        long keptIndex = state == null ? status.appliedIndex() : state.appliedIndex();
        if (keptIndex == 0 && state == null) {
            losses.add("all data, because its engine is empty or quarantined");
        } else if (keptIndex > 0 && (state == null || keptIndex < status.firstIndex() - 1)) {
            losses.add("the log entries from index %d to %d".formatted(keptIndex + 1, status.lastIndex()));
        }
        return losses;
    }

    private static boolean isIntact(GroupStatus status) {
        return status.hasData() && status.damage() == null;
    }

    private static long getRetainedIndex(GroupStatus status) {
        return status.retainedState() == null ? 0 : status.retainedState().appliedIndex();
    }

    private static boolean isBlocked(SiteReplicas replicas, int partition) {
        List<GroupStatus> statuses = replicas.getReplicas(partition).stream()
                .map(SiteReplicas.Replica::status)
                .toList();
        Optional<GroupStatus> mostComplete =
                replicas.findMostCompleteReplica(partition).map(SiteReplicas.Replica::status);
        // If the longest log's voters have lost their majority, a shorter log needs its vote, and cannot get it.
        boolean isElectionPossible = mostComplete.stream()
                        .noneMatch(status -> status.blockedCause() == BlockedCause.MAJORITY_LOST)
                && statuses.stream().anyMatch(status -> status.blockedCause() == BlockedCause.ELECTION_IN_PROGRESS);
        // A replica in another term than the most complete one may not have heard of a recovery yet.
        long currentTerm = mostComplete.map(GroupStatus::term).orElse(0L);
        // A restarted voter waits for a damaged log, and refuses a candidate that has not restarted and does not wait.
        boolean isDamagedLogAwaited = statuses.stream()
                .filter(status -> status.term() == currentTerm)
                .map(GroupStatus::blockedCause)
                .toList()
                .containsAll(List.of(BlockedCause.DATA_DAMAGED, BlockedCause.LOG_INCOMPLETE));
        if (replicas.findLeader(partition).isPresent() || (isElectionPossible && !isDamagedLogAwaited)) {
            return false;
        }
        return isDamagedLogAwaited
                || statuses.stream().anyMatch(status -> status.term() == currentTerm && reportsLostDisks(status))
                || statuses.stream()
                        .filter(status -> status.role() != GroupStatus.Role.LEARNER)
                        .allMatch(status -> status.blockedCause() == BlockedCause.LOG_INCOMPLETE
                                || status.blockedCause() == BlockedCause.DATA_DAMAGED
                                || reportsLostDisks(status))
                || statuses.stream()
                        .anyMatch(status -> !replicas.getReportingNodes().containsAll(status.awaitedNodes()));
    }

    private static boolean reportsLostDisks(GroupStatus status) {
        return status.blockedCause() == BlockedCause.MAJORITY_LOST
                || status.blockedCause() == BlockedCause.CONFLICTING_HISTORIES;
    }

    private static PlacementOrder createOrder(SiteReplicas replicas, int partition, IntFunction<String> rackOfNode) {
        List<Integer> nodes = List.copyOf(replicas.getReportingNodes());
        int source = findUsableSource(replicas, partition)
                .or(() -> replicas.findMostCompleteReplica(partition))
                .map(SiteReplicas.Replica::node)
                .orElse(nodes.get(partition % nodes.size()));
        Membership current = replicas.getMembership(partition);
        var voters = new ArrayList<>(nodes.stream()
                .filter(node -> node == source || current.isVoter(node))
                .toList());
        if (voters.size() == 1) {
            // The rotation spreads the new replicas over the nodes that rank equally.
            var candidates = new ArrayList<>(nodes);
            Collections.rotate(candidates, partition);
            candidates.stream()
                    .filter(node -> node != source)
                    .min(Comparator.comparing(node -> rackOfNode.apply(node).equals(rackOfNode.apply(source))))
                    .ifPresent(voters::add);
        }
        return new PlacementOrder(
                PlacementOrder.Action.FORCE_RECOVERY, partition, source, Membership.ofVoters(voters, 0), 0);
    }
}
