package io.twinsite.server.membership;

import io.twinsite.protocol.http.MemberState;
import io.twinsite.server.NodeServices;
import io.twinsite.server.gateway.Deadline;
import io.twinsite.shard.NodeId;
import io.twinsite.shard.placement.PlacementNode;
import io.twinsite.shard.placement.PlacementOrder;
import io.twinsite.shard.placement.PlacementPlanner;
import io.twinsite.shard.placement.SiteReplicas;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link PlacementPlanner} while this node has the lowest number among the connected nodes of its site. */
final class PlacementCoordinator {
    private static final Logger LOG = LoggerFactory.getLogger(PlacementCoordinator.class);
    private static final Duration IDLE_INTERVAL = Duration.ofSeconds(10);
    private static final Duration LEADERLESS_INTERVAL = Duration.ofSeconds(1);

    private final NodeServices services;
    private final MemberRegistry registry;
    private final ReplicaControl control;

    /** Kept on every node, so that a new coordinator does not restart the replacement delay. */
    private final Map<Integer, Deadline> replacementDeadlines = new ConcurrentHashMap<>();

    private SortedMap<Integer, PlacementNode> previousNodes = new TreeMap<>();
    private volatile Deadline nextPlan = Deadline.fromNow(Duration.ZERO);
    private boolean isChanging;

    PlacementCoordinator(NodeServices services, MemberRegistry registry, ReplicaControl control) {
        this.services = services;
        this.registry = registry;
        this.control = control;
    }

    /** Plans if a node's availability changed, a move is under way or the idle interval has passed. */
    void runIfDue() {
        SortedSet<Integer> connectedNodes = services
                .members()
                .getNodeIds(services.self().site())
                .stream()
                .filter(services.rpc()::isConnected)
                .map(NodeId::number)
                .collect(Collectors.toCollection(TreeSet::new));
        connectedNodes.forEach(this::recordLiveNode);
        SortedMap<Integer, PlacementNode> nodes = describeNodes(connectedNodes);
        boolean isDue = nextPlan.hasExpired() || !nodes.equals(previousNodes);
        previousNodes = nodes;
        if (isDue
                && !connectedNodes.isEmpty()
                && connectedNodes.first() == services.self().number()) {
            executePlan();
        }
    }

    List<PlacementOrder> planOrders(SiteReplicas replicas) {
        // A node that only this one cannot reach is not dead.
        replicas.findLiveNodes().forEach(this::recordLiveNode);
        return PlacementPlanner.planOrders(replicas, describeNodes(replicas.getReportingNodes()));
    }

    private void executePlan() {
        SiteReplicas replicas = control.collectReplicas();
        List<PlacementOrder> orders = planOrders(replicas);
        if (isChanging == orders.isEmpty()) {
            isChanging = !isChanging;
            LOG.info("placement {}", isChanging ? "is changing" : "has settled");
        }
        control.executeOrders(orders).forEach(error -> LOG.warn("a placement step will be repeated: {}", error));
        if (isChanging) {
            nextPlan = Deadline.fromNow(Duration.ZERO);
        } else if (replicas.countLeaderlessPartitions() > 0) {
            nextPlan = Deadline.fromNow(LEADERLESS_INTERVAL);
        } else {
            nextPlan = Deadline.fromNow(IDLE_INTERVAL);
            completeRemovals(replicas);
        }
    }

    private void completeRemovals(SiteReplicas replicas) {
        registry.getSiteEntries().forEach((node, entry) -> {
            if (entry.state() == MemberState.LEAVING && replicas.countReplicas(node) == 0) {
                // The smallest possible version lets a concurrent add-node win.
                registry.mergeEntries(
                        List.of(new MemberTable.Entry(entry.member(), MemberState.REMOVED, entry.version() + 1)));
            }
        });
    }

    private SortedMap<Integer, PlacementNode> describeNodes(Set<Integer> reachableNodes) {
        var nodes = new TreeMap<Integer, PlacementNode>();
        registry.getSiteEntries()
                .forEach((node, entry) -> nodes.put(
                        node,
                        new PlacementNode(
                                entry.member().rack(), getAvailability(node, entry.state(), reachableNodes))));
        return nodes;
    }

    private PlacementNode.Availability getAvailability(int node, MemberState state, Set<Integer> reachableNodes) {
        boolean isDead = replacementDeadlines
                .computeIfAbsent(node, _ -> createReplacementDeadline())
                .hasExpired();
        if (isDead || state == MemberState.LEAVING || state == MemberState.REMOVED) {
            return PlacementNode.Availability.EVACUATING;
        }
        return reachableNodes.contains(node)
                ? PlacementNode.Availability.AVAILABLE
                : PlacementNode.Availability.UNREACHABLE;
    }

    private void recordLiveNode(int node) {
        replacementDeadlines.put(node, createReplacementDeadline());
    }

    private Deadline createReplacementDeadline() {
        return Deadline.fromNow(services.config().tuning().deadNodeReplacementDelay());
    }
}
