package io.twinsite.server.feed;

import io.netty.handler.codec.http.HttpMethod;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.server.NodeServices;
import io.twinsite.server.gateway.LeaderRouter;
import io.twinsite.server.gateway.LocalReplicas;
import io.twinsite.server.http.ApiRequest;
import io.twinsite.server.http.ApiResponse;
import io.twinsite.server.http.Route;
import io.twinsite.server.security.Permission;
import io.twinsite.shard.NodeId;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The change feed endpoint. */
public final class ChangeFeedRoutes {
    private final NodeServices services;
    private final FeedReader reader;

    public ChangeFeedRoutes(NodeServices services, LeaderRouter router, LocalReplicas replicas) {
        this.services = services;
        this.reader = new FeedReader(services, router, replicas);
    }

    public List<Route> getRoutes() {
        return List.of(new Route(
                HttpMethod.GET,
                ApiPaths.CHANGES,
                Permission.READ,
                this::streamChanges,
                "partitions",
                "kinds",
                "cursor",
                "follow",
                "heartbeat"));
    }

    private ApiResponse streamChanges(ApiRequest apiRequest) {
        var request = FeedRequest.fromParameters(
                apiRequest.parameters(), services.config().partitionCount());
        Set<Integer> partitions = Objects.requireNonNullElseGet(request.partitions(), this::getLedPartitions);
        var session = new FeedSession(reader, request, partitions);
        return ApiResponse.ofJsonLines(stream -> session.streamChanges(
                stream,
                () -> request.partitions() == null && !getLedPartitions().equals(partitions)));
    }

    private Set<Integer> getLedPartitions() {
        NodeId self = services.self();
        return IntStream.range(0, services.config().partitionCount())
                .filter(partition -> services.leaders().getLeader(self.site(), partition) == self.number())
                .boxed()
                .collect(Collectors.toSet());
    }
}
