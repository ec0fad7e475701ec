package io.twinsite.server.status;

import io.twinsite.model.Site;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.gateway.NodePoll;
import io.twinsite.server.gateway.Procedure;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.peer.RpcException;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.routing.LeaderDirectory;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Measures this site's inbound lag on demand. Only the leader of partition 0 polls the nodes, at a limited rate, so
 * readiness probes need no credentials and their number does not change the link's traffic. Thread-safe.
 */
final class InboundLagMonitor {
    private static final int LAG_REPORT_CLUSTER_VERSION = 4;
    private static final long MIN_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final Duration POLL_WAIT_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration QUERY_TIMEOUT = Duration.ofMillis(1500);

    private final NodeServices services;
    private final StatusCollector collector;
    private final InboundLagTracker tracker;
    private final NodePoll<LagReport> reportPoll;
    private final Procedure<Long, Measurement> lagQuery;
    private CompletableFuture<?> lastPoll = CompletableFuture.allOf();
    private long nextPollNanos;

    /** {@code lagMillis} is null if the lag is unknown. */
    record Measurement(@Nullable Long lagMillis) {}

    InboundLagMonitor(NodeServices services, StatusCollector collector) {
        this.services = services;
        this.collector = collector;
        this.tracker = new InboundLagTracker(services.config().partitionCount());
        this.nextPollNanos = services.clock().getMonotonicNanos();
        this.reportPoll = NodePoll.register(
                services,
                "status.lag_report",
                LagReport.class,
                StatusCollector.REPORT_TIMEOUT,
                () -> LagReport.fromNodeReport(collector.createLocalReport()));
        this.lagQuery = new Procedure<>(
                services,
                "status.inbound_lag",
                Long.class,
                Measurement.class,
                maxLagMillis -> new Measurement(measureLocally(Duration.ofMillis(maxLagMillis))
                        .map(Duration::toMillis)
                        .orElse(null)));
    }

    /** Returns an upper bound of the lag, or nothing if it is unknown. Waits for a new poll only if it exceeds {@code maxLag}. */
    Optional<Duration> measureLag(Duration maxLag) {
        Site site = services.self().site();
        int leader = services.leaders().getLeader(site, 0);
        if (leader == LeaderDirectory.NO_LEADER) {
            return Optional.empty();
        }
        try {
            Measurement measurement = lagQuery.callNode(new NodeId(site, leader), maxLag.toMillis(), QUERY_TIMEOUT);
            return Optional.ofNullable(measurement.lagMillis()).map(Duration::ofMillis);
        } catch (RpcException _) {
            return Optional.empty();
        }
    }

    private Optional<Duration> measureLocally(Duration maxLag) {
        CompletableFuture<?> poll = startPollIfDue();
        if (findLag().filter(lag -> lag.compareTo(maxLag) <= 0).isEmpty()) {
            var _ = Blocking.awaitCompletion(poll, POLL_WAIT_TIMEOUT);
        }
        return findLag();
    }

    private Optional<Duration> findLag() {
        return tracker.findLag(services.clock().getMonotonicNanos());
    }

    private synchronized CompletableFuture<?> startPollIfDue() {
        long nowNanos = services.clock().getMonotonicNanos();
        if (lastPoll.isDone() && nowNanos - nextPollNanos >= 0) {
            nextPollNanos = nowNanos + MIN_POLL_INTERVAL_NANOS;
            lastPoll = CompletableFuture.runAsync(() -> pollSites(nowNanos), Thread::startVirtualThread);
        }
        return lastPoll;
    }

    // The local reports come last, so that they show a merge which a reported handshake has started.
    private void pollSites(long requestNanos) {
        Site site = services.self().site();
        Collection<LagReport> peerReports = collectReports(site.getPeer());
        tracker.recordReports(requestNanos, collectReports(site), peerReports);
    }

    private Collection<LagReport> collectReports(Site site) {
        if (site == services.self().site()
                || services.storage().getClusterVersion().isActive(LAG_REPORT_CLUSTER_VERSION)) {
            return reportPoll
                    .collectReports(services.members().getNodeIds(site))
                    .values();
        }
        return collector.collectReports(List.of(site)).getFirst().getNodeReports().stream()
                .map(LagReport::fromNodeReport)
                .toList();
    }
}
