package io.twinsite.shard.placement;

import io.twinsite.raft.GroupStatus;
import io.twinsite.raft.GroupStatus.BlockedCause;
import io.twinsite.raft.GroupStatus.FollowerStatus;
import io.twinsite.raft.Membership;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state of a site's replicas, as reported by the nodes that answered. The reports are not simultaneous. */
public final class SiteReplicas {
    /** One node's replica of a partition. */
    public record Replica(int node, GroupStatus status) {}

    private final SortedSet<Integer> reportingNodes;
    private final Map<Integer, ReplicaReport> reportsByNode = new HashMap<>();
    private final List<List<Replica>> replicasByPartition = new ArrayList<>();

    public SiteReplicas(int partitionCount, SortedMap<Integer, List<GroupStatus>> statusesByNode) {
        reportingNodes = new TreeSet<>(statusesByNode.keySet());
        while (replicasByPartition.size() < partitionCount) {
            replicasByPartition.add(new ArrayList<>());
        }
        statusesByNode.forEach((node, statuses) -> statuses.forEach(
                status -> replicasByPartition.get(status.groupId()).add(new Replica(node, status))));
    }

    public static SiteReplicas fromReports(int partitionCount, SortedMap<Integer, ReplicaReport> reportsByNode) {
        var statusesByNode = new TreeMap<Integer, List<GroupStatus>>();
        reportsByNode.forEach((node, report) -> statusesByNode.put(node, report.statuses()));
        var replicas = new SiteReplicas(partitionCount, statusesByNode);
        replicas.reportsByNode.putAll(reportsByNode);
        return replicas;
    }

    @Nullable
    Long findOperationCount(Replica replica) {
        ReplicaReport report = reportsByNode.get(replica.node());
        return report == null
                ? null
                : report.findOperationCount(replica.status().groupId());
    }

    public ReceiverSpace getReceiverSpace() {
        return new ReceiverSpace(reportsByNode);
    }

    public int getPartitionCount() {
        return replicasByPartition.size();
    }

    public SortedSet<Integer> getReportingNodes() {
        return reportingNodes;
    }

    /** Returns the nodes that answered, and those that a leader can reach. */
    public SortedSet<Integer> findLiveNodes() {
        var nodes = new TreeSet<>(reportingNodes);
        streamLeaders()
                .flatMap(leader -> leader.status().followers().stream())
                .filter(FollowerStatus::isReachable)
                .forEach(follower -> nodes.add(follower.nodeId()));
        return nodes;
    }

    public int countLeaderlessPartitions() {
        return getPartitionCount() - (int) streamLeaders().count();
    }

    public int countLeaderships(int node) {
        return (int) streamLeaders().filter(leader -> leader.node() == node).count();
    }

    /** Returns the number of partitions that list {@code node} as a member, or of which it still holds a replica. */
    public int countReplicas(int node) {
        return (int) IntStream.range(0, getPartitionCount())
                .filter(partition -> getMembership(partition).isMember(node)
                        || getReplicas(partition).stream().anyMatch(replica -> replica.node() == node))
                .count();
    }

    /** Returns the partitions of {@code nodes} that would have no quorum of up-to-date voters without them and {@code impairedNodes}. */
    public List<Integer> findPartitionsDependingOn(Set<Integer> nodes, Set<Integer> impairedNodes) {
        var excludedNodes = new TreeSet<>(nodes);
        excludedNodes.addAll(impairedNodes);
        return IntStream.range(0, getPartitionCount())
                .filter(partition -> !isMembershipKnown(partition, nodes)
                        || nodes.stream().anyMatch(getMembership(partition)::isVoter))
                .filter(partition -> findLeader(partition)
                        .filter(leader -> hasQuorumWithout(leader, excludedNodes))
                        .isEmpty())
                .boxed()
                .toList();
    }

    /** Without a leader, a replica's membership may be outdated, and only {@code nodes} can tell that they hold no replica. */
    private boolean isMembershipKnown(int partition, Set<Integer> nodes) {
        return findLeader(partition).isPresent()
                || (reportingNodes.containsAll(nodes)
                        && !getMembership(partition).equals(Membership.UNKNOWN)
                        && getReplicas(partition).stream().noneMatch(replica -> nodes.contains(replica.node())));
    }

    boolean hasMovingPartition() {
        return IntStream.range(0, getPartitionCount()).anyMatch(this::isMoving);
    }

    boolean isMoving(int partition) {
        Membership membership = getMembership(partition);
        return !membership.learners().isEmpty() || membership.voters().size() > InitialPlacement.REPLICA_COUNT;
    }

    List<Replica> getReplicas(int partition) {
        return replicasByPartition.get(partition);
    }

    /** Returns, of the leaders that have a quorum, the one with the highest term. */
    Optional<Replica> findLeader(int partition) {
        return getReplicas(partition).stream()
                .filter(replica -> replica.status().role() == GroupStatus.Role.LEADER
                        && replica.status().blockedCause() == BlockedCause.NONE)
                .max(Comparator.comparingLong(replica -> replica.status().term()));
    }

    Optional<Replica> findMostCompleteReplica(int partition) {
        return findMostCompleteReplica(partition, _ -> true);
    }

    Optional<Replica> findMostCompleteReplica(int partition, Predicate<GroupStatus> filter) {
        return getReplicas(partition).stream()
                .filter(replica -> filter.test(replica.status()))
                .max(Comparator.comparing(
                        Replica::status,
                        Comparator.comparing(GroupStatus::hasData)
                                .thenComparingLong(GroupStatus::historyId)
                                .thenComparingLong(GroupStatus::lastTerm)
                                .thenComparingLong(GroupStatus::lastIndex)
                                .thenComparingLong(GroupStatus::appliedIndex)));
    }

    Membership getMembership(int partition) {
        return findLeader(partition)
                .or(() -> findMostCompleteReplica(partition))
                .map(replica -> replica.status().membership())
                .orElse(Membership.UNKNOWN);
    }

    private Stream<Replica> streamLeaders() {
        return IntStream.range(0, getPartitionCount())
                .mapToObj(this::findLeader)
                .flatMap(Optional::stream);
    }

    private boolean hasQuorumWithout(Replica leader, Set<Integer> nodes) {
        Membership membership = leader.status().membership();
        Stream<Integer> followers = leader.status().followers().stream()
                .filter(FollowerStatus::isCaughtUp)
                .map(FollowerStatus::nodeId);
        List<Integer> remainingNodes = Stream.concat(Stream.of(leader.node()), followers)
                .filter(node -> !nodes.contains(node)
                        && hasReportedRecovery(node, leader.status().groupId()))
                .toList();
        return membership.isQuorum(remainingNodes::contains);
    }

    /** The leader's report shows neither how much of its log a follower has applied, nor whether it has since exited. */
    private boolean hasReportedRecovery(int node, int partition) {
        return getReplicas(partition).stream()
                .anyMatch(replica -> replica.node() == node && !replica.status().isRecovering());
    }
}
