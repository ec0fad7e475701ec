package io.twinsite.shard.health;

import io.twinsite.shard.peer.NodeId;
import java.util.List;

/**
 * The result of a node's latest health check.
 *
 * @param findings empty if the node is healthy
 * @param syncAgeMillis the age of the oldest unfinished sync
 * @param unreachableNodes the nodes of either site that do not answer probes
 */
public record HealthStatus(
        List<Finding> findings, Latencies latencies, long syncAgeMillis, List<NodeId> unreachableNodes) {
    public static final HealthStatus INITIAL = new HealthStatus(List.of(), Latencies.ZERO, 0, List.of());

    /** {@code description} states the latest observation that showed {@code reason}. */
    public record Finding(HealthReason reason, String description) {}

    public boolean hasReason(HealthReason reason) {
        return findings.stream().anyMatch(finding -> finding.reason() == reason);
    }
}
