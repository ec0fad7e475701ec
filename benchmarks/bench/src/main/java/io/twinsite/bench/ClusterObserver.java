package io.twinsite.bench;

import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ClusterStatus;
import io.twinsite.protocol.http.SiteStatus;
import io.twinsite.tools.Polling;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import java.time.Duration;
import java.util.function.Predicate;

/** Reads the cluster's status and waits for conditions on it. */
public record ClusterObserver(ApiClient client) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    public ClusterStatus fetchStatus() {
        return client.fetchJson(ApiRequest.get(ApiPaths.STATUS), ClusterStatus.class);
    }

    /** Returns whether, within {@code timeout}, every partition served and no write awaited its verdict. */
    public boolean waitUntilDrained(Duration timeout) {
        return waitForStatus(timeout, status -> status.sites().stream().allMatch(ClusterObserver::isDrained));
    }

    /** Returns whether, within {@code timeout}, every node was reachable and every replica had caught up. */
    public boolean waitUntilRecovered(Duration timeout) {
        return waitForStatus(timeout, status -> status.sites().stream().allMatch(ClusterObserver::isRecovered));
    }

    public boolean waitForStatus(Duration timeout, Predicate<ClusterStatus> condition) {
        return Polling.waitUntil(timeout, () -> {
            Polling.sleep(POLL_INTERVAL);
            try {
                return condition.test(fetchStatus());
            } catch (ToolException _) {
                return false;
            }
        });
    }

    private static boolean isDrained(SiteStatus site) {
        return isServing(site) && site.replication().backlogCount() == 0 && site.deferredWriteCount() == 0;
    }

    private static boolean isRecovered(SiteStatus site) {
        return isServing(site)
                && site.nodes().stream().allMatch(node -> node.reachable() && node.recoveringReplicaCount() == 0);
    }

    public static boolean isServing(SiteStatus site) {
        return site.reachable() && site.servingPartitionCount() == site.partitionCount();
    }
}
