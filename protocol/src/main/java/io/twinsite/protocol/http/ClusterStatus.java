package io.twinsite.protocol.http;

import java.util.List;

/**
 * The state of the cluster as one node sees it.
 *
 * @param reportedBy the node that collected the status
 * @param healthy whether {@code alerts} is empty
 */
public record ClusterStatus(String reportedBy, boolean healthy, List<Alert> alerts, List<SiteStatus> sites) {
    /** Returns the status of the site {@code name}, which the request's scope must have included. */
    public SiteStatus getSite(String name) {
        return sites.stream()
                .filter(site -> site.name().equals(name))
                .findFirst()
                .orElseThrow();
    }
}
