package io.twinsite.server.status;

import io.twinsite.model.Site;
import io.twinsite.node.NodeId;
import io.twinsite.server.NodeServices;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.gateway.Procedure;
import io.twinsite.server.peer.RpcException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Collects reports from the nodes of both sites, with one concurrent call to each. */
public final class StatusCollector {
    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(2);
    private static final String VERSION =
            Objects.requireNonNullElse(StatusCollector.class.getPackage().getImplementationVersion(), "development");

    private final NodeServices services;
    private final RateSampler rateSampler = new RateSampler();
    private final Procedure<NodeId, NodeReport> reportProcedure;

    public StatusCollector(NodeServices services) {
        this.services = services;
        this.reportProcedure =
                new Procedure<>(services, "status.report", NodeId.class, NodeReport.class, _ -> createLocalReport());
        rateSampler.startSampling(services);
    }

    /** Returns the report of each of {@code sites}, in order. */
    public List<SiteReport> collectReports(List<Site> sites) {
        return Blocking.mapConcurrently(sites, site -> {
            List<NodeId> members = services.members().getNodeIds(site);
            List<NodeReport> reports = Blocking.mapConcurrently(members, this::fetchReport).stream()
                    .flatMap(Optional::stream)
                    .toList();
            return new SiteReport(site, services.config().partitionCount(), members, reports);
        });
    }

    NodeReport createLocalReport() {
        var storage = services.storage();
        var resources = new NodeReport.Resources(
                VERSION,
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
                services.config().tuning().backlogDiskBudget().bytes());
        List<ShardReport> shards = Blocking.awaitResult(services.shards().callAllShards(ShardReport::fromShard));
        return new NodeReport(services.self(), resources, rateSampler.getRates(), shards);
    }

    private Optional<NodeReport> fetchReport(NodeId node) {
        try {
            return Optional.of(reportProcedure.callNode(node, node, REPORT_TIMEOUT));
        } catch (RpcException unreachable) {
            return Optional.empty();
        }
    }
}
