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
        rules.checkStep(site);
        rules.checkAgreement(site);
        rules.checkSkew(site.getNodeReports());
    }

    private void checkStep(SiteReport site) {
        Long stepMillis = ClockSummaries.summarizeSite(site).stepMillis();
        if (stepMillis != null && Math.abs(stepMillis) > boundMillis) {
            alerts.addAlert(
                    Cause.CLOCK_STEP,
                    "nodes ignore a step of the site's clocks, and have stopped purges; correct the clocks, or run `site accept-time %s` if they are right: step_ms=%d, bound_ms=%d"
                            .formatted(site.getSite().getName(), stepMillis, boundMillis));
        }
    }

    private void checkAgreement(SiteReport site) {
        List<NodeReport> nodes = site.getNodeReports().stream()
                .filter(node -> node.streamClocks().anyMatch(clocks -> clocks.siteStepMillis() == null))
                .toList();
        // Without a majority of running nodes, the missing agreement says nothing about their clocks.
        if (!nodes.isEmpty()
                && site.getNodeReports().size() > site.getUnreachableNodes().size()) {
            alerts.addAlert(
                    Cause.CLOCKS_DISAGREE,
                    "nodes see no majority of the site's clocks agree, and have stopped purges: node_count=%d, first_node=%s, bound_ms=%d"
                            .formatted(nodes.size(), nodes.getFirst().node(), boundMillis));
        }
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
