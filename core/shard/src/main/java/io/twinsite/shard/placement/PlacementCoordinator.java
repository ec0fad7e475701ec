package io.twinsite.shard.placement;

import io.twinsite.model.NodeClock;
import io.twinsite.model.ReplicaLayout;
import io.twinsite.shard.placement.PlacementNode.Availability;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Decides when a site's placement is planned, which nodes are dead, and when a removal is complete. Every node runs one;
 * the node with the lowest number among those that it is connected to plans. Thread-safe.
 *
 * <p>The host calls {@link #pollPlanDue} every {@link #POLL_INTERVAL}. If that returns true, it collects the nodes'
 * reports, and executes the result of {@link #createPlan}.
 */
public final class PlacementCoordinator {
    public static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private static final long IDLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long LEADERLESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** An operator drains a node before a planned absence, after which it catches up from the others' logs. */
    private static final int DRAINED_DELAY_FACTOR = 12;

    /** A node in the site's member list. {@code isLeaving} stays true once it has been removed. */
    public record SiteMember(String rack, boolean isLeaving, boolean isDrained) {}

    /** The orders to execute, and the leaving nodes that no longer hold a replica. */
    public record Plan(List<PlacementOrder> orders, List<Integer> evacuatedNodes) {}

    private final int selfNumber;
    private final ReplicaLayout layout;
    private final long replacementDelayNanos;
    private final NodeClock clock;
    private final Supplier<SortedMap<Integer, SiteMember>> members;
    private final LoadHistory loadHistory = new LoadHistory();
    private final CancelledMoves cancelledMoves = new CancelledMoves();

    /** Kept on every node, so that a new coordinator does not restart the replacement delay. */
    private final Map<Integer, Long> lastContactNanosByNode = new HashMap<>();

    private SortedMap<Integer, PlacementNode> previousNodes = new TreeMap<>();
    private long nextPlanNanos;

    /** Leader counts are evened out only after replicas have moved, because that would undo the balancing by load. */
    private boolean haveReplicasMoved;

    public PlacementCoordinator(
            int selfNumber,
            ReplicaLayout layout,
            Duration replacementDelay,
            NodeClock clock,
            Supplier<SortedMap<Integer, SiteMember>> members) {
        this.selfNumber = selfNumber;
        this.layout = layout;
        this.replacementDelayNanos = TimeUnit.NANOSECONDS.convert(replacementDelay);
        this.clock = clock;
        this.members = members;
        this.nextPlanNanos = clock.getMonotonicNanos();
    }

    /** Returns whether this node must plan now. {@code connectedNodes} includes this node. */
    public synchronized boolean pollPlanDue(SortedSet<Integer> connectedNodes) {
        connectedNodes.forEach(this::recordLiveNode);
        SortedMap<Integer, PlacementNode> nodes = describeNodes(connectedNodes);
        boolean isDue = clock.getMonotonicNanos() - nextPlanNanos >= 0 || !nodes.equals(previousNodes);
        previousNodes = nodes;
        if (connectedNodes.isEmpty() || connectedNodes.first() != selfNumber) {
            loadHistory.clearSamples();
            cancelledMoves.clearMoves();
            haveReplicasMoved = false;
            return false;
        }
        return isDue;
    }

    public synchronized Plan createPlan(SiteReplicas replicas) {
        cancelledMoves.recordReports(replicas, clock.getMonotonicNanos());
        haveReplicasMoved |= replicas.hasMovingPartition();
        SortedMap<Integer, PlacementNode> nodes = describeReportedNodes(replicas);
        List<PlacementOrder> orders =
                PlacementPlanner.planOrders(replicas, nodes, layout, cancelledMoves, haveReplicasMoved);
        long nowNanos = clock.getMonotonicNanos();
        if (!orders.isEmpty() || replicas.countLeaderlessPartitions() > 0) {
            loadHistory.clearSamples();
            nextPlanNanos = nowNanos + (orders.isEmpty() ? LEADERLESS_INTERVAL_NANOS : 0);
            return new Plan(orders, List.of());
        }
        haveReplicasMoved = false;
        nextPlanNanos = nowNanos + IDLE_INTERVAL_NANOS;
        loadHistory.recordReports(replicas, nowNanos);
        return new Plan(balanceLoad(replicas), findEvacuatedNodes(replicas));
    }

    /** Returns the number of partitions whose replicas a plan would change now. */
    public synchronized int countChangingPartitions(SiteReplicas replicas) {
        return (int)
                PlacementPlanner.planOrders(
                                replicas, describeReportedNodes(replicas), layout, cancelledMoves, haveReplicasMoved)
                        .stream()
                        .map(PlacementOrder::partition)
                        .distinct()
                        .count();
    }

    private List<PlacementOrder> balanceLoad(SiteReplicas replicas) {
        if (!loadHistory.isComplete()) {
            return List.of();
        }
        List<Integer> reportingNodes = replicas.getReportingNodes().stream()
                .filter(node -> replicas.countReplicas(node) > 0)
                .toList();
        return LeaderBalancer.planOrders(replicas, reportingNodes, loadHistory.getSamples());
    }

    private List<Integer> findEvacuatedNodes(SiteReplicas replicas) {
        return members.get().entrySet().stream()
                .filter(entry -> entry.getValue().isLeaving() && replicas.countReplicas(entry.getKey()) == 0)
                .map(Map.Entry::getKey)
                .toList();
    }

    private SortedMap<Integer, PlacementNode> describeReportedNodes(SiteReplicas replicas) {
        // A node that only this one cannot reach is not dead.
        replicas.findLiveNodes().forEach(this::recordLiveNode);
        return describeNodes(replicas.getReportingNodes());
    }

    private SortedMap<Integer, PlacementNode> describeNodes(Set<Integer> reachableNodes) {
        var nodes = new TreeMap<Integer, PlacementNode>();
        members.get()
                .forEach((node, member) -> nodes.put(
                        node, new PlacementNode(member.rack(), getAvailability(node, member, reachableNodes))));
        return nodes;
    }

    private Availability getAvailability(int node, SiteMember member, Set<Integer> reachableNodes) {
        long nowNanos = clock.getMonotonicNanos();
        long absenceNanos = nowNanos - lastContactNanosByNode.computeIfAbsent(node, _ -> nowNanos);
        boolean isDead = absenceNanos / (member.isDrained() ? DRAINED_DELAY_FACTOR : 1) >= replacementDelayNanos;
        if (isDead || member.isLeaving()) {
            return Availability.EVACUATING;
        }
        return reachableNodes.contains(node) ? Availability.AVAILABLE : Availability.UNREACHABLE;
    }

    private void recordLiveNode(int node) {
        lastContactNanosByNode.put(node, clock.getMonotonicNanos());
    }
}
