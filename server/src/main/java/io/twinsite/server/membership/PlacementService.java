package io.twinsite.server.membership;

import io.twinsite.model.ClusterVersion;
import io.twinsite.protocol.http.MemberState;
import io.twinsite.server.gateway.Procedure;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.peer.RpcException;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.placement.PlacementCoordinator;
import io.twinsite.shard.placement.PlacementCoordinator.Plan;
import io.twinsite.shard.placement.PlacementCoordinator.SiteMember;
import java.time.Duration;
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
    private static final Duration SALVAGE_QUERY_TIMEOUT = Duration.ofSeconds(1);

    private final NodeServices services;
    private final MemberRegistry registry;
    private final ReplicaControl control;
    private final PlacementCoordinator coordinator;
    private final Procedure<NodeId, Boolean> salvageQuery;
    private final Set<Integer> loggedSalvageNodes = new HashSet<>();
    private boolean isChanging;
    private List<Integer> evacuatedNodes = List.of();

    PlacementService(NodeServices services, MemberRegistry registry, ReplicaControl control) {
        this.services = services;
        this.registry = registry;
        this.control = control;
        this.salvageQuery = new Procedure<>(
                services,
                "membership.has_pending_salvage",
                NodeId.class,
                Boolean.class,
                _ -> !services.storage().getSalvage().listPendingFiles().isEmpty());
        this.coordinator = new PlacementCoordinator(
                services.self().number(),
                services.config().getReplicaLayout(),
                services.config().tuning().deadNodeReplacementDelay(),
                services.clock(),
                this::describeMembers);
    }

    PlacementCoordinator getCoordinator() {
        return coordinator;
    }

    void executePlanIfDue() {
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

    // Peers and SDKs disconnect from a removed node, so its removal waits until it has answered its queued writes.
    private void completeRemovals() {
        var nodesByRetention = evacuatedNodes.stream()
                .collect(Collectors.partitioningBy(node ->
                        services.leaders().getRetainedNodes().containsNode(node) || mayHavePendingSalvage(node)));
        nodesByRetention.getOrDefault(false, List.of()).forEach(this::completeRemoval);
        evacuatedNodes = nodesByRetention.getOrDefault(true, List.of());
    }

    /** A removed node exits, and its salvage files may hold the only copy of a write. A node that is down cannot be asked. */
    private boolean mayHavePendingSalvage(int nodeNumber) {
        var node = new NodeId(services.self().site(), nodeNumber);
        MemberTable.Entry entry = registry.getSiteEntries().get(nodeNumber);
        if (entry == null
                || entry.state() != MemberState.LEAVING
                || !services.rpc().isConnected(node)
                || !services.storage().getClusterVersion().isActive(ClusterVersion.V3)) {
            return false;
        }
        try {
            boolean hasPendingFiles = salvageQuery.callNode(node, node, SALVAGE_QUERY_TIMEOUT);
            if (hasPendingFiles && loggedSalvageNodes.add(nodeNumber)) {
                LOG.info("a removal waits until the node's salvage files are reinserted: node={}", node);
            }
            return hasPendingFiles;
        } catch (RpcException _) {
            return true;
        }
    }

    private void completeRemoval(int node) {
        MemberTable.Entry entry = registry.getSiteEntries().get(node);
        if (entry != null && entry.state() == MemberState.LEAVING) {
            // The smallest possible version lets a concurrent add-node win.
            registry.mergeEntries(
                    List.of(new MemberTable.Entry(entry.member(), MemberState.REMOVED, entry.version() + 1)));
        }
    }

    private SortedMap<Integer, SiteMember> describeMembers() {
        var members = new TreeMap<Integer, SiteMember>();
        registry.getSiteEntries().forEach((node, entry) -> {
            boolean isLeaving = entry.state() == MemberState.LEAVING || entry.state() == MemberState.REMOVED;
            members.put(node, new SiteMember(entry.member().rack(), isLeaving));
        });
        return members;
    }
}
