package io.twinsite.server.status;

import io.twinsite.protocol.http.Alert;
import io.twinsite.shard.health.HealthStatus;
import io.twinsite.shard.peer.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;

/** The faults of a node that still answers. */
record HealthReport(HealthStatus status, List<NodeId> disconnectedPeers) {
    static final Duration DISK_STALL_THRESHOLD = Duration.ofSeconds(1);

    boolean isDiskStalled() {
        return status.syncAgeMillis() >= DISK_STALL_THRESHOLD.toMillis();
    }

    static List<Alert> findAlerts(NavigableMap<NodeId, HealthReport> healthByNode) {
        var alerts = new ArrayList<Alert>();
        healthByNode.forEach((node, health) -> {
            String site = node.site().getName();
            for (HealthStatus.Finding finding : health.status.findings()) {
                alerts.add(new Alert(
                        Alert.Cause.NODE_UNHEALTHY,
                        site,
                        "%s is unhealthy (%s), and hands over its leaderships; %s"
                                .formatted(node, finding.reason().getLabel(), finding.description())));
            }
            if (health.isDiskStalled()) {
                alerts.add(new Alert(
                        Alert.Cause.DISK_STALLED,
                        site,
                        "the disk of %s does not complete a sync: stall_ms=%d"
                                .formatted(node, health.status.syncAgeMillis())));
            }
            List<NodeId> runningPeers = health.disconnectedPeers.stream()
                    .filter(healthByNode::containsKey)
                    .toList();
            if (!runningPeers.isEmpty()) {
                alerts.add(new Alert(
                        Alert.Cause.PEER_UNREACHABLE,
                        site,
                        "%s has no connection to nodes that are running: node_count=%d, first_node=%s"
                                .formatted(node, runningPeers.size(), runningPeers.getFirst())));
            }
        });
        return alerts;
    }
}
