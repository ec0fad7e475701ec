package io.twinsite.server.status;

import io.twinsite.protocol.http.Alert.Cause;
import io.twinsite.protocol.http.LostDocumentJson;
import io.twinsite.protocol.http.NodeIntegrity;
import io.twinsite.protocol.http.ScrubStatus;
import io.twinsite.shard.peer.NodeId;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** The alerts about damaged data, and about data that has not been checked for damage. */
final class DamageAlerts {
    private static final long MAX_UNVERIFIED_SECONDS = TimeUnit.DAYS.toSeconds(7);
    private static final int MAX_LISTED_KEYS = 8;

    private DamageAlerts() {}

    static void addAlerts(SiteReport site, SiteAlerts alerts) {
        List<LostDocumentJson> lostDocuments = DamageSummaries.listLostDocuments(site);
        if (!lostDocuments.isEmpty()) {
            alerts.addAlert(
                    Cause.DATA_LOST,
                    "documents are damaged, and no intact copy is reachable: document_count=%d, first_keys=%s, silent_nodes=%s"
                            .formatted(
                                    DamageSummaries.countLostDocuments(site),
                                    lostDocuments.stream()
                                            .map(LostDocumentJson::key)
                                            .filter(Objects::nonNull)
                                            .limit(MAX_LISTED_KEYS)
                                            .toList(),
                                    lostDocuments.stream()
                                            .flatMap(lost -> lost.silentNodes().stream())
                                            .distinct()
                                            .toList()));
        }
        for (NodeReport node : site.getNodeReports()) {
            checkNode(node.node(), DamageSummaries.summarizeNode(node), alerts);
        }
    }

    private static void checkNode(NodeId node, NodeIntegrity integrity, SiteAlerts alerts) {
        int recordCount = integrity.damagedRecordCount() - integrity.lostRecordCount();
        if (recordCount > 0 || integrity.damagedReplicaCount() > 0) {
            alerts.addAlert(
                    Cause.DATA_DAMAGED,
                    "%s is repairing damaged data; delete nothing: record_count=%d, replica_count=%d"
                            .formatted(node, recordCount, integrity.damagedReplicaCount()));
        }
        if (integrity.salvagedFileCount() > 0) {
            alerts.addAlert(
                    Cause.WRITES_SALVAGED,
                    "%s saved writes that a recovery may have dropped; see salvage/ in its data directory: file_count=%d"
                            .formatted(node, integrity.salvagedFileCount()));
        }
        for (ScrubStatus scrub : integrity.scrubs()) {
            if (scrub.unverifiedSeconds() > MAX_UNVERIFIED_SECONDS) {
                alerts.addAlert(
                        Cause.SCRUB_OVERDUE,
                        "%s has not completed a scrub: target=%s, unverified_seconds=%d, limit=%d"
                                .formatted(
                                        node,
                                        scrub.target().getName(),
                                        scrub.unverifiedSeconds(),
                                        MAX_UNVERIFIED_SECONDS));
            }
        }
    }
}
