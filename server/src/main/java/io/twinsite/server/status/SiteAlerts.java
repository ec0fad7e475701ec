package io.twinsite.server.status;

import io.twinsite.model.Site;
import io.twinsite.protocol.http.Alert;
import io.twinsite.protocol.http.Alert.Cause;
import java.util.ArrayList;
import java.util.List;

/** Collects the alerts of one site. */
final class SiteAlerts {
    private static final int MAX_LISTED_PARTITIONS = 8;

    private final Site site;
    private final List<Alert> alerts = new ArrayList<>();

    SiteAlerts(Site site) {
        this.site = site;
    }

    void addAlert(Cause cause, String message) {
        alerts.add(new Alert(cause, site.getName(), message));
    }

    /** Adds an alert that counts and lists {@code partitions}, unless there is none. */
    void addPartitionAlert(Cause cause, String condition, List<Integer> partitions) {
        if (!partitions.isEmpty()) {
            addAlert(
                    cause,
                    "%s: partition_count=%d, first_partitions=%s"
                            .formatted(
                                    condition,
                                    partitions.size(),
                                    partitions.stream()
                                            .limit(MAX_LISTED_PARTITIONS)
                                            .toList()));
        }
    }

    List<Alert> getAlerts() {
        return List.copyOf(alerts);
    }
}
