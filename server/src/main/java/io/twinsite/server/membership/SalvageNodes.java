package io.twinsite.server.membership;

import io.twinsite.server.gateway.NodePoll;
import io.twinsite.server.gateway.Procedure;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.node.SalvageDirectory;
import io.twinsite.server.peer.RpcException;
import io.twinsite.shard.peer.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks the pending salvage files of this site's nodes, which may hold the only copy of a write. The other nodes list a
 * file until its node has reinserted it, or has stored a loss report. A node that leaves passes its loss reports on.
 */
final class SalvageNodes {
    private static final Logger LOG = LoggerFactory.getLogger(SalvageNodes.class);
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(1);

    record Notice(int node, List<String> fileNames) {}

    /** {@code isLeaving} is the caller's view of the node, which an emptied node may not share yet. */
    record Query(List<String> fileNames, boolean isLeaving) {}

    /** {@code isRetained} means that the node has replicas or loss reports to hand over before its removal. */
    record Answer(List<String> pendingFiles, boolean isRetained) {}

    /** {@code nodeNumbers} are the nodes known to have pending files; {@code unreadableFiles} have the form NODE:PATH. */
    record Report(List<Integer> nodeNumbers, List<String> unreadableFiles) {}

    private final NodeServices services;
    private final MemberRegistry registry;
    private final ReplicaControl control;
    private final SalvageNodeStore store;
    private final NodePoll<Report> reportPoll;
    private final Procedure<Query, Answer> fileQuery;
    private final Procedure<Notice, Boolean> fileNotice;
    private final Procedure<Integer, Boolean> lossAcceptance;
    private final Procedure<Integer, Boolean> lossReportTransfer;

    /** Whether this node has reopened its removal, and its replicas count as pending salvage. */
    private volatile boolean isRemovalReopened;

    SalvageNodes(NodeServices services, MemberRegistry registry, ReplicaControl control) {
        this.services = services;
        this.registry = registry;
        this.control = control;
        this.store = new SalvageNodeStore(services.config().dataDirectory());
        this.reportPoll = NodePoll.register(
                services, "membership.report_salvage", Report.class, QUERY_TIMEOUT, this::createReport);
        this.fileQuery =
                new Procedure<>(services, "membership.query_salvage", Query.class, Answer.class, this::answerQuery);
        this.fileNotice =
                new Procedure<>(services, "membership.announce_salvage", Notice.class, Boolean.class, notice -> {
                    store.addFiles(notice.node(), notice.fileNames());
                    return true;
                });
        this.lossAcceptance =
                new Procedure<>(services, "membership.accept_salvage_loss", Integer.class, Boolean.class, node -> {
                    store.removeNode(node);
                    return true;
                });
        this.lossReportTransfer = new Procedure<>(
                services,
                "membership.transfer_loss_report",
                Integer.class,
                Boolean.class,
                node -> getSalvage().tryAdoptLossReport(getNodeId(node).toString()));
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

    /** Tells the site's nodes of pending files, because this node may stop before its removal starts. */
    void announceFiles() {
        if (hasPendingSalvage()) {
            callSiteNodes(
                    fileNotice,
                    new Notice(services.self().number(), getSalvage().confirmFiles(List.of())));
        }
    }

    /** Keeps the alert about missing files at the site, if this node is leaving it. */
    void transferLossReports() {
        int self = services.self().number();
        List<String> reportNames = getSalvage().listLossReports();
        if (isStaying(self) || reportNames.isEmpty()) {
            return;
        }
        registry.getSiteEntries().keySet().stream()
                .filter(node -> isStaying(node) && services.rpc().isConnected(getNodeId(node)))
                .findFirst()
                .ifPresent(node -> {
                    try {
                        if (lossReportTransfer.callNode(getNodeId(node), self, QUERY_TIMEOUT)) {
                            reportNames.forEach(getSalvage()::deleteLossReport);
                        }
                    } catch (RpcException exception) {
                        LOG.warn("the transfer of a loss report will be repeated: {}", exception.getMessage());
                    }
                });
    }

    /** Lists a node that has reopened its removal, and is not connected yet. */
    void addNode(int node) {
        store.addFiles(node, List.of());
    }

    /** Lets the removal of {@code node} complete without its files. A running node reports them again. */
    void acceptLoss(int node) {
        callSiteNodes(lossAcceptance, node);
    }

    void queryNodes() {
        store.listNodes().forEach(this::queryNode);
    }

    void storeNodes() {
        store.storeChangedNodes();
    }

    /** Returns whether the removal of {@code node} must wait. */
    boolean mayHavePendingSalvage(int node) {
        // The query comes last, because another node's query can replace a listed file by a loss report.
        boolean isListed = collectReports().nodeNumbers().contains(node);
        return !queryNode(node) || isListed || store.listNodes().contains(node);
    }

    /** Returns false if the node got the query and has not answered. One that is down cannot be asked. */
    boolean queryNode(int node) {
        if (!services.rpc().isConnected(getNodeId(node))) {
            return true;
        }
        try {
            boolean wasListed = store.listNodes().contains(node);
            var query = new Query(store.listFiles(node), !isStaying(node));
            Answer answer = fileQuery.callNode(getNodeId(node), query, QUERY_TIMEOUT);
            store.replaceFiles(node, query.fileNames(), answer.pendingFiles(), answer.isRetained());
            if (!wasListed && !answer.pendingFiles().isEmpty()) {
                LOG.info("a removal waits until the node's salvage files are reinserted: node={}", getNodeId(node));
            }
            return true;
        } catch (RpcException exception) {
            return !exception.wasSent();
        }
    }

    /** Merges the reports of the site's nodes, because one that was down or not yet added has missed the notices. */
    Report collectReports() {
        var nodeNumbers = new TreeSet<>(store.listNodes());
        var unreadableFiles = new ArrayList<String>();
        for (Report report : reportPoll.collectReports(listSiteNodes()).values()) {
            nodeNumbers.addAll(report.nodeNumbers());
            unreadableFiles.addAll(report.unreadableFiles());
        }
        return new Report(List.copyOf(nodeNumbers), unreadableFiles);
    }

    private Report createReport() {
        return new Report(
                store.listNodes(),
                getSalvage().listUnreadableFiles().stream()
                        .map(file -> services.config().name() + ":" + file.path())
                        .toList());
    }

    private boolean hasPendingSalvage() {
        Answer answer =
                answerQuery(new Query(List.of(), !isStaying(services.self().number())));
        return answer.isRetained() || !answer.pendingFiles().isEmpty();
    }

    // The order matters: the salvage of a replica creates files, and a missing file creates a loss report.
    private Answer answerQuery(Query query) {
        boolean hasReplicas =
                isRemovalReopened && !isStaying(services.self().number()) && control.hasLocalReplicaWithData();
        List<String> pendingFiles = getSalvage().confirmFiles(query.fileNames());
        return new Answer(
                pendingFiles,
                hasReplicas
                        || (query.isLeaving() && !getSalvage().listLossReports().isEmpty()));
    }

    private SalvageDirectory getSalvage() {
        return services.storage().getSalvage();
    }

    private boolean isStaying(int node) {
        MemberTable.Entry entry = registry.getSiteEntries().get(node);
        return entry != null && MemberRoutes.isStaying(entry.state());
    }

    private <A> void callSiteNodes(Procedure<A, Boolean> procedure, A argument) {
        var _ = ReplicaControl.callNodes(listSiteNodes(), node -> procedure.callNode(node, argument, QUERY_TIMEOUT));
    }

    private List<NodeId> listSiteNodes() {
        return services.members().getNodeIds(services.self().site());
    }

    private NodeId getNodeId(int node) {
        return new NodeId(services.self().site(), node);
    }
}
