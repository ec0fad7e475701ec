package io.twinsite.server.status;

import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.InfoSnapshot;
import io.prometheus.metrics.model.snapshots.InfoSnapshot.InfoDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.twinsite.protocol.http.NodeStatus;
import io.twinsite.replicator.api.ReplicatorStatus.LinkStatus;
import io.twinsite.replicator.api.ReplicatorStatus.Outbound;
import io.twinsite.replicator.api.ReplicatorStatus.StreamState;
import io.twinsite.replicator.api.ReplicatorStatus.StreamStatus;
import io.twinsite.store.api.PartitionStatus;
import io.twinsite.store.shard.StoreCounter;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Converts one node's report to Prometheus metrics. Only leaders count a partition, so a site's nodes sum to its total. */
final class NodeMetrics {
    private static final String PREFIX = "twinsite_";

    private final NodeReport report;
    private final Labels labels;
    private final MetricSnapshots.Builder snapshots = MetricSnapshots.builder();

    private NodeMetrics(NodeReport report) {
        this.report = report;
        this.labels = Labels.of(
                "site", report.node().site().getName(), "node", report.node().toString());
    }

    static MetricSnapshots createSnapshots(NodeReport report, NodeHealth health) {
        var metrics = new NodeMetrics(report);
        metrics.addNodeMetrics();
        metrics.addGauge("disk_stall_seconds", "Age of the oldest unfinished sync.", health.diskStallMillis() / 1e3);
        metrics.addGauge(
                "disconnected_peers",
                "Nodes of either site to which the node has no connection.",
                health.disconnectedPeers().size());
        metrics.addStoreMetrics();
        metrics.addReplicationMetrics();
        metrics.addLinkMetrics();
        return metrics.snapshots.build();
    }

    private void addNodeMetrics() {
        NodeStatus status = report.toNodeStatus();
        snapshots.metricSnapshot(InfoSnapshot.builder()
                .name(PREFIX + "build")
                .help("The node's version.")
                .dataPoint(new InfoDataPointSnapshot(labels.add("version", status.version())))
                .build());
        addGauge("replicas", "Partition replicas on the node.", status.replicaCount());
        addGauge("leader_replicas", "Replicas that lead their partition.", status.leaderCount());
        addGauge(
                "recovering_replicas",
                "Replicas that must catch up before they vote.",
                status.recoveringReplicaCount());
        addGauge(
                "waiting_replicas",
                "Replicas that started empty and wait for the other site.",
                report.countWaitingReplicas());
        addGauge(
                "leaderless_replicas",
                "Replicas that know no leader.",
                sumValues(
                        report.shards().stream(), shard -> shard.blockedGroups().size()));
        addGauge("disk_free_bytes", "Free space for the data directory.", status.diskFreeBytes());
        addGauge("disk_size_bytes", "Size of the data directory's file system.", status.diskTotalBytes());
        NodeReport.DiskState disk = report.resources().disk();
        if (disk != null) {
            addGauge("disk_reserve_bytes", "Free space below which the disk counts as full.", disk.reserveBytes());
            addGauge(
                    "disk_time_until_full_seconds",
                    "Estimated time until the disk is full; 0 if it is, and NaN without an estimate.",
                    disk.secondsUntilFull() == null
                            ? Double.NaN
                            : disk.secondsUntilFull().doubleValue());
        }
        addGauge(
                "engine_size_bytes",
                "Disk space of the document engine.",
                report.resources().engineBytes());
        addGauge(
                "wal_size_bytes",
                "Disk space of the write-ahead log.",
                report.resources().walBytes());
        addGauge(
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
            addCounter(
                    "store_" + name,
                    "Events at the node's partition leaders: " + name.replace('_', ' ') + ".",
                    sumValues(
                            report.shards().stream(), shard -> shard.counters().getOrDefault(counter, 0L)));
        }
    }

    private void addReplicationMetrics() {
        addLeaderGauge(
                "replication_lag_seconds",
                "Age of the oldest unresolved write.",
                report.streamBacklogs().mapToLong(StreamStatus::lagMillis).max().orElse(0) / 1e3);
        addLeaderGauge(
                "replication_backlog_mutations",
                "Unacknowledged mutations.",
                sumValues(report.streamBacklogs(), StreamStatus::backlogCount));
        addLeaderGauge("replication_backlog_bytes", "Size of the unacknowledged mutations.", report.sumBacklogBytes());
        addGauge(
                "replication_backlog_disk_bytes",
                "Budget used by all replicas' backlogs.",
                report.sumBudgetUsedBytes());
        addGauge(
                "replication_backlog_budget_bytes",
                "Disk budget of the backlog.",
                report.resources().backlogBudgetBytes());
        addGauge(
                "replication_throttled",
                "Whether the bandwidth limit delays frames.",
                report.streamSenders().anyMatch(Outbound::throttled) ? 1 : 0);
        addGauge("replication_paused_streams", "Streams that an operator paused.", countStreams(StreamState.PAUSED));
        addGauge(
                "replication_stalled_streams",
                "Streams whose remote leader does not answer.",
                countStreams(StreamState.LINK_STALLED) + countStreams(StreamState.NO_REMOTE_LEADER));
        addCounter(
                "replication_sent_mutations",
                "Mutations sent, repeats included.",
                sumValues(report.streamSenders(), Outbound::sentCount));
        addCounter(
                "replication_elided_mutations",
                "Mutations sent without their body.",
                sumValues(report.streamSenders(), Outbound::elidedCount));
        addCounter(
                "replication_received_mutations",
                "Mutations received, duplicates included.",
                sumValues(
                        report.shards().stream(),
                        shard -> shard.replicator().inbound().receivedCount()));
    }

    private void addLinkMetrics() {
        addCounter("link_sent_bytes", "Stream bytes sent.", sumValues(report.streamLinks(), LinkStatus::sentBytes));
        addCounter(
                "link_received_bytes",
                "Stream bytes received.",
                sumValues(report.streamLinks(), LinkStatus::receivedBytes));
        addCounter(
                "link_resets", "Resets after a lost frame.", sumValues(report.streamLinks(), LinkStatus::resetCount));
        addGauge(
                "link_round_trip_seconds",
                "Highest round-trip time of the links in use.",
                report.streamLinks()
                                .filter(LinkStatus::inUse)
                                .mapToDouble(LinkStatus::roundTripMicros)
                                .filter(micros -> micros > 0)
                                .max()
                                .orElse(Double.NaN)
                        / 1e6);
        addGauge(
                "site_clock_skew_seconds",
                "The other site's clock minus the node's.",
                ReplicationEstimates.computeSiteSkewMillis(List.of(report))
                        .map(millis -> millis / 1e3)
                        .orElse(Double.NaN));
    }

    private long countStreams(StreamState state) {
        return sumValues(report.streamSenders(), sender -> sender.countStreams(state));
    }

    private void addPartitionGauge(String name, String subject, ToLongFunction<PartitionStatus> getter) {
        addLeaderGauge(
                name,
                subject + " in the partitions that the node leads.",
                sumValues(report.streamLedPartitions().map(ShardReport.LedPartition::status), getter));
    }

    /** Reports NaN instead of zero while a replica knows no leader, because no node counts that partition. */
    private void addLeaderGauge(String name, String help, Number value) {
        boolean isComplete =
                report.shards().stream().allMatch(shard -> shard.blockedGroups().isEmpty());
        addGauge(name, help, isComplete || value.doubleValue() != 0 ? value.doubleValue() : Double.NaN);
    }

    private void addGauge(String name, String help, Number value) {
        var dataPoint = GaugeDataPointSnapshot.builder()
                .labels(labels)
                .value(value.doubleValue())
                .build();
        snapshots.metricSnapshot(GaugeSnapshot.builder()
                .name(PREFIX + name)
                .help(help)
                .dataPoint(dataPoint)
                .build());
    }

    private void addCounter(String name, String help, long value) {
        var dataPoint = CounterDataPointSnapshot.builder()
                .labels(labels)
                .value((double) value)
                .build();
        snapshots.metricSnapshot(CounterSnapshot.builder()
                .name(PREFIX + name)
                .help(help)
                .dataPoint(dataPoint)
                .build());
    }

    private static <T> long sumValues(Stream<T> elements, ToLongFunction<T> getter) {
        return elements.mapToLong(getter).sum();
    }
}
