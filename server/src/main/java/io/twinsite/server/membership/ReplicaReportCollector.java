package io.twinsite.server.membership;

import io.twinsite.protocol.http.MemberState;
import io.twinsite.raft.Membership;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.gateway.NodePoll;
import io.twinsite.server.node.NodeServices;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.placement.PossibleReplicaNodes;
import io.twinsite.shard.placement.SiteReplicas;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Supplies {@link PossibleReplicaNodes} with the replica reports of this site's members. A node with an empty disk knows only
 * the initial members, so it first needs the member tables of those that report, and of a majority of the other site.
 */
final class ReplicaReportCollector {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final NodeServices services;
    private final MemberRegistry registry;
    private final MemberExchange exchange;
    private final ReplicaControl control;
    private final PossibleReplicaNodes possibleNodes;
    private final EmptyPartitionStarter starter;
    private final AtomicBoolean isLocalTableTrusted = new AtomicBoolean();
    private final NodePoll<Boolean> override;

    ReplicaReportCollector(
            NodeServices services,
            MemberRegistry registry,
            MemberExchange exchange,
            ReplicaControl control,
            List<Membership> initialMemberships) {
        this.services = services;
        this.registry = registry;
        this.exchange = exchange;
        this.control = control;
        this.starter = new EmptyPartitionStarter(services, registry, control, initialMemberships);
        this.possibleNodes = new PossibleReplicaNodes(services.clock(), listSiteMembers());
        this.override = NodePoll.register(
                services,
                "membership.trust_local_table",
                Boolean.class,
                TIMEOUT,
                () -> isLocalTableTrusted.getAndSet(true));
    }

    /** Call it after the shards have opened, and before they connect to other nodes. */
    void attachToShards() {
        Blocking.awaitResult(
                services.shards().updateAllShards(shard -> shard.setReplicaNodeFinder(possibleNodes::findNodes)));
    }

    void trustLocalMemberTable() {
        var _ = override.collectReports(
                services.members().getNodeIds(services.self().site()));
    }

    void collectIfRequested() {
        boolean isRequested = possibleNodes.pollRequest() || starter.hasLeaderlessPartition();
        if (!isRequested || !(isLocalTableTrusted.get() || hasPeerSiteTable())) {
            return;
        }
        SiteReplicas replicas = control.collectReplicas();
        if (replicas.getReportingNodes().stream()
                .allMatch(node ->
                        exchange.hasMergedTableOf(new NodeId(services.self().site(), node)))) {
            possibleNodes.recordReports(listSiteMembers(), replicas);
            if (replicas.getReportingNodes().containsAll(listSiteMembers())) {
                starter.startEmptyPartitions(replicas);
            }
        }
    }

    private boolean hasPeerSiteTable() {
        List<NodeId> nodes =
                services.members().getNodeIds(services.self().site().getPeer());
        return nodes.stream().filter(exchange::hasMergedTableOf).count() > nodes.size() / 2;
    }

    private List<Integer> listSiteMembers() {
        return registry.getEntries().entrySet().stream()
                .filter(entry -> entry.getKey().site() == services.self().site()
                        && entry.getValue().state() != MemberState.REMOVED)
                .map(Map.Entry::getKey)
                .map(NodeId::number)
                .toList();
    }
}
