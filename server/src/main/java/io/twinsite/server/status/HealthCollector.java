package io.twinsite.server.status;

import io.twinsite.model.Site;
import io.twinsite.protocol.http.Alert;
import io.twinsite.server.NodeServices;
import io.twinsite.server.gateway.NodePoll;
import io.twinsite.shard.NodeId;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Collects the {@link NodeHealth} of many nodes. */
public final class HealthCollector {
    private final NodeServices services;
    private final DiskProbe diskProbe;
    private final NodePoll<NodeHealth> poll;

    public HealthCollector(NodeServices services) {
        this.services = services;
        diskProbe = DiskProbe.forDirectory(services.config().dataDirectory());
        poll = NodePoll.register(
                services, "status.health", NodeHealth.class, StatusCollector.REPORT_TIMEOUT, this::measureLocalHealth);
    }

    /** Returns the numbers of this site's nodes whose disks are stalled. */
    public Set<Integer> findStalledNodes() {
        return poll.collectReports(services.members().getNodeIds(services.self().site())).entrySet().stream()
                .filter(entry -> entry.getValue().isDiskStalled())
                .map(entry -> entry.getKey().number())
                .collect(Collectors.toSet());
    }

    List<Alert> findAlerts(List<Site> sites) {
        return NodeHealth.findAlerts(poll.collectReports(services.members().getNodeIds(sites)));
    }

    NodeHealth measureLocalHealth() {
        List<NodeId> disconnectedPeers = services.members().getNodeIds().stream()
                .filter(node -> !services.rpc().isConnected(node))
                .toList();
        long probeMillis = diskProbe.measureStallMillis(NodeHealth.DISK_STALL_THRESHOLD);
        return new NodeHealth(Math.max(probeMillis, services.storage().getWalStallMillis()), disconnectedPeers);
    }
}
