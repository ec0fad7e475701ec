package io.twinsite.server.membership;

import io.twinsite.protocol.http.MemberState;
import io.twinsite.server.NodeServices;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.gateway.Deadline;
import io.twinsite.shard.NodeId;
import io.twinsite.shard.placement.PossibleHolders;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Supplies {@link PossibleHolders} with the replica reports of this site's members. */
final class HolderReportCollector {
    /** Without the other site, the added nodes of this site have this long to connect and send the member table. */
    private static final Duration MEMBER_TABLE_TIMEOUT = Duration.ofSeconds(5);

    private final NodeServices services;
    private final MemberRegistry registry;
    private final MemberExchange exchange;
    private final ReplicaControl control;
    private final PossibleHolders holders;
    private final Deadline memberTableDeadline = Deadline.fromNow(MEMBER_TABLE_TIMEOUT);
    private boolean isMemberTableKnown;

    /** Must be created after the shards have opened, and before they connect to other nodes. */
    HolderReportCollector(
            NodeServices services, MemberRegistry registry, MemberExchange exchange, ReplicaControl control) {
        this.services = services;
        this.registry = registry;
        this.exchange = exchange;
        this.control = control;
        this.holders = new PossibleHolders(services.clock(), listSiteMembers());
        Blocking.awaitResult(services.shards().updateAllShards(shard -> shard.setHolderFinder(holders::findNodes)));
    }

    void collectIfRequested() {
        if (holders.pollRequest() && fetchMemberTable()) {
            holders.recordReports(listSiteMembers(), control.collectReplicas());
        }
    }

    // A node with an empty disk knows only the initial members.
    private boolean fetchMemberTable() {
        isMemberTableKnown = isMemberTableKnown
                || services.members().getNodeIds(services.self().site().getPeer()).stream()
                        .filter(services.rpc()::isConnected)
                        .anyMatch(exchange::tryExchange)
                || memberTableDeadline.hasExpired();
        return isMemberTableKnown;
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
