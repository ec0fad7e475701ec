package io.twinsite.server.gateway;

import io.twinsite.server.node.NodeServices;

/** How the client ports reach other nodes. A node has one instance, because each part registers procedures. */
public record Gateways(
        LeaderRouter router,
        LocalReplicas replicas,
        DocumentGateway documents,
        VerdictGateway verdicts,
        ReinsertionGateway reinsertions,
        ChangeSubscriptions subscriptions) {
    public static Gateways createGateways(NodeServices services) {
        var router = new LeaderRouter(services);
        var replicas = new LocalReplicas(services);
        var documents = new DocumentGateway(services, router, replicas);
        return new Gateways(
                router,
                replicas,
                documents,
                new VerdictGateway(services, router, replicas, documents),
                new ReinsertionGateway(services, router, replicas),
                new ChangeSubscriptions(services));
    }
}
