package io.twinsite.server.status;

import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.twinsite.server.node.NodeServices;

/** Exports the figures of a node's engine that no other node or command needs. */
final class EngineMetrics {
    private EngineMetrics() {}

    static MetricSnapshots createSnapshots(NodeServices services) {
        var metrics = new MetricWriter(services.self());
        metrics.addGauge(
                "engine_live_bytes",
                "Size of the document records that are not garbage.",
                services.storage().getEngine().getLiveBytes());
        return metrics.buildSnapshots();
    }
}
