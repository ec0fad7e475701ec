package io.twinsite.tools.report;

import static io.twinsite.tools.terminal.Quantities.formatCount;
import static java.util.Objects.requireNonNullElse;

import io.twinsite.model.Key;
import io.twinsite.protocol.http.ClusterStatus;
import io.twinsite.protocol.http.LostDocumentJson;
import io.twinsite.protocol.http.NodeIntegrity;
import io.twinsite.protocol.http.NodeStatus;
import io.twinsite.protocol.http.ScrubStatus;
import io.twinsite.protocol.http.SiteStatus;
import io.twinsite.tools.terminal.Quantities;
import io.twinsite.tools.terminal.Table;
import io.twinsite.tools.terminal.Terminal;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Prints the damage, the repairs and the scrubs in the cluster's status. */
public final class DamagePrinter {
    private static final int PERCENT = 100;

    private DamagePrinter() {}

    /** Names the nodes that may still hold a copy of the lost document {@code key}. */
    public static void printSilentNodes(ClusterStatus status, String key) {
        streamLostDocuments(status.sites())
                .filter(lost -> key.equals(formatKey(lost)))
                .flatMap(lost -> lost.silentNodes().stream())
                .distinct()
                .forEach(node -> Terminal.printDiagnostic(node + " does not answer, and may hold an intact copy."));
    }

    private static String formatKey(LostDocumentJson lost) {
        return Key.formatKey(requireNonNullElse(lost.key(), "(unknown key)"), lost.collection());
    }

    static void printDamage(List<SiteStatus> sites) {
        var table = new Table(
                "NODE", "DAMAGED RECORDS", "REPAIRED", "DAMAGED REPLICAS", "REPAIRED", "QUARANTINE", "SCRUBS");
        var lostTable = new Table("LOST DOCUMENT", "PARTITION", "SILENT NODES");
        for (SiteStatus site : sites) {
            site.nodes().stream().filter(NodeStatus::reachable).forEach(node -> addNodeRow(table, node));
            streamLostDocuments(List.of(site))
                    .forEach(lost -> lostTable.addRow(
                            formatKey(lost),
                            site.name() + "/" + lost.partition(),
                            lost.silentNodes().isEmpty() ? "none" : String.join(", ", lost.silentNodes())));
        }
        StatusPrinter.printSection(table);
        if (streamLostDocuments(sites).findAny().isPresent()) {
            StatusPrinter.printSection(lostTable);
        }
    }

    private static Stream<LostDocumentJson> streamLostDocuments(List<SiteStatus> sites) {
        return sites.stream().flatMap(site -> site.lostDocuments().stream());
    }

    private static void addNodeRow(Table table, NodeStatus node) {
        NodeIntegrity integrity = node.integrity();
        if (integrity == null) {
            table.addRow(node.name(), StatusPrinter.UNKNOWN, "", StatusPrinter.UNKNOWN, "", "", StatusPrinter.UNKNOWN);
            return;
        }
        table.addRow(
                node.name(),
                formatCount(integrity.damagedRecordCount()),
                formatCount(integrity.repairedRecordCount()),
                formatCount(integrity.damagedReplicaCount()),
                formatCount(integrity.repairedReplicaCount()),
                integrity.quarantinedData() ? "present" : "none",
                integrity.scrubs().stream().map(DamagePrinter::describeScrub).collect(Collectors.joining(", ")));
    }

    private static String describeScrub(ScrubStatus scrub) {
        String progress = scrub.passFraction() < 1
                ? (int) (PERCENT * scrub.passFraction()) + "%"
                : Quantities.formatDuration(Duration.ofSeconds(scrub.unverifiedSeconds())) + " ago";
        return scrub.target().getName() + " " + progress;
    }
}
