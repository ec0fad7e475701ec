package io.twinsite.server.status;

import io.twinsite.model.Site;
import io.twinsite.server.gateway.NodePoll;
import io.twinsite.server.node.NodeServices;
import io.twinsite.shard.health.HealthStatus;
import io.twinsite.shard.peer.NodeId;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.stream.Collectors;

/** Collects the {@link HealthReport} of many nodes. */
public final class HealthCollector {
    private final NodeServices services;

    private final NodePoll<HealthReport> poll;

    public HealthCollector(NodeServices services) {
        this.services = services;

        poll = NodePoll.register(
                services,
                "status.health",
                HealthReport.class,
                StatusCollector.REPORT_TIMEOUT,
                this::measureLocalHealth);
    }

    /** Returns the numbers of this site's nodes whose disks are stalled. */
    public Set<Integer> findStalledNodes() {
        return poll.collectReports(services.members().getNodeIds(services.self().site())).entrySet().stream()
                .filter(entry -> entry.getValue().isDiskStalled())
                .map(entry -> entry.getKey().number())
                .collect(Collectors.toSet());
    }

    NavigableMap<NodeId, HealthReport> collectReports(List<Site> sites) {
        return poll.collectReports(services.members().getNodeIds(sites));
    }

    HealthReport measureLocalHealth() {
        HealthStatus status = services.health().getHealth().getStatus();
        List<NodeId> disconnectedPeers = services.members().getNodeIds().stream()
                .filter(node -> !services.rpc().isConnected(node)
                        || status.unreachableNodes().contains(node))
                .toList();
        return new HealthReport(status, disconnectedPeers);
    }
}
