package io.twinsite.server.feed;

import io.netty.handler.codec.http.HttpMethod;
import io.twinsite.model.ConflictRecord;
import io.twinsite.partition.api.FeedPage;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ConflictJson;
import io.twinsite.server.collection.CollectionCatalog;
import io.twinsite.server.conflict.ConflictLog;
import io.twinsite.server.gateway.Gateways;
import io.twinsite.server.gateway.ReadBudget;
import io.twinsite.server.http.ApiRequest;
import io.twinsite.server.http.ApiResponse;
import io.twinsite.server.http.Route;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.security.Permission;
import io.twinsite.shard.peer.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The endpoints of the change feed and the conflict feed. */
public final class ChangeFeedRoutes {
    private static final long SESSION_BYTES = 16 << 10;
    private static final long SESSION_BYTES_PER_PARTITION = 256;

    private final ReadBudget sessionBudget = ReadBudget.createHeapShare("open feeds", 32 << 20);
    private final ReadBudget changeBudget = ReadBudget.createHeapShare("the change feed", 32 << 20);
    private final ReadBudget conflictBudget = ReadBudget.createHeapShare("the conflict feed", 48 << 20);
    private final NodeServices services;
    private final CollectionCatalog catalog;
    private final FeedReader reader;
    private final ConflictFeed conflictFeed;

    public ChangeFeedRoutes(
            NodeServices services,
            Gateways gateways,
            CollectionCatalog catalog,
            ConflictLog conflictLog,
            Function<ConflictRecord, ConflictJson> conflictMapper) {
        this.services = services;
        this.catalog = catalog;
        this.reader = new FeedReader(services, gateways);
        this.conflictFeed =
                new ConflictFeed(services, gateways.router(), gateways.replicas(), conflictLog, conflictMapper);
        sessionBudget.registerPool(services.portMemory(), "feed_sessions");
        changeBudget.registerPool(services.portMemory(), "change_feed");
        conflictBudget.registerPool(services.portMemory(), "conflict_feed");
    }

    public List<Route> getRoutes() {
        return List.of(
                new Route(
                        HttpMethod.GET,
                        ApiPaths.CHANGES,
                        Permission.READ,
                        this::streamChanges,
                        "partitions",
                        "kinds",
                        "collections",
                        "cursor",
                        "follow",
                        "heartbeat"),
                new Route(
                        HttpMethod.GET,
                        ApiPaths.CONFLICT_FEED,
                        Permission.READ,
                        this::streamConflicts,
                        "partitions",
                        "cursor",
                        "follow",
                        "heartbeat"));
    }

    private ApiResponse streamChanges(ApiRequest apiRequest) {
        return streamFeed(apiRequest, changeBudget, request -> {
            request.collections().forEach(catalog::requireCollection);
            return new DocumentFeed(reader, request, changeBudget);
        });
    }

    private ApiResponse streamConflicts(ApiRequest apiRequest) {
        return streamFeed(apiRequest, conflictBudget, _ -> conflictFeed);
    }

    private <P extends FeedPage> ApiResponse streamFeed(
            ApiRequest apiRequest, ReadBudget pollBudget, Function<FeedRequest, Feed<P>> feedFactory) {
        var request = FeedRequest.fromParameters(
                apiRequest.parameters(), services.config().partitionCount());
        Set<Integer> partitions = Objects.requireNonNullElseGet(request.partitions(), this::getLedPartitions);
        var session = new FeedSession<>(feedFactory.apply(request), request, partitions, pollBudget);
        var sessionReservation = sessionBudget.openReservation(Duration.ZERO);
        Runnable releaseMemory = () -> {
            session.close();
            sessionReservation.close();
        };
        try {
            sessionReservation.growTo(SESSION_BYTES
                    + SESSION_BYTES_PER_PARTITION
                            * Math.max(partitions.size(), request.cursors().size()));
            session.startPolling();
        } catch (RuntimeException failure) {
            releaseMemory.run();
            throw failure;
        }
        return ApiResponse.ofJsonLines(stream -> session.streamPages(
                        stream,
                        () -> request.partitions() == null
                                && !getLedPartitions().equals(partitions)))
                .withOnWritten(releaseMemory);
    }

    private Set<Integer> getLedPartitions() {
        NodeId self = services.self();
        return IntStream.range(0, services.config().partitionCount())
                .filter(partition -> services.leaders().getLeader(self.site(), partition) == self.number())
                .boxed()
                .collect(Collectors.toSet());
    }
}
