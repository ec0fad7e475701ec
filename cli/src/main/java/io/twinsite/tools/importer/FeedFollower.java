package io.twinsite.tools.importer;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.twinsite.protocol.config.Address;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ChangeJson;
import io.twinsite.protocol.kv.ClusterMap;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiException;
import io.twinsite.tools.api.ApiRequest;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Follows the change feed of some partitions with one response from each leader, and resumes after a failover. */
final class FeedFollower implements AutoCloseable {
    private static final String HEARTBEAT_INTERVAL = "2s";
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration SUPERVISION_INTERVAL = Duration.ofMillis(500);

    /** Bounds the length of the request line, which carries one cursor for each partition. */
    private static final int MAX_PARTITIONS_PER_STREAM = 512;

    private final ClusterFile cluster;
    private final ImporterSettings settings;
    private final Supplier<ClusterMap> clusterMap;
    private final Consumer<ChangeJson> consumer;
    private final Map<Integer, String> cursors = new ConcurrentHashMap<>();
    private final Map<Assignment, FeedStream> streams = new HashMap<>();
    private final ScheduledExecutorService supervisor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("feed-supervisor").daemon().factory());
    private final Future<?> supervisionTask;
    private volatile @Nullable String lastFailure;

    private record Assignment(URI nodeUrl, List<Integer> partitions) {}

    private record FeedStream(ApiClient client, Thread reader) {
        void close() {
            client.close();
            reader.interrupt();
        }
    }

    /** {@code consumer} is called on several threads, and may block to slow the feed down. {@code startCursors} is null on a first start. */
    FeedFollower(
            ClusterFile cluster,
            ImporterSettings settings,
            @Nullable Map<Integer, String> startCursors,
            Supplier<ClusterMap> clusterMap,
            Consumer<ChangeJson> consumer) {
        this.cluster = cluster;
        this.settings = settings;
        this.clusterMap = clusterMap;
        this.consumer = consumer;
        if (startCursors != null) {
            cursors.putAll(startCursors);
        } else if (settings.startsAtEnd()) {
            fetchEndCursors();
        }
        supervisionTask =
                supervisor.scheduleWithFixedDelay(this::updateStreams, 0, SUPERVISION_INTERVAL.toNanos(), NANOSECONDS);
    }

    Future<?> getSupervisionTask() {
        return supervisionTask;
    }

    /** Returns cursors up to which the consumer has received every change. */
    Map<Integer, String> copyCursors() {
        return new TreeMap<>(cursors);
    }

    /** Returns and forgets the reason why a response last ended. */
    Optional<String> pollFailure() {
        String failure = lastFailure;
        lastFailure = null;
        return Optional.ofNullable(failure);
    }

    @Override
    public void close() {
        supervisor.close();
        streams.values().forEach(FeedStream::close);
    }

    // Every later request resumes from a cursor, because another "now" would skip the changes in between.
    private void fetchEndCursors() {
        var request =
                ApiRequest.get(ApiPaths.CHANGES).setParameter("kinds", "start").setParameter("cursor", "now");
        try (var client = ApiClient.forSite(cluster, settings.site())) {
            client.streamJsonLines(request, ChangeJson.class, line -> cursors.put(line.partition(), line.cursor()));
        }
    }

    private void updateStreams() {
        List<Assignment> assignments = assignPartitions(clusterMap.get());
        Map.copyOf(streams).forEach((assignment, stream) -> {
            if (!assignments.contains(assignment) || !stream.reader.isAlive()) {
                stream.close();
                streams.remove(assignment);
            }
        });
        assignments.forEach(assignment -> streams.computeIfAbsent(assignment, this::openStream));
    }

    private List<Assignment> assignPartitions(ClusterMap map) {
        Map<Integer, List<Integer>> partitionsByLeader = settings.partitions()
                .selectItems(map.leaderIndexes().length)
                .filter(partition -> map.leaderIndexes()[partition] != ClusterMap.NO_LEADER)
                .boxed()
                .collect(Collectors.groupingBy(partition -> map.leaderIndexes()[partition]));
        var assignments = new ArrayList<Assignment>();
        partitionsByLeader.forEach((leaderIndex, partitions) -> {
            ClusterMap.Node node = map.nodes().get(leaderIndex);
            var nodeUrl = URI.create((map.tls() ? "https://" : "http://") + new Address(node.host(), node.httpPort()));
            partitions.stream()
                    .gather(Gatherers.windowFixed(MAX_PARTITIONS_PER_STREAM))
                    .forEach(window -> assignments.add(new Assignment(nodeUrl, window)));
        });
        return assignments;
    }

    private FeedStream openStream(Assignment assignment) {
        var client =
                new ApiClient(List.of(assignment.nodeUrl), cluster.username(), cluster.password(), cluster.caFile());
        ApiRequest request = createRequest(assignment.partitions);
        return new FeedStream(
                client, Thread.ofPlatform().name("feed-reader").daemon().start(() -> readStream(client, request)));
    }

    private ApiRequest createRequest(List<Integer> partitions) {
        String cursor =
                partitions.stream().map(cursors::get).filter(Objects::nonNull).collect(Collectors.joining(","));
        ApiRequest request = ApiRequest.get(ApiPaths.CHANGES)
                .setParameter(
                        "partitions", partitions.stream().map(String::valueOf).collect(Collectors.joining(",")))
                .setParameter("kinds", "put")
                .setParameter("follow", true)
                .setParameter("heartbeat", HEARTBEAT_INTERVAL)
                .setTimeout(READ_TIMEOUT);
        return cursor.isEmpty() ? request : request.setParameter("cursor", cursor);
    }

    private void readStream(ApiClient client, ApiRequest request) {
        try {
            client.streamJsonLines(request, ChangeJson.class, change -> {
                if (change.kind() != ChangeJson.Kind.LOST) {
                    consumer.accept(change);
                }
                cursors.put(change.partition(), change.cursor());
            });
        } catch (RuntimeException e) {
            if (e instanceof ApiException refusal) {
                refusal.getPartitions().forEach(cursors::remove);
            }
            lastFailure = e.getMessage();
        }
    }
}
