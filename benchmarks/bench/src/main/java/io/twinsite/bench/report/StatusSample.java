package io.twinsite.bench.report;

import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.http.Alert;
import io.twinsite.protocol.http.ClusterStatus;
import io.twinsite.protocol.http.NodeStatus;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One answer of {@code /v1/status}.
 *
 * @param offsetMillis the time of the request, from the start of the timeline
 * @param leaderCounts by node name, without the unreachable nodes
 */
public record StatusSample(long offsetMillis, Map<String, Integer> leaderCounts, List<Alert> alerts) {
    public static StatusSample fromStatus(long offsetMillis, ClusterStatus status) {
        var leaderCounts = new LinkedHashMap<String, Integer>();
        status.sites().stream()
                .flatMap(site -> site.nodes().stream())
                .filter(NodeStatus::reachable)
                .forEach(node -> leaderCounts.put(node.name(), node.leaderCount()));
        return new StatusSample(offsetMillis, leaderCounts, status.alerts());
    }

    int getLeaderCount(String node) {
        return leaderCounts.getOrDefault(node, 0);
    }

    /** Returns the number of partitions that the other nodes of the site of {@code node} lead. */
    int sumPeerLeaderCounts(String node) {
        String site = NodeName.parse(node).site();
        return leaderCounts.keySet().stream()
                .filter(peer ->
                        !peer.equals(node) && NodeName.parse(peer).site().equals(site))
                .mapToInt(this::getLeaderCount)
                .sum();
    }

    /** Returns the alert that calls {@code node} unhealthy or unreachable. */
    Optional<Alert> findAlert(String node) {
        return alerts.stream()
                .filter(alert ->
                        alert.cause() == Alert.Cause.NODE_UNHEALTHY || alert.cause() == Alert.Cause.NODE_UNREACHABLE)
                .filter(alert -> alert.message().startsWith(node + " "))
                .findFirst();
    }
}
