package io.twinsite.tools.report;

import static io.twinsite.tools.terminal.Quantities.formatBytes;
import static io.twinsite.tools.terminal.Quantities.formatCount;
import static io.twinsite.tools.terminal.Quantities.formatDuration;
import static io.twinsite.tools.terminal.Quantities.formatMillis;
import static io.twinsite.tools.terminal.Terminal.printLine;
import static java.util.Objects.requireNonNullElse;

import io.twinsite.protocol.config.Sites;
import io.twinsite.protocol.http.ClockSummary;
import io.twinsite.protocol.http.ClusterStatus;
import io.twinsite.protocol.http.MemberState;
import io.twinsite.protocol.http.NodeStatus;
import io.twinsite.protocol.http.PartitionSummary;
import io.twinsite.protocol.http.ReplicationSummary;
import io.twinsite.protocol.http.SiteStatus;
import io.twinsite.tools.terminal.Quantities;
import io.twinsite.tools.terminal.Table;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.LongFunction;

/** Prints the cluster's status, alerts first. */
public final class StatusPrinter {
    /** A stream whose lag exceeds this gets its estimates and worst partitions shown. */
    private static final long NOTABLE_LAG_MILLIS = 1000;

    static final String UNKNOWN = "unknown";

    private StatusPrinter() {}

    public static void printStatus(ClusterStatus status) {
        printLine("%s (reported by %s)".formatted(status.healthy() ? "Healthy" : "DEGRADED", status.reportedBy()));
        status.alerts()
                .forEach(alert -> printLine(
                        "  %s [%s]: %s".formatted(formatConstant(alert.cause()), alert.site(), alert.message())));
        List<SiteStatus> reachableSites =
                status.sites().stream().filter(SiteStatus::reachable).toList();
        printSites(reachableSites);
        printStreams(reachableSites);
        reachableSites.forEach(StatusPrinter::printEstimates);
        printWorstPartitions(reachableSites);
        printNodes(status.sites());
        DamagePrinter.printDamage(reachableSites);
    }

    private static void printSites(List<SiteStatus> sites) {
        var table = new Table(
                "SITE",
                "NODES",
                "PARTITIONS",
                "DOCUMENTS",
                "WRITES/S",
                "LOCKS",
                "DEFERRED WRITES",
                "CONFLICTS",
                "FUTURE VERSIONS");
        for (SiteStatus site : sites) {
            table.addRow(
                    site.name(),
                    site.nodes().stream().filter(NodeStatus::reachable).count() + "/"
                            + site.nodes().size(),
                    site.servingPartitionCount() + "/" + site.partitionCount(),
                    formatFigure(site, site.documentCount(), Quantities::formatCount),
                    formatFigure(site, Math.round(site.replication().writesPerSecond()), Quantities::formatCount),
                    formatFigure(site, site.lockCount(), Quantities::formatCount),
                    formatFigure(site, site.deferredWriteCount(), Quantities::formatCount),
                    formatFigure(site, site.conflictCount(), Quantities::formatCount),
                    formatFutureVersions(site.clocks()));
        }
        printSection(table);
    }

    private static void printStreams(List<SiteStatus> sites) {
        var table = new Table("STREAM", "STATE", "LAG", "BACKLOG", "LINK RATE", "CLOCK SKEW");
        for (SiteStatus site : sites) {
            ReplicationSummary stream = site.replication();
            table.addRow(
                    formatStreamName(site),
                    formatConstant(stream.linkState()),
                    formatFigure(site, stream.lagMillis(), Quantities::formatMillis),
                    formatFigure(
                            site,
                            stream.backlogCount(),
                            count -> "%s (%s)".formatted(formatCount(count), formatBytes(stream.backlogBytes()))),
                    formatFigure(site, Math.round(stream.linkBytesPerSecond()), Quantities::formatBitRate),
                    stream.clockSkewMillis() == null ? UNKNOWN : formatMillis(stream.clockSkewMillis()));
        }
        printSection(table);
    }

    private static void printEstimates(SiteStatus site) {
        ReplicationSummary stream = site.replication();
        if (stream.lagMillis() <= NOTABLE_LAG_MILLIS || !stream.complete()) {
            return;
        }
        String drainEstimate = stream.drainSeconds() == null
                ? "is not shrinking"
                : "drains in about " + formatDuration(Duration.ofSeconds(stream.drainSeconds()));
        String budgetEstimate = stream.diskBudgetSeconds() == null
                ? ""
                : "; a node reaches its disk budget in about "
                        + formatDuration(Duration.ofSeconds(stream.diskBudgetSeconds()));
        printLine("The backlog of %s %s%s.".formatted(formatStreamName(site), drainEstimate, budgetEstimate));
    }

    private static void printWorstPartitions(List<SiteStatus> sites) {
        List<PartitionSummary> partitions = sites.stream()
                .flatMap(site -> site.worstPartitions().stream())
                .filter(partition -> partition.problem() != null || partition.lagMillis() > NOTABLE_LAG_MILLIS)
                .toList();
        var table = new Table("WORST PARTITIONS", "LEADER", "LAG", "BACKLOG", "PROBLEM");
        for (PartitionSummary partition : partitions) {
            table.addRow(
                    partition.site() + "/" + partition.partition(),
                    requireNonNullElse(partition.leader(), "none"),
                    partition.leader() == null ? UNKNOWN : formatMillis(partition.lagMillis()),
                    partition.leader() == null ? UNKNOWN : formatCount(partition.backlogCount()),
                    requireNonNullElse(partition.problem(), ""));
        }
        if (!partitions.isEmpty()) {
            printSection(table);
        }
    }

    private static void printNodes(List<SiteStatus> sites) {
        var table = new Table(
                "NODE",
                "STATE",
                "LEADERS",
                "REPLICAS",
                "RECOVERING",
                "FREE DISK",
                "UPTIME",
                "VERSION",
                "CLUSTER VERSION");
        for (NodeStatus node :
                sites.stream().flatMap(site -> site.nodes().stream()).toList()) {
            if (node.reachable()) {
                table.addRow(
                        node.name(),
                        formatNodeState(node),
                        node.leaderCount(),
                        node.replicaCount(),
                        node.recoveringReplicaCount(),
                        formatBytes(node.diskFreeBytes()),
                        formatMillis(node.uptimeMillis()),
                        node.version(),
                        node.clusterVersion() == 0 ? UNKNOWN : node.clusterVersion());
            } else {
                table.addRow(node.name(), "unreachable", "", "", "", "", "", "", "");
            }
        }
        printSection(table);
    }

    private static String formatNodeState(NodeStatus node) {
        if (node.unhealthy()) {
            return "unhealthy";
        }
        return node.memberState() == null || node.memberState() == MemberState.ACTIVE
                ? "up"
                : formatConstant(node.memberState());
    }

    private static String formatFutureVersions(ClockSummary clocks) {
        return clocks.futureVersionCount() == null ? UNKNOWN : formatCount(clocks.futureVersionCount());
    }

    private static String formatFigure(SiteStatus site, long value, LongFunction<String> formatter) {
        if (site.replication().complete()) {
            return formatter.apply(value);
        }
        return value == 0 ? UNKNOWN : ">= " + formatter.apply(value);
    }

    static void printSection(Table table) {
        printLine("");
        table.print();
    }

    private static String formatStreamName(SiteStatus site) {
        return site.name() + " -> " + Sites.getPeer(site.name());
    }

    private static String formatConstant(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
