package io.twinsite.server.api;

import io.netty.handler.codec.http.HttpMethod;
import io.twinsite.model.Key;
import io.twinsite.partition.api.Response;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.recovery.LeaderRecovery;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.gateway.LeaderRouter;
import io.twinsite.server.gateway.LocalReplicas;
import io.twinsite.server.gateway.Procedure;
import io.twinsite.server.http.ApiRequest;
import io.twinsite.server.http.ApiResponse;
import io.twinsite.server.http.Route;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.security.Permission;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Lets an operator accept the loss of a document that has no intact copy. */
final class LossRoutes {
    private static final LeaderRouter.Policy POLICY =
            new LeaderRouter.Policy(Duration.ofSeconds(10), Duration.ofSeconds(10), false);

    private final LeaderRouter router;
    private final LocalReplicas replicas;
    private final Procedure<Key, Response> acceptProcedure;

    LossRoutes(NodeServices services, LeaderRouter router, LocalReplicas replicas) {
        this.router = router;
        this.replicas = replicas;
        this.acceptProcedure =
                new Procedure<>(services, "document.accept-loss", Key.class, Response.class, this::acceptLocally);
    }

    List<Route> getRoutes() {
        return List.of(new Route(HttpMethod.POST, ApiPaths.ACCEPT_LOSS, Permission.ADMINISTER, this::acceptLoss));
    }

    private ApiResponse acceptLoss(ApiRequest request) {
        Key key = request.parameters().getKey();
        return StoreResponses.toWriteResponse(
                router.callLeader(router.getLocalSite(), key, acceptProcedure, key, POLICY), false);
    }

    private Response acceptLocally(Key key) {
        return Blocking.awaitResult(replicas.visitLeader(router.getPartition(key), replica -> {
            var result = new CompletableFuture<Response>();
            LeaderRecovery.acceptLoss(replica, key, result::complete);
            return result;
        }));
    }
}
