package io.twinsite.server.membership;

import io.twinsite.protocol.http.MemberState;
import io.twinsite.server.node.NodeServices;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.placement.PlacementCoordinator;
import io.twinsite.shard.placement.PlacementCoordinator.Plan;
import io.twinsite.shard.placement.PlacementCoordinator.SiteMember;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Performs the calls to other nodes for this node's {@link PlacementCoordinator}. */
final class PlacementService {
    private static final Logger LOG = LoggerFactory.getLogger(PlacementService.class);

    private final NodeServices services;
    private final MemberRegistry registry;
    private final ReplicaControl control;
    private final PlacementCoordinator coordinator;
    private final SalvageNodes salvageNodes;
    private final Set<Integer> removedNodes = new HashSet<>();
    private boolean isChanging;
    private List<Integer> evacuatedNodes = List.of();

    PlacementService(
            NodeServices services, MemberRegistry registry, ReplicaControl control, SalvageNodes salvageNodes) {
        this.services = services;
        this.registry = registry;
        this.control = control;
        this.salvageNodes = salvageNodes;
        this.coordinator = new PlacementCoordinator(
                services.self().number(),
                services.config().getReplicaLayout(),
                services.config().tuning().deadNodeReplacementDelay(),
                services.clock(),
                this::describeMembers);
    }

    SalvageNodes getSalvageNodes() {
        return salvageNodes;
    }

    PlacementCoordinator getCoordinator() {
        return coordinator;
    }

    boolean hasQueuedWrites(int node) {
        return services.leaders().getRetainedNodes().containsNode(node);
    }

    void executePlanIfDue() {
        queryLeavingNodes();
        SortedSet<Integer> connectedNodes = services
                .members()
                .getNodeIds(services.self().site())
                .stream()
                .filter(services.rpc()::isConnected)
                .map(NodeId::number)
                .collect(Collectors.toCollection(TreeSet::new));
        if (!coordinator.pollPlanDue(connectedNodes)) {
            completeRemovals();
            return;
        }
        Plan plan = coordinator.createPlan(control.collectReplicas());
        if (isChanging == plan.orders().isEmpty()) {
            isChanging = !isChanging;
            LOG.info("placement {}", isChanging ? "is changing" : "has settled");
        }
        control.executeOrders(plan.orders()).forEach(error -> LOG.warn("a placement step will be repeated: {}", error));
        evacuatedNodes = plan.evacuatedNodes();
        completeRemovals();
    }

    /** Runs on every node, because the coordinator can change while a leaving node restarts. */
    private void queryLeavingNodes() {
        registry.getSiteEntries().forEach((node, entry) -> {
            if (entry.state() == MemberState.REMOVED) {
                removedNodes.add(node);
            } else if (removedNodes.remove(node) && entry.state() == MemberState.LEAVING) {
                // Only a node that may need a salvage reopens its removal, and it is not connected yet.
                salvageNodes.addNode(node);
            } else if (entry.state() == MemberState.LEAVING) {
                salvageNodes.queryNode(node);
            }
        });
    }

    // Peers and SDKs disconnect from a removed node, so its removal waits until it has answered its queued writes.
    private void completeRemovals() {
        var nodesByRetention = evacuatedNodes.stream()
                .collect(Collectors.partitioningBy(node -> hasQueuedWrites(node) || mayHavePendingSalvage(node)));
        nodesByRetention.getOrDefault(false, List.of()).forEach(this::completeRemoval);
        evacuatedNodes = nodesByRetention.getOrDefault(true, List.of());
    }

    /** A removed node exits, and its salvage files may hold the only copy of a write. */
    private boolean mayHavePendingSalvage(int node) {
        MemberTable.Entry entry = registry.getSiteEntries().get(node);
        return entry != null && entry.state() == MemberState.LEAVING && salvageNodes.mayHavePendingSalvage(node);
    }

    private void completeRemoval(int node) {
        MemberTable.Entry entry = registry.getSiteEntries().get(node);
        if (entry != null && entry.state() == MemberState.LEAVING) {
            // The smallest possible version lets a concurrent add-node win.
            registry.mergeEntries(
                    List.of(new MemberTable.Entry(entry.member(), MemberState.REMOVED, entry.version() + 1)));
            removedNodes.add(node);
        }
    }

    private SortedMap<Integer, SiteMember> describeMembers() {
        var members = new TreeMap<Integer, SiteMember>();
        registry.getSiteEntries().forEach((node, entry) -> {
            boolean isLeaving = entry.state() == MemberState.LEAVING || entry.state() == MemberState.REMOVED;
            members.put(node, new SiteMember(entry.member().rack(), isLeaving, entry.state() == MemberState.DRAINED));
        });
        return members;
    }
}
