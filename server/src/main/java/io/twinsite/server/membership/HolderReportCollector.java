package io.twinsite.server.membership;

import io.twinsite.protocol.http.MemberState;
import io.twinsite.raft.Membership;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.gateway.NodePoll;
import io.twinsite.server.node.NodeServices;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.placement.PossibleHolders;
import io.twinsite.shard.placement.SiteReplicas;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Supplies {@link PossibleHolders} with the replica reports of this site's members. A node with an empty disk knows only
 * the initial members, so it first needs the member tables of those that report, and of a majority of the other site.
 */
final class HolderReportCollector {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final NodeServices services;
    private final MemberRegistry registry;
    private final MemberExchange exchange;
    private final ReplicaControl control;
    private final PossibleHolders holders;
    private final EmptyPartitionStarter starter;
    private final AtomicBoolean isLocalTableTrusted = new AtomicBoolean();
    private final NodePoll<Boolean> override;

    HolderReportCollector(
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
        this.holders = new PossibleHolders(services.clock(), listSiteMembers());
        this.override = NodePoll.register(
                services,
                "membership.trust_local_table",
                Boolean.class,
                TIMEOUT,
                () -> isLocalTableTrusted.getAndSet(true));
    }

    /** Call it after the shards have opened, and before they connect to other nodes. */
    void attachToShards() {
        Blocking.awaitResult(services.shards().updateAllShards(shard -> shard.setHolderFinder(holders::findNodes)));
    }

    void trustLocalMemberTable() {
        var _ = override.collectReports(
                services.members().getNodeIds(services.self().site()));
    }

    void collectIfRequested() {
        boolean isRequested = holders.pollRequest() || starter.hasLeaderlessPartition();
        if (!isRequested || !(isLocalTableTrusted.get() || hasPeerSiteTable())) {
            return;
        }
        SiteReplicas replicas = control.collectReplicas();
        if (replicas.getReportingNodes().stream()
                .allMatch(node ->
                        exchange.hasMergedTableOf(new NodeId(services.self().site(), node)))) {
            holders.recordReports(listSiteMembers(), replicas);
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
