package io.twinsite.server.status;

import io.twinsite.protocol.http.NodeIntegrity;
import io.twinsite.protocol.http.ScrubStatus;

/** The metrics of one node's damage, repairs and scrubs. */
final class DamageMetrics {
    private DamageMetrics() {}

    static void addMetrics(NodeIntegrity integrity, MetricWriter metrics) {
        metrics.addGauge(
                "damaged_records",
                "Document records under repair, lost ones included.",
                integrity.damagedRecordCount());
        metrics.addGauge(
                "lost_records", "Damaged records of which no intact copy is reachable.", integrity.lostRecordCount());
        metrics.addGauge(
                "damaged_replicas",
                "Replicas that need a snapshot from an intact one.",
                integrity.damagedReplicaCount());
        metrics.addCounter(
                "repaired_records", "Damaged records that a copy replaced.", integrity.repairedRecordCount());
        metrics.addCounter(
                "repaired_replicas", "Replicas that were rebuilt after damage.", integrity.repairedReplicaCount());
        metrics.addGauge(
                "quarantined_data",
                "Whether the data directory holds a corrupt engine that a start set aside.",
                integrity.quarantinedData() ? 1 : 0);
        metrics.addGauge(
                "salvaged_files",
                "Files with writes that a recovery removed from this node.",
                integrity.salvagedFileCount());
        for (ScrubStatus scrub : integrity.scrubs()) {
            String prefix = "scrub_" + scrub.target().getName();
            metrics.addGauge(prefix + "_pass_ratio", "Checked share of the current pass.", scrub.passFraction());
            metrics.addGauge(
                    prefix + "_unverified_seconds",
                    "Time since the last pass ended or the node started.",
                    scrub.unverifiedSeconds());
            metrics.addCounter(prefix + "_passes", "Completed passes.", scrub.completedPassCount());
            metrics.addCounter(prefix + "_checked_bytes", "Bytes read in all passes.", scrub.checkedBytes());
        }
    }
}
