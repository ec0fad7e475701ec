package io.twinsite.server.status;

import io.twinsite.model.Site;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.gateway.NodePoll;
import io.twinsite.server.node.NodeServices;
import io.twinsite.shard.peer.NodeId;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;

/** Collects reports from the nodes of both sites, with one concurrent call to each. */
public final class StatusCollector {
    static final Duration REPORT_TIMEOUT = Duration.ofSeconds(2);

    /** Longer than a transfer of leadership takes. */
    private static final Duration ELECTION_RECHECK_DELAY = Duration.ofMillis(300);

    private static final String VERSION =
            Objects.requireNonNullElse(StatusCollector.class.getPackage().getImplementationVersion(), "development");

    private final NodeServices services;
    private final RateSampler rateSampler = new RateSampler();
    private final NodePoll<NodeReport> poll;

    public StatusCollector(NodeServices services) {
        this.services = services;
        this.poll =
                NodePoll.register(services, "status.report", NodeReport.class, REPORT_TIMEOUT, this::createLocalReport);
        rateSampler.startSampling(services);
    }

    /** Returns the report of each of {@code sites}, in order. */
    public List<SiteReport> collectReports(List<Site> sites) {
        Collection<NodeReport> allReports =
                poll.collectReports(services.members().getNodeIds(sites)).values();
        return sites.stream()
                .map(site -> {
                    List<NodeId> members = services.members().getNodeIds(site);
                    List<NodeReport> reports = allReports.stream()
                            .filter(report -> report.node().site() == site)
                            .toList();
                    return new SiteReport(site, services.config().partitionCount(), members, reports);
                })
                .toList();
    }

    /** Like {@link #collectReports}, but a partition that is only changing its leader is not reported as leaderless. */
    List<SiteReport> collectSettledReports(List<Site> sites) {
        return Blocking.mapConcurrently(collectReports(sites), report -> {
            if (!report.mayShowLeaderChange()) {
                return report;
            }
            Blocking.sleepFor(ELECTION_RECHECK_DELAY);
            return report.mergeLaterReport(
                    collectReports(List.of(report.getSite())).getFirst());
        });
    }

    NodeReport createLocalReport() {
        var storage = services.storage();
        var resources = new NodeReport.Resources(
                VERSION,
                storage.getClusterVersion().getActiveVersion(),
                ManagementFactory.getRuntimeMXBean().getUptime(),
                ProcessHandle.current()
                        .info()
                        .totalCpuDuration()
                        .orElse(Duration.ZERO)
                        .toMillis(),
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed(),
                storage.getFreeDiskBytes(),
                storage.getTotalDiskBytes(),
                storage.getEngineBytes(),
                storage.getWalBytes(),
                storage.getWal().getLog().getRetainedBytes(),
                services.config().tuning().computeBacklogBudgetBytes(storage.getTotalDiskBytes()),
                rateSampler.describeDisk(storage.getDiskMonitor()),
                DamageSummaries.readScrubs(storage),
                storage.hasQuarantinedData(),
                storage.getSalvage().countFiles());
        List<ShardReport> shards = Blocking.awaitResult(services.shards().callAllShards(ShardReport::fromShard));
        return new NodeReport(services.self(), resources, rateSampler.getRates(), shards);
    }
}
