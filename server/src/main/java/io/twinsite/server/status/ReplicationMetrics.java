package io.twinsite.server.status;

import static io.twinsite.server.status.MetricWriter.sumValues;

import io.twinsite.partition.api.RecoveryState;
import io.twinsite.replicator.api.ReplicatorStatus.LinkStatus;
import io.twinsite.replicator.api.ReplicatorStatus.Outbound;
import io.twinsite.replicator.api.ReplicatorStatus.StreamState;
import io.twinsite.replicator.api.ReplicatorStatus.StreamStatus;
import java.util.List;

/** The metrics of one node's cross-site streams and links. */
final class ReplicationMetrics {
    private final NodeReport report;
    private final MetricWriter metrics;

    ReplicationMetrics(NodeReport report, MetricWriter metrics) {
        this.report = report;
        this.metrics = metrics;
    }

    void addMetrics() {
        addReplicationMetrics();
        addLinkMetrics();
    }

    private void addReplicationMetrics() {
        metrics.addLeaderGauge(
                "replication_lag_seconds",
                "Age of the oldest unresolved write.",
                report.streamBacklogs().mapToLong(StreamStatus::lagMillis).max().orElse(0) / 1e3);
        metrics.addLeaderGauge(
                "replication_backlog_mutations",
                "Unacknowledged mutations.",
                sumValues(report.streamBacklogs(), StreamStatus::backlogCount));
        metrics.addLeaderGauge(
                "replication_backlog_bytes", "Size of the unacknowledged mutations.", report.sumBacklogBytes());
        metrics.addGauge(
                "replication_backlog_disk_bytes",
                "Budget used by all replicas' backlogs.",
                report.sumBudgetUsedBytes());
        metrics.addGauge(
                "replication_backlog_budget_bytes",
                "Disk budget of the backlog.",
                report.resources().backlogBudgetBytes());
        metrics.addGauge(
                "replication_throttled",
                "Whether the bandwidth limit delays frames.",
                report.streamSenders().anyMatch(Outbound::throttled) ? 1 : 0);
        metrics.addLeaderGauge(
                "replication_paused_streams", "Streams that an operator paused.", countStreams(StreamState.PAUSED));
        metrics.addLeaderGauge(
                "replication_stalled_streams",
                "Streams whose remote leader does not answer.",
                countStreams(StreamState.LINK_STALLED) + countStreams(StreamState.NO_REMOTE_LEADER));
        metrics.addLeaderGauge(
                "replication_merging_partitions",
                "Led partitions that are merging their full state with the other site.",
                report.streamLedPartitions()
                        .filter(partition -> partition.status().recoveryState() != RecoveryState.NONE)
                        .count());
        metrics.addCounter(
                "replication_sent_mutations",
                "Mutations sent, repeats included.",
                sumValues(report.streamSenders(), Outbound::sentCount));
        metrics.addCounter(
                "replication_elided_mutations",
                "Mutations sent without their body.",
                sumValues(report.streamSenders(), Outbound::elidedCount));
        metrics.addCounter(
                "replication_received_mutations",
                "Mutations received, duplicates included.",
                sumValues(
                        report.shards().stream(),
                        shard -> shard.replicator().inbound().receivedCount()));
    }

    private void addLinkMetrics() {
        metrics.addCounter(
                "link_sent_bytes", "Stream bytes sent.", sumValues(report.streamLinks(), LinkStatus::sentBytes));
        metrics.addCounter(
                "link_received_bytes",
                "Stream bytes received.",
                sumValues(report.streamLinks(), LinkStatus::receivedBytes));
        metrics.addCounter(
                "link_resets", "Resets after a lost frame.", sumValues(report.streamLinks(), LinkStatus::resetCount));
        metrics.addGauge(
                "link_round_trip_seconds",
                "Highest round-trip time of the links in use.",
                report.streamLinks()
                                .filter(LinkStatus::inUse)
                                .mapToDouble(LinkStatus::roundTripMicros)
                                .filter(micros -> micros > 0)
                                .max()
                                .orElse(Double.NaN)
                        / 1e6);
        metrics.addGauge(
                "site_clock_skew_seconds",
                "The other site's clock minus the node's.",
                ReplicationEstimates.computeSiteSkewMillis(List.of(report))
                        .map(millis -> millis / 1e3)
                        .orElse(Double.NaN));
    }

    private long countStreams(StreamState state) {
        return sumValues(report.streamSenders(), sender -> sender.countStreams(state));
    }
}
