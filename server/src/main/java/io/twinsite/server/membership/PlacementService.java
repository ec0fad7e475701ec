package io.twinsite.server.membership;

import io.twinsite.protocol.http.MemberState;
import io.twinsite.server.gateway.NodePoll;
import io.twinsite.server.gateway.Procedure;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.peer.RpcException;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.placement.PlacementCoordinator;
import io.twinsite.shard.placement.PlacementCoordinator.Plan;
import io.twinsite.shard.placement.PlacementCoordinator.SiteMember;
import java.time.Duration;
import java.util.ArrayList;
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

    record SalvageNotice(int node, boolean hasPendingFiles) {}

    /** {@code holders} are the nodes known to have pending files; {@code unreadableFiles} have the form NODE:PATH. */
    record SalvageReport(List<Integer> holders, List<String> unreadableFiles) {}

    private final NodeServices services;
    private final MemberRegistry registry;
    private final ReplicaControl control;
    private final PlacementCoordinator coordinator;
    private final Procedure<NodeId, Boolean> salvageQuery;
    private final Procedure<NodeId, Boolean> holderQuery;
    private final Procedure<SalvageNotice, Boolean> salvageNotice;
    private final Set<Integer> removedNodes = new HashSet<>();

    private final SalvageHolderStore salvageHolders;
    private final NodePoll<SalvageReport> salvagePoll;

    /** Whether this node has reopened its removal, and its replicas count as pending salvage. */
    private volatile boolean isRemovalReopened;

    private boolean hasAnnouncedSalvage;
    private boolean isChanging;
    private List<Integer> evacuatedNodes = List.of();

    PlacementService(NodeServices services, MemberRegistry registry, ReplicaControl control) {
        this.services = services;
        this.registry = registry;
        this.control = control;
        this.salvageHolders = new SalvageHolderStore(services.config().dataDirectory());
        this.salvagePoll = NodePoll.register(
                services,
                "membership.report_salvage",
                SalvageReport.class,
                SALVAGE_QUERY_TIMEOUT,
                this::createSalvageReport);
        this.salvageQuery = new Procedure<>(
                services, "membership.has_pending_salvage", NodeId.class, Boolean.class, _ -> hasPendingSalvage());
        this.holderQuery = new Procedure<>(
                services,
                "membership.confirm_pending_salvage",
                NodeId.class,
                Boolean.class,
                _ -> confirmPendingSalvage());
        this.salvageNotice =
                new Procedure<>(services, "membership.announce_salvage", SalvageNotice.class, Boolean.class, notice -> {
                    salvageHolders.recordNode(notice.node(), notice.hasPendingFiles());
                    return true;
                });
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

    /**
     * Makes this removed node leave again, and returns true, if it may hold the only copy of a write. A removal completes
     * without a node that is down, and only the leaders can tell whether its replicas need a salvage.
     */
    boolean reopenRemovalIfNeeded() {
        isRemovalReopened = true;
        if (!hasPendingSalvage()) {
            return false;
        }
        registry.reopenOwnRemoval();
        return true;
    }

    // The replicas come first, because their salvage creates the files.
    private boolean hasPendingSalvage() {
        return (isRemovalReopened && !isStaying(services.self().number()) && control.hasLocalReplicaWithData())
                || !services.storage().getSalvage().listPendingFiles().isEmpty();
    }

    /** Answers a node that lists this one as a holder. A reopened removal is listed even without files. */
    private boolean confirmPendingSalvage() {
        return hasPendingSalvage()
                || (!isRemovalReopened && !services.storage().getSalvage().tryReportMissingFiles());
    }

    private boolean isStaying(int node) {
        MemberTable.Entry entry = registry.getSiteEntries().get(node);
        return entry != null && MemberRoutes.isStaying(entry.state());
    }

    /** Tells the site's nodes of pending files, and of their end, because this node may stop before its removal starts. */
    void announceSalvage() {
        var notice = new SalvageNotice(services.self().number(), hasPendingSalvage());
        if (notice.hasPendingFiles() || hasAnnouncedSalvage) {
            hasAnnouncedSalvage = notice.hasPendingFiles();
            broadcastNotice(notice);
        }
    }

    /** Lets the removal of {@code node} complete without its files. A running node reports them again. */
    void acceptSalvageLoss(int node) {
        broadcastNotice(new SalvageNotice(node, false));
    }

    private void broadcastNotice(SalvageNotice notice) {
        var _ = ReplicaControl.callNodes(
                services.members().getNodeIds(services.self().site()),
                node -> salvageNotice.callNode(node, notice, SALVAGE_QUERY_TIMEOUT));
    }

    /** Asks the known holders again, because this node can miss a notice, and a restarted holder sends no last one. */
    void refreshSalvageHolders() {
        salvageHolders.listNodes().forEach(node -> querySalvage(holderQuery, node));
    }

    void storeSalvageHolders() {
        salvageHolders.storeChangedNodes();
    }

    /** Merges the reports of the site's nodes, because one that was down or not yet added has missed the notices. */
    SalvageReport collectSalvageReports() {
        var holders = new TreeSet<>(salvageHolders.listNodes());
        var unreadableFiles = new ArrayList<String>();
        for (SalvageReport report : salvagePoll
                .collectReports(services.members().getNodeIds(services.self().site()))
                .values()) {
            holders.addAll(report.holders());
            unreadableFiles.addAll(report.unreadableFiles());
        }
        return new SalvageReport(List.copyOf(holders), unreadableFiles);
    }

    private SalvageReport createSalvageReport() {
        return new SalvageReport(
                salvageHolders.listNodes(),
                services.storage().getSalvage().listUnreadableFiles().stream()
                        .map(file -> services.config().name() + ":" + file.path())
                        .toList());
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
                salvageHolders.recordNode(node, true);
            } else if (entry.state() == MemberState.LEAVING) {
                querySalvage(salvageQuery, node);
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
        if (entry == null || entry.state() != MemberState.LEAVING) {
            return false;
        }
        boolean isAnswerMissing = !querySalvage(salvageQuery, node);
        return isAnswerMissing || collectSalvageReports().holders().contains(node);
    }

    /** Returns false if the node got the query and has not answered. One that is down cannot be asked. */
    private boolean querySalvage(Procedure<NodeId, Boolean> query, int nodeNumber) {
        var node = new NodeId(services.self().site(), nodeNumber);
        if (!services.rpc().isConnected(node)) {
            return true;
        }
        try {
            boolean hasPendingFiles = query.callNode(node, node, SALVAGE_QUERY_TIMEOUT);
            if (salvageHolders.recordNode(nodeNumber, hasPendingFiles) && hasPendingFiles) {
                LOG.info("a removal waits until the node's salvage files are reinserted: node={}", node);
            }
            return true;
        } catch (RpcException exception) {
            return !exception.wasSent();
        }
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
            members.put(node, new SiteMember(entry.member().rack(), isLeaving));
        });
        return members;
    }
}
