package io.twinsite.tools.local;

import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.config.Durations;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ClusterStatus;
import io.twinsite.protocol.http.SiteStatus;
import io.twinsite.tools.Polling;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.link.LinkControl;
import java.time.Duration;
import java.util.List;

/** Waits for new processes to serve, and fails at once, with its log, if one of them exits. */
final class StartupMonitor {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

    private final List<ManagedProcess> processes;
    private final Duration timeout;
    private final long startNanos = System.nanoTime();

    StartupMonitor(List<ManagedProcess> processes, Duration timeout) {
        this.processes = processes;
        this.timeout = timeout;
    }

    void waitForLink(LinkControl link) {
        retryProbe(link::getConditions);
    }

    void waitForEndpoint(ClusterFile cluster, NodeName name, String path) {
        try (var client = ApiClient.forNode(cluster, name)) {
            retryProbe(() -> client.fetchBytes(ApiRequest.get(path)));
        }
    }

    void waitForPartitions(ClusterFile cluster) {
        cluster.getNodes().forEach(node -> waitForEndpoint(cluster, node.name(), ApiPaths.READY));
        try (var client = ApiClient.forCluster(cluster)) {
            retryProbe(() -> client.fetchJson(ApiRequest.get(ApiPaths.STATUS), ClusterStatus.class)
                    .sites()
                    .forEach(StartupMonitor::requireServing));
        }
    }

    private static void requireServing(SiteStatus site) {
        if (!site.reachable() || site.servingPartitionCount() < site.partitionCount()) {
            throw new ToolException("site=%s, reachable=%b, serving_partition_count=%d, partition_count=%d"
                    .formatted(site.name(), site.reachable(), site.servingPartitionCount(), site.partitionCount()));
        }
    }

    private void retryProbe(Runnable probe) {
        while (true) {
            try {
                probe.run();
                return;
            } catch (ToolException e) {
                processes.forEach(StartupMonitor::requireRunning);
                if (System.nanoTime() - startNanos >= timeout.toNanos()) {
                    throw new ToolException(
                            "not ready after %s: %s".formatted(Durations.format(timeout), e.getMessage()), e);
                }
                Polling.sleep(RETRY_INTERVAL);
            }
        }
    }

    private static void requireRunning(ManagedProcess process) {
        if (!process.isRunning()) {
            throw new ToolException("%s exited during start-up; %s ends with:\n%s"
                    .formatted(process.getName(), process.getLogFile(), process.readLogTail()));
        }
    }
}
