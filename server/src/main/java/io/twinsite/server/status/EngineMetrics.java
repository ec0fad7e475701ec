package io.twinsite.server.status;

import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.prometheus.metrics.model.snapshots.Unit;
import io.twinsite.server.node.NodeServices;
import io.twinsite.storage.disk.DiskClass;
import io.twinsite.storage.disk.DiskScheduler.Usage;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Exports the figures of a node's engine that no other node or command needs. */
final class EngineMetrics {
    private EngineMetrics() {}

    static MetricSnapshots createSnapshots(NodeServices services) {
        var metrics = new MetricWriter(services.self());
        metrics.addGauge(
                "engine_live_bytes",
                "Size of the document records that are not garbage.",
                services.storage().getEngine().getLiveBytes());
        Map<DiskClass, Usage> usage = services.storage().getDiskScheduler().getUsage();
        metrics.addCounters(
                "disk_background_bytes",
                "Bytes that background work has read, written or freed.",
                "class",
                selectValues(usage, Usage::byteCount));
        metrics.addCounters(
                "disk_background_busy_seconds",
                "Time that background work has spent on the disk.",
                "class",
                selectValues(usage, total -> Unit.nanosToSeconds(total.busyNanos())));
        metrics.addCounters(
                "disk_background_paused_seconds",
                "Time for which the disk scheduler has paused background work.",
                "class",
                selectValues(usage, total -> Unit.nanosToSeconds(total.pausedNanos())));
        return metrics.buildSnapshots();
    }

    private static Map<String, Number> selectValues(Map<DiskClass, Usage> usage, Function<Usage, Number> selector) {
        return usage.entrySet().stream()
                .collect(Collectors.toMap(
                        entry -> entry.getKey().name().toLowerCase(Locale.ROOT),
                        entry -> selector.apply(entry.getValue())));
    }
}
