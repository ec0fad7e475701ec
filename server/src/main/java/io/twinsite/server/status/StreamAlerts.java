package io.twinsite.server.status;

import io.twinsite.protocol.http.Alert.Cause;
import io.twinsite.protocol.http.ReplicationSummary;
import io.twinsite.shard.peer.NodeId;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The alerts about the streams that leave a site. */
final class StreamAlerts {
    private static final long MAX_HEALTHY_LAG_MILLIS = 10_000;
    private static final long BUDGET_WARNING_SECONDS = 3600;

    private final SiteReport site;
    private final ReplicationSummary replication;
    private final SiteAlerts alerts;

    private StreamAlerts(SiteReport site, SiteAlerts alerts) {
        this.site = site;
        this.replication = ReplicationEstimates.summarizeReplication(site);
        this.alerts = alerts;
    }

    /** {@code fullNodes} lists the nodes of either site that are known to have a full disk. */
    static void addAlerts(SiteReport site, List<NodeId> fullNodes, SiteAlerts alerts) {
        var rules = new StreamAlerts(site, alerts);
        rules.checkStream(fullNodes);
        rules.checkBudget();
    }

    private void checkStream(List<NodeId> fullNodes) {
        if (site.countMergingPartitions() > 0) {
            alerts.addAlert(
                    Cause.SITES_MERGING,
                    "partitions are merging their full state with the other site: partition_count="
                            + site.countMergingPartitions());
        }
        switch (replication.linkState()) {
            case PAUSED -> addStreamAlert(Cause.REPLICATION_PAUSED, "was paused by an operator");
            case STALLED -> addStreamAlert(Cause.LINK_STALLED, describeStall(fullNodes));
            case THROTTLED ->
                addStreamAlert(Cause.REPLICATION_THROTTLED, "is held back by the operator's bandwidth limit");
            case CONNECTED, UNKNOWN -> {
                if (replication.lagMillis() > MAX_HEALTHY_LAG_MILLIS) {
                    addStreamAlert(
                            Cause.REPLICATION_LAGGING,
                            replication.drainSeconds() == null ? "is slower than local writes" : "is catching up");
                }
            }
        }
    }

    private String describeStall(List<NodeId> fullNodes) {
        List<NodeId> fullPeers =
                fullNodes.stream().filter(node -> node.site() != site.getSite()).toList();
        return fullPeers.isEmpty()
                ? "is stalled, because its leaders acknowledge no writes"
                : "is stalled while the disks of %s are full".formatted(fullPeers);
    }

    private void checkBudget() {
        Long budgetSeconds = replication.diskBudgetSeconds();
        if (budgetSeconds != null && budgetSeconds < BUDGET_WARNING_SECONDS) {
            alerts.addAlert(
                    Cause.BACKLOG_BUDGET,
                    budgetSeconds == 0
                            ? "a node's backlog has reached its disk budget, so the bodies of replaced writes are discarded"
                            : "a node's backlog is approaching its disk budget: remaining_seconds=" + budgetSeconds);
        }
    }

    private void addStreamAlert(Cause cause, String condition) {
        alerts.addAlert(
                cause,
                "replication to %s %s: lag_seconds=%d, backlog_count=%d"
                        .formatted(
                                site.getSite().getPeer().getName(),
                                condition,
                                TimeUnit.MILLISECONDS.toSeconds(replication.lagMillis()),
                                replication.backlogCount()));
    }
}
