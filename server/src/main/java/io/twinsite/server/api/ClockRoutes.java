package io.twinsite.server.api;

import io.netty.handler.codec.http.HttpMethod;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ClockAcceptance;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.gateway.Procedure;
import io.twinsite.server.http.ApiException;
import io.twinsite.server.http.ApiRequest;
import io.twinsite.server.http.ApiResponse;
import io.twinsite.server.http.Route;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.peer.RpcException;
import io.twinsite.server.security.Permission;
import io.twinsite.shard.peer.NodeId;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Lets an operator accept a large step of this site's clocks (rule 8). */
final class ClockRoutes {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    private final NodeServices services;
    private final Procedure<NodeId, NodeStep> acceptProcedure;

    /** The step of one node's running time; null if the node knows no time on which its site agrees. */
    public record NodeStep(@Nullable Long stepNanos) {}

    ClockRoutes(NodeServices services) {
        this.services = services;
        this.acceptProcedure =
                new Procedure<>(services, "clock.accept", NodeId.class, NodeStep.class, _ -> acceptLocally());
    }

    List<Route> getRoutes() {
        return List.of(new Route(
                HttpMethod.POST, ApiPaths.SITE_ACCEPT_TIME, Permission.ADMINISTER, this::acceptSiteTime, "site"));
    }

    private ApiResponse acceptSiteTime(ApiRequest request) {
        var site = services.self().site();
        request.requireSite(site);
        List<NodeId> nodes = services.members().getNodeIds(site);
        List<Long> steps = Blocking.mapConcurrently(nodes, this::acceptAtNode).stream()
                .map(NodeStep::stepNanos)
                .filter(Objects::nonNull)
                .toList();
        if (steps.size() <= nodes.size() / 2) {
            throw new ApiException(
                    ProblemCode.INVALID_STATE,
                    "a majority of the site's nodes must answer and agree on the time: site=%s, accepted_count=%d, node_count=%d"
                            .formatted(site.getName(), steps.size(), nodes.size()));
        }
        return ApiResponse.ofJson(
                new ClockAcceptance(site.getName(), TimeUnit.NANOSECONDS.toMillis(findLargestStep(steps))));
    }

    private NodeStep acceptAtNode(NodeId node) {
        try {
            return acceptProcedure.callNode(node, node, CALL_TIMEOUT);
        } catch (RpcException _) {
            return new NodeStep(null);
        }
    }

    private NodeStep acceptLocally() {
        List<OptionalLong> steps = Blocking.awaitResult(
                services.shards().callAllShards(shard -> shard.getSiteClock().acceptSiteTime()));
        return new NodeStep(
                steps.contains(OptionalLong.empty())
                        ? null
                        : findLargestStep(
                                steps.stream().map(OptionalLong::getAsLong).toList()));
    }

    private static Long findLargestStep(List<Long> steps) {
        return Collections.max(steps, Comparator.comparingLong(Math::abs));
    }
}
