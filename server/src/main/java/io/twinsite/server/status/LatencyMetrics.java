package io.twinsite.server.status;

import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.shard.ShardLatencies.Stage;
import java.util.List;
import java.util.Locale;

/** Exports the latency histograms of a node's write-ahead log and of its shards. */
final class LatencyMetrics {
    private LatencyMetrics() {}

    static MetricSnapshots createSnapshots(NodeServices services) {
        var metrics = new MetricWriter(services.self());
        metrics.addHistogram(
                "wal_sync_seconds",
                "The write and the sync of one write-ahead log commit.",
                List.of(services.storage().getWal().getSyncLatency()));
        for (Stage stage : Stage.values()) {
            metrics.addHistogram(
                    stage.name().toLowerCase(Locale.ROOT) + "_seconds",
                    stage.getDescription(),
                    services.shards().listHistograms(stage));
        }
        return metrics.buildSnapshots();
    }
}
