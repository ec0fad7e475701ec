package io.twinsite.server.status;

import io.twinsite.protocol.http.Alert.Cause;
import java.time.Duration;
import java.util.List;

/** The alerts about wrong clocks (rule 8). */
final class ClockAlerts {
    private final SiteAlerts alerts;
    private final long boundMillis;

    private ClockAlerts(SiteAlerts alerts, Duration skewBound) {
        this.alerts = alerts;
        this.boundMillis = skewBound.toMillis();
    }

    static void addAlerts(SiteReport site, Duration skewBound, SiteAlerts alerts) {
        var rules = new ClockAlerts(alerts, skewBound);
        rules.checkSkew(site.getNodeReports());
    }

    private void checkSkew(List<NodeReport> nodes) {
        ReplicationEstimates.computeSiteSkewMillis(nodes)
                .ifPresent(skewMillis -> checkBound("the other site's clocks differ from this site's", skewMillis));
        nodes.forEach(node ->
                checkBound("the clock of " + node.node() + " differs from its site's", node.getClockSkewMillis()));
        if (nodes.stream().anyMatch(node -> node.rates().futureTimestampsPerSecond() > 0)) {
            alerts.addAlert(
                    Cause.CLOCK_SKEW, "replicated writes carry timestamps in the future: bound_ms=" + boundMillis);
        }
    }

    private void checkBound(String condition, long skewMillis) {
        if (Math.abs(skewMillis) > boundMillis) {
            alerts.addAlert(
                    Cause.CLOCK_SKEW, "%s: skew_ms=%d, bound_ms=%d".formatted(condition, skewMillis, boundMillis));
        }
    }
}
