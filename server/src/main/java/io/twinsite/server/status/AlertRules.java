package io.twinsite.server.status;

import io.twinsite.protocol.http.Alert;
import io.twinsite.protocol.http.Alert.Cause;
import io.twinsite.shard.peer.NodeId;
import java.time.Duration;
import java.util.List;

/** Names what is wrong at each reported site. */
final class AlertRules {
    private AlertRules() {}

    static List<Alert> findAlerts(List<SiteReport> sites, Duration clockSkewBound) {
        List<NodeId> fullNodes = sites.stream()
                .flatMap(site -> site.getNodeReports().stream())
                .filter(DiskAlerts::isDiskFull)
                .map(NodeReport::node)
                .toList();
        return sites.stream()
                .flatMap(site -> findSiteAlerts(site, fullNodes, clockSkewBound).stream())
                .toList();
    }

    private static List<Alert> findSiteAlerts(SiteReport site, List<NodeId> fullNodes, Duration clockSkewBound) {
        var alerts = new SiteAlerts(site.getSite());
        if (site.getNodeReports().isEmpty()) {
            alerts.addAlert(Cause.SITE_UNREACHABLE, "no node of the site answers: the link is down, or the site is");
        } else {
            site.getUnreachableNodes()
                    .forEach(node -> alerts.addAlert(Cause.NODE_UNREACHABLE, node + " does not answer"));
            PartitionAlerts.addAlerts(site, alerts);
            StreamAlerts.addAlerts(site, fullNodes, alerts);
            ClockAlerts.addAlerts(site, clockSkewBound, alerts);
            DiskAlerts.addAlerts(site, alerts);
            DamageAlerts.addAlerts(site, alerts);
        }
        return alerts.getAlerts();
    }
}
