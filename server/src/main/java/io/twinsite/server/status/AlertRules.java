package io.twinsite.server.status;

import io.twinsite.protocol.http.Alert;
import io.twinsite.protocol.http.Alert.Cause;
import io.twinsite.protocol.http.PartitionSummary;
import io.twinsite.protocol.http.ReplicationSummary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Names what is wrong at one site. */
final class AlertRules {
    private static final long MAX_HEALTHY_LAG_MILLIS = 10_000;
    private static final long BUDGET_WARNING_SECONDS = 3600;
    private static final double MIN_FREE_DISK_FRACTION = 0.05;
    private static final long DISK_WARNING_SECONDS = TimeUnit.DAYS.toSeconds(1);
    private static final int MAX_LISTED_PARTITIONS = 8;

    private final SiteReport site;
    private final ReplicationSummary replication;
    private final long skewBoundMillis;
    private final List<Alert> alerts = new ArrayList<>();

    private AlertRules(SiteReport site, Duration clockSkewBound) {
        this.site = site;
        this.replication = ReplicationEstimates.summarizeReplication(site);
        this.skewBoundMillis = clockSkewBound.toMillis();
    }

    static List<Alert> findAlerts(SiteReport site, Duration clockSkewBound) {
        var rules = new AlertRules(site, clockSkewBound);
        if (site.getNodeReports().isEmpty()) {
            rules.addAlert(Cause.SITE_UNREACHABLE, "no node of the site answers: the link is down, or the site is");
        } else {
            site.getUnreachableNodes()
                    .forEach(node -> rules.addAlert(Cause.NODE_UNREACHABLE, node + " does not answer"));
            rules.checkPartitions();
            rules.checkStream();
            rules.checkClocks();
            rules.checkDisks();
        }
        return rules.alerts;
    }

    private void checkPartitions() {
        var partitionsByProblem = new LinkedHashMap<String, List<Integer>>();
        for (PartitionSummary summary : site.summarizePartitions()) {
            if (summary.problem() != null) {
                partitionsByProblem
                        .computeIfAbsent(summary.problem(), _ -> new ArrayList<>())
                        .add(summary.partition());
            }
        }
        partitionsByProblem.forEach((problem, partitions) -> addAlert(
                site.isBlocked(partitions.getFirst()) ? Cause.PARTITION_BLOCKED : Cause.PARTITION_LEADERLESS,
                "partitions have no leader, because %s: partition_count=%d, first_partitions=%s"
                        .formatted(
                                problem,
                                partitions.size(),
                                partitions.stream().limit(MAX_LISTED_PARTITIONS).toList())));
        for (NodeReport node : site.getNodeReports()) {
            int replicaCount = node.toNodeStatus().recoveringReplicaCount();
            if (replicaCount > 0) {
                addAlert(
                        Cause.REPLICA_RECOVERING,
                        "%s has replicas that are still catching up: replica_count=%d"
                                .formatted(node.node(), replicaCount));
            }
        }
    }

    private void checkStream() {
        if (site.countMergingPartitions() > 0) {
            addAlert(
                    Cause.SITES_MERGING,
                    "partitions are merging their full state with the other site: partition_count="
                            + site.countMergingPartitions());
        }
        switch (replication.linkState()) {
            case PAUSED -> addStreamAlert(Cause.REPLICATION_PAUSED, "was paused by an operator");
            case STALLED -> addStreamAlert(Cause.LINK_STALLED, "is stalled, because its leaders do not answer");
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

    private void checkClocks() {
        if (replication.clockSkewMillis() != null && Math.abs(replication.clockSkewMillis()) > skewBoundMillis) {
            addSkewAlert("the other site's clocks differ from this site's", replication.clockSkewMillis());
        }
        for (NodeReport node : site.getNodeReports()) {
            if (Math.abs(node.getClockSkewMillis()) > skewBoundMillis) {
                addSkewAlert("the clock of " + node.node() + " differs from its site's", node.getClockSkewMillis());
            }
        }
        if (site.getNodeReports().stream().anyMatch(node -> node.rates().futureTimestampsPerSecond() > 0)) {
            addAlert(Cause.CLOCK_SKEW, "replicated writes carry timestamps in the future: bound_ms=" + skewBoundMillis);
        }
    }

    private void checkDisks() {
        Long budgetSeconds = replication.diskBudgetSeconds();
        if (budgetSeconds != null && budgetSeconds < BUDGET_WARNING_SECONDS) {
            addAlert(
                    Cause.BACKLOG_BUDGET,
                    budgetSeconds == 0
                            ? "a node's backlog has reached its disk budget, so the bodies of replaced writes are discarded"
                            : "a node's backlog is approaching its disk budget: remaining_seconds=" + budgetSeconds);
        }
        for (NodeReport node : site.getNodeReports()) {
            NodeReport.Resources resources = node.resources();
            NodeReport.DiskState disk = resources.disk();
            if (disk != null && disk.full()) {
                addAlert(
                        Cause.DISK_FULL,
                        "the disk of %s is full: free_bytes=%d, reserve_bytes=%d"
                                .formatted(node.node(), resources.diskFreeBytes(), disk.reserveBytes()));
            } else if (disk != null
                    && disk.secondsUntilFull() != null
                    && disk.secondsUntilFull() < DISK_WARNING_SECONDS) {
                addAlert(
                        Cause.DISK_LOW,
                        "the disk of %s is filling: remaining_seconds=%d, free_bytes=%d"
                                .formatted(node.node(), disk.secondsUntilFull(), resources.diskFreeBytes()));
            } else if (resources.diskFreeBytes() < resources.diskTotalBytes() * MIN_FREE_DISK_FRACTION) {
                addAlert(
                        Cause.DISK_LOW,
                        "the disk of %s is nearly full: free_bytes=%d, total_bytes=%d"
                                .formatted(node.node(), resources.diskFreeBytes(), resources.diskTotalBytes()));
            }
        }
    }

    private void addStreamAlert(Cause cause, String condition) {
        addAlert(
                cause,
                "replication to %s %s: lag_seconds=%d, backlog_count=%d"
                        .formatted(
                                site.getSite().getPeer().getName(),
                                condition,
                                TimeUnit.MILLISECONDS.toSeconds(replication.lagMillis()),
                                replication.backlogCount()));
    }

    private void addSkewAlert(String condition, long skewMillis) {
        addAlert(Cause.CLOCK_SKEW, "%s: skew_ms=%d, bound_ms=%d".formatted(condition, skewMillis, skewBoundMillis));
    }

    private void addAlert(Cause cause, String message) {
        alerts.add(new Alert(cause, site.getSite().getName(), message));
    }
}
