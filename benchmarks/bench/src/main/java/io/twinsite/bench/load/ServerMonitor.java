package io.twinsite.bench.load;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.twinsite.bench.report.ServerUsage;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ClusterStatus;
import io.twinsite.protocol.http.NodeStatus;
import io.twinsite.protocol.http.ReplicationSummary;
import io.twinsite.protocol.http.SiteStatus;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/** Polls the cluster's status during a load. It adds up differences, so that a node's restart loses one interval only. */
final class ServerMonitor {
    private static final long INTERVAL_NANOS = SECONDS.toNanos(2);

    private final ApiClient client;
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("server-monitor").daemon().factory());
    private final Map<String, NodeStatus> previousStatuses = new HashMap<>();
    private ServerUsage usage = ServerUsage.NONE;

    ServerMonitor(ApiClient client, Duration startDelay) {
        this.client = client;
        var _ = executor.scheduleWithFixedDelay(this::sampleStatus, startDelay.toNanos(), INTERVAL_NANOS, NANOSECONDS);
    }

    ServerUsage finish() {
        executor.close();
        sampleStatus();
        return usage;
    }

    private void sampleStatus() {
        List<SiteStatus> sites;
        try {
            sites = client.fetchJson(ApiRequest.get(ApiPaths.STATUS), ClusterStatus.class)
                    .sites();
        } catch (ToolException _) {
            return; // The next sample covers this interval too.
        }
        long lockCount = sites.stream().mapToLong(SiteStatus::lockCount).sum();
        for (SiteStatus site : sites) {
            ReplicationSummary replication = site.replication();
            usage = usage.mergeWith(
                    new ServerUsage(0, 0, replication.lagMillis(), replication.backlogCount(), lockCount, 0));
            site.nodes().stream().filter(NodeStatus::reachable).forEach(this::addNodeUsage);
        }
    }

    private void addNodeUsage(NodeStatus node) {
        NodeStatus previous = requireNonNullElse(previousStatuses.put(node.name(), node), node);
        long cpuMillis = computeIncrease(previous.processCpuMillis(), node.processCpuMillis());
        long linkBytes = computeIncrease(previous.linkSentBytes(), node.linkSentBytes());
        usage = usage.mergeWith(new ServerUsage(cpuMillis, linkBytes, 0, 0, 0, node.heapUsedBytes()));
    }

    /** A counter that has decreased was reset by a restart. */
    private static long computeIncrease(long previous, long current) {
        return current >= previous ? current - previous : current;
    }
}
