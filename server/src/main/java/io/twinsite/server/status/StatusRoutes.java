package io.twinsite.server.status;

import io.netty.handler.codec.http.HttpMethod;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.twinsite.model.Site;
import io.twinsite.protocol.http.Alert;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ClusterStatus;
import io.twinsite.protocol.http.PartitionList;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.http.ApiRequest;
import io.twinsite.server.http.ApiResponse;
import io.twinsite.server.http.Route;
import io.twinsite.server.membership.MembershipService;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.security.Permission;
import io.twinsite.shard.peer.NodeId;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;

/** The status, metrics, liveness and readiness endpoints. */
public final class StatusRoutes {
    private final NodeServices services;
    private final StatusCollector collector;
    private final HealthCollector health;
    private final MembershipService membership;
    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final ReadinessCheck readiness;

    public StatusRoutes(
            NodeServices services, StatusCollector collector, HealthCollector health, MembershipService membership) {
        this.membership = membership;
        this.health = health;
        this.services = services;
        this.collector = collector;
        this.readiness = new ReadinessCheck(services, collector);
        registry.register((MultiCollector)
                () -> NodeMetrics.createSnapshots(collector.createLocalReport(), health.measureLocalHealth()));
        registry.register((MultiCollector) () -> LatencyMetrics.createSnapshots(services));
        registry.register((MultiCollector) () -> EngineMetrics.createSnapshots(services));
        registry.register((MultiCollector) () -> LoadMetrics.createSnapshots(services));
        ProcessMetrics.builder().register(registry);
        JvmMemoryMetrics.builder().register(registry);
        JvmGarbageCollectorMetrics.builder().register(registry);
    }

    public List<Route> getRoutes() {
        return List.of(
                new Route(HttpMethod.GET, ApiPaths.STATUS, Permission.MONITOR, this::getStatus, "scope"),
                new Route(HttpMethod.GET, ApiPaths.PARTITIONS, Permission.MONITOR, this::listPartitions, "scope"),
                new Route(HttpMethod.GET, ApiPaths.METRICS, Permission.MONITOR, _ -> getMetrics()),
                new Route(HttpMethod.GET, ApiPaths.HEALTH, null, _ -> ApiResponse.ofJson(Map.of("status", "alive"))),
                new Route(
                        HttpMethod.GET,
                        ApiPaths.READY,
                        null,
                        readiness::checkReadiness,
                        ReadinessCheck.MAX_INBOUND_LAG,
                        ReadinessCheck.STARTUP_ONLY));
    }

    private ApiResponse getStatus(ApiRequest request) {
        List<Site> scope = parseScope(request);
        var healthReports =
                CompletableFuture.supplyAsync(() -> health.collectReports(scope), Thread::startVirtualThread);
        List<SiteReport> sites = collector.collectSettledReports(scope);
        Duration clockSkewBound = services.config().tuning().clockSkewBound();
        List<Alert> alerts = new ArrayList<>(AlertRules.findAlerts(sites, clockSkewBound));
        NavigableMap<NodeId, HealthReport> healthByNode = Blocking.awaitResult(healthReports);
        alerts.addAll(HealthReport.findAlerts(healthByNode));
        return ApiResponse.ofJson(new ClusterStatus(
                services.self().toString(),
                alerts.isEmpty(),
                alerts,
                sites.stream()
                        .map(site -> site.toSiteStatus((node, status) -> status.withState(
                                membership.findMemberState(node),
                                healthByNode.containsKey(node)
                                        && !healthByNode
                                                .get(node)
                                                .status()
                                                .findings()
                                                .isEmpty())))
                        .toList()));
    }

    private ApiResponse listPartitions(ApiRequest request) {
        return ApiResponse.ofJson(new PartitionList(collector.collectReports(parseScope(request)).stream()
                // Clients take the partition count from their own site's entries.
                .filter(site -> site.getSite() == services.self().site()
                        || !site.getNodeReports().isEmpty())
                .flatMap(site -> site.summarizePartitions().stream())
                .toList()));
    }

    // On a virtual thread, the library's BufferedWriter grows by one write at a time, which allocates 8 MB.
    private ApiResponse getMetrics() {
        MetricSnapshots snapshots = registry.scrape();
        return ApiResponse.ofBytes(
                PrometheusTextFormatWriter.CONTENT_TYPE,
                CompletableFuture.supplyAsync(() -> formatMetrics(snapshots)).join());
    }

    private static byte[] formatMetrics(MetricSnapshots snapshots) {
        var text = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(text, snapshots);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return text.toByteArray();
    }

    private List<Site> parseScope(ApiRequest request) {
        boolean includesBothSites =
                request.parameters().getChoice("scope", "all", "site").equals("all");
        return includesBothSites
                ? List.of(Site.values())
                : List.of(services.self().site());
    }
}
