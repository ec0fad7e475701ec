package io.twinsite.server.status;

import static io.twinsite.server.status.MetricWriter.sumValues;

import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.twinsite.partition.api.PartitionStatus;
import io.twinsite.partition.shard.StoreCounter;
import io.twinsite.protocol.http.ClockSummary;
import io.twinsite.protocol.http.NodeStatus;
import io.twinsite.shard.health.HealthReason;
import io.twinsite.shard.health.Latencies;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Converts one node's report to Prometheus metrics. Only leaders count a partition, so a site's nodes sum to its total. */
final class NodeMetrics {
    private final NodeReport report;
    private final MetricWriter metrics;

    private NodeMetrics(NodeReport report, MetricWriter metrics) {
        this.report = report;
        this.metrics = metrics;
    }

    static MetricSnapshots createSnapshots(NodeReport report, HealthReport health) {
        var metrics = new MetricWriter(report);
        var node = new NodeMetrics(report, metrics);
        node.addNodeMetrics();
        node.addHealthMetrics(health);
        node.addClockMetrics();
        node.addStoreMetrics();
        new ReplicationMetrics(report, metrics).addMetrics();
        DamageMetrics.addMetrics(DamageSummaries.summarizeNode(report), metrics);
        return metrics.buildSnapshots();
    }

    private void addHealthMetrics(HealthReport health) {
        metrics.addGauge(
                "disk_stall_seconds",
                "Age of the oldest unfinished sync.",
                health.status().syncAgeMillis() / 1e3);
        metrics.addGauges(
                "node_unhealthy",
                "1 while the node hands over its leaderships for this reason.",
                "reason",
                Stream.of(HealthReason.values())
                        .collect(Collectors.toMap(
                                HealthReason::getLabel,
                                reason -> health.status().hasReason(reason) ? 1 : 0)));
        Latencies latencies = health.status().latencies();
        metrics.addGauges(
                "health_latency_seconds",
                "The medians that the node compares with those of its peers.",
                "signal",
                Map.of(
                        "sync",
                        latencies.syncNanos() / 1e9,
                        "pause",
                        latencies.pauseNanos() / 1e9,
                        "round_trip",
                        latencies.roundTripNanos() / 1e9));
        metrics.addGauge(
                "disconnected_peers",
                "Nodes of either site to which the node has no connection.",
                health.disconnectedPeers().size());
    }

    private void addNodeMetrics() {
        NodeStatus status = report.toNodeStatus();
        metrics.addVersion(status.version());
        metrics.addGauge(
                "cluster_version",
                "The version of the formats that the node sends to the other site.",
                status.clusterVersion());
        metrics.addGauge("replicas", "Partition replicas on the node.", status.replicaCount());
        metrics.addGauge("leader_replicas", "Replicas that lead their partition.", status.leaderCount());
        metrics.addGauge(
                "recovering_replicas",
                "Replicas that must catch up before they vote.",
                status.recoveringReplicaCount());
        metrics.addGauge(
                "waiting_replicas",
                "Replicas that started empty and wait for the other site.",
                report.countWaitingReplicas());
        metrics.addGauge(
                "leaderless_replicas",
                "Replicas that know no leader.",
                sumValues(
                        report.shards().stream(), shard -> shard.blockedGroups().size()));
        metrics.addGauge("disk_free_bytes", "Free space for the data directory.", status.diskFreeBytes());
        metrics.addGauge("disk_size_bytes", "Size of the data directory's file system.", status.diskTotalBytes());
        NodeReport.DiskState disk = report.resources().disk();
        metrics.addGauge("disk_reserve_bytes", "Free space below which the disk counts as full.", disk.reserveBytes());
        metrics.addGauge(
                "disk_time_until_full_seconds",
                "Estimated time until the disk is full; 0 if it is, and NaN without an estimate.",
                disk.secondsUntilFull());
        metrics.addGauge(
                "engine_size_bytes",
                "Disk space of the document engine.",
                report.resources().engineBytes());
        metrics.addGauge(
                "wal_size_bytes",
                "Disk space of the write-ahead log.",
                report.resources().walBytes());
        metrics.addGauge(
                "wal_retained_bytes",
                "The part of the write-ahead log beyond wal_size, which is kept for replicas or flushes that are behind.",
                report.resources().walRetainedBytes());
    }

    private void addClockMetrics() {
        ClockSummary clocks = ClockSummaries.summarizeNode(report);
        metrics.addGauge(
                "clock_step_seconds",
                "The site's time minus the node's running time; NaN if no majority of the site's clocks agrees.",
                clocks.stepMillis() == null ? null : clocks.stepMillis() / 1e3);
        metrics.addGauge(
                "purges_stopped",
                "Whether the state of the clocks stops purges by age.",
                Boolean.TRUE.equals(clocks.purgesStopped()) ? 1 : 0);
        metrics.addLeaderGauge(
                "future_versions",
                "Documents and tombstones with future versions in the partitions that the node leads.",
                clocks.futureVersionCount());
        metrics.addGauge(
                "node_clock_skew_seconds",
                "The node's clock minus its site's median.",
                report.getClockSkewMillis() / 1e3);
    }

    private void addStoreMetrics() {
        addPartitionGauge("documents", "Live documents", PartitionStatus::documentCount);
        addPartitionGauge("tombstones", "Tombstones", PartitionStatus::tombstoneCount);
        addPartitionGauge("locks", "Held locks", PartitionStatus::lockCount);
        addPartitionGauge("deferred_writes", "Writes queued behind locks", PartitionStatus::deferredCount);
        addPartitionGauge("conflict_records", "Conflict records", PartitionStatus::conflictCount);
        for (StoreCounter counter : StoreCounter.values()) {
            String name = counter.name().toLowerCase(Locale.ROOT);
            metrics.addCounter(
                    "store_" + name,
                    "Events at the node's partition leaders: " + name.replace('_', ' ') + ".",
                    sumValues(
                            report.shards().stream(), shard -> shard.counters().getOrDefault(counter, 0L)));
        }
    }

    private void addPartitionGauge(String name, String subject, ToLongFunction<PartitionStatus> getter) {
        metrics.addLeaderGauge(
                name,
                subject + " in the partitions that the node leads.",
                sumValues(report.streamLedPartitions().map(ShardReport.LedPartition::status), getter));
    }
}
