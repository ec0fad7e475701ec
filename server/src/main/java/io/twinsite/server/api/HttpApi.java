package io.twinsite.server.api;

import io.twinsite.model.Site;
import io.twinsite.server.collection.CollectionCatalog;
import io.twinsite.server.conflict.ConflictLog;
import io.twinsite.server.feed.ChangeFeedRoutes;
import io.twinsite.server.gateway.Gateways;
import io.twinsite.server.http.HttpChannelInitializer;
import io.twinsite.server.http.HttpLimits;
import io.twinsite.server.http.Route;
import io.twinsite.server.membership.MembershipService;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.replication.ReplicationRoutes;
import io.twinsite.server.scan.ScanRoutes;
import io.twinsite.server.status.HealthCollector;
import io.twinsite.server.status.StatusCollector;
import io.twinsite.server.status.StatusRoutes;
import io.twinsite.server.verify.VerifyRoutes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Assembles a node's HTTP API. */
public final class HttpApi {
    private HttpApi() {}

    /** Registers the API's procedures with the node's RPC, and returns the initializer of its HTTP port. */
    public static HttpChannelInitializer createChannelInitializer(
            NodeServices services, Gateways gateways, CollectionCatalog catalog, MembershipService membership) {
        var initializer = new HttpChannelInitializer(
                createRoutes(services, gateways, catalog, membership),
                services.authenticator(),
                services.createClientPortTls(),
                HttpLimits.createDefault());
        initializer.registerPools(services.portMemory());
        return initializer;
    }

    static List<Route> createRoutes(
            NodeServices services, Gateways gateways, CollectionCatalog catalog, MembershipService membership) {
        Site site = services.self().site();
        var router = gateways.router();
        var replicas = gateways.replicas();
        var documents = gateways.documents();
        var conflictLog = new ConflictLog(services, router, replicas);
        var statusCollector = new StatusCollector(services);

        var health = new HealthCollector(services);

        var routes = new ArrayList<Route>();
        var collections = new CollectionRoutes(catalog);
        routes.addAll(collections.getRoutes());
        routes.addAll(new SdkBucketRoutes(services, catalog).getRoutes());
        routes.addAll(collections.requireCollection(new DocumentRoutes(documents).getRoutes()));
        routes.addAll(collections.requireCollection(new ContentRoutes(documents).getRoutes()));
        routes.addAll(new ScanRoutes(services, router, replicas, documents).getRoutes());
        routes.addAll(collections.requireCollection(new VerdictRoutes(gateways.verdicts()).getRoutes()));
        routes.addAll(new ExplainRoutes(router, documents, conflictLog).getRoutes());
        routes.addAll(new LossRoutes(services, router, replicas).getRoutes());
        routes.addAll(new ConflictRoutes(
                        site,
                        services.shards(),
                        conflictLog,
                        services.config().tuning().clockSkewBound())
                .getRoutes());
        routes.addAll(new ReinsertionRoutes(gateways).getRoutes());
        routes.addAll(new RestoreRoutes(services, documents, conflictLog).getRoutes());
        routes.addAll(
                new ChangeFeedRoutes(services, gateways, catalog, conflictLog, JsonViews::toConflictJson).getRoutes());
        routes.addAll(new StatusRoutes(services, statusCollector, health, membership).getRoutes());
        routes.addAll(new VerifyRoutes(services, replicas, statusCollector).getRoutes());
        routes.addAll(new ReplicationRoutes(services, router, replicas, membership::trustLocalMemberTable).getRoutes());
        routes.addAll(new ClockRoutes(services).getRoutes());
        routes.addAll(membership.getRoutes(() -> findImpairedNodes(site, health, statusCollector)));
        routes.addAll(new SiteListRoutes(services).getRoutes());
        routes.addAll(new FaultRoutes(services).getRoutes());
        routes.addAll(StaticRoutes.getRoutes());
        return routes;
    }

    private static Set<Integer> findImpairedNodes(Site site, HealthCollector health, StatusCollector status) {
        var nodes = new HashSet<>(health.findStalledNodes());
        var report = status.collectReports(List.of(site)).getFirst();
        nodes.addAll(report.findNodesNeedingCopies());
        nodes.addAll(report.findFullNodes());
        return nodes;
    }
}
