package io.twinsite.server.status;

import io.twinsite.protocol.http.Alert.Cause;
import io.twinsite.protocol.http.PartitionSummary;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;

/** The alerts about partitions that do not serve, or that serve with fewer replicas. */
final class PartitionAlerts {
    private PartitionAlerts() {}

    static void addAlerts(SiteReport site, SiteAlerts alerts) {
        var partitionsByProblem = new LinkedHashMap<String, List<Integer>>();
        for (PartitionSummary summary : site.summarizePartitions()) {
            if (summary.leader() == null && !site.isWaiting(summary.partition())) {
                partitionsByProblem
                        .computeIfAbsent(summary.problem(), _ -> new ArrayList<>())
                        .add(summary.partition());
            }
        }
        partitionsByProblem.forEach((problem, partitions) -> alerts.addPartitionAlert(
                site.isBlocked(partitions.getFirst()) ? Cause.PARTITION_BLOCKED : Cause.PARTITION_LEADERLESS,
                "partitions have no leader, because " + problem,
                partitions));
        alerts.addPartitionAlert(
                Cause.PARTITION_WAITING,
                "partitions started empty, and refuse requests until they have the documents of "
                        + site.getSite().getPeer().getName(),
                site.listWaitingPartitions());
        alerts.addPartitionAlert(
                Cause.PARTITION_WAITING,
                "partitions have lost recent writes, and refuse reads until they have a leader at "
                        + site.getSite().getPeer().getName(),
                site.listPartitionsAwaitingPeerLeader());
        for (NodeReport node : site.getNodeReports()) {
            int replicaCount = node.toNodeStatus().recoveringReplicaCount();
            if (replicaCount > 0) {
                alerts.addAlert(
                        Cause.REPLICA_RECOVERING,
                        "%s has replicas that are still catching up: replica_count=%d"
                                .formatted(node.node(), replicaCount));
            }
        }
    }
}
