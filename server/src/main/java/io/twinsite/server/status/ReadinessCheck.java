package io.twinsite.server.status;

import io.twinsite.protocol.config.Durations;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.http.ApiException;
import io.twinsite.server.http.ApiRequest;
import io.twinsite.server.http.ApiResponse;
import io.twinsite.server.node.NodeServices;
import io.twinsite.shard.Readiness;
import io.twinsite.shard.routing.LeaderDirectory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Answers the readiness endpoint. Thread-safe. */
final class ReadinessCheck {
    static final String MAX_INBOUND_LAG = "max_inbound_lag";
    static final String STARTUP_ONLY = "startup_only";

    /** A measurement can be 500 ms old, so a lower limit would fail at random. */
    private static final Duration MIN_LAG_LIMIT = Duration.ofSeconds(1);

    private static final Duration MAX_LAG_LIMIT = Duration.ofDays(1);

    private final NodeServices services;
    private final StatusCollector collector;
    private final InboundLagMonitor lagMonitor;
    private final AtomicLong lowestLagMillis = new AtomicLong(Long.MAX_VALUE);
    private volatile boolean hasBeenReady;

    ReadinessCheck(NodeServices services, StatusCollector collector) {
        this.services = services;
        this.collector = collector;
        this.lagMonitor = new InboundLagMonitor(services, collector);
    }

    ApiResponse checkReadiness(ApiRequest request) {
        Optional<Duration> maxLag = parseMaxLag(request);
        boolean isStartupOnly = request.parameters().getFlag(STARTUP_ONLY);
        if (isStartupOnly && maxLag.isEmpty()) {
            throw ApiException.ofInvalidRequest("%s needs %s".formatted(STARTUP_ONLY, MAX_INBOUND_LAG));
        }
        requireReadyReplicas();
        maxLag.filter(limit -> !isStartupOnly || lowestLagMillis.get() > limit.toMillis())
                .ifPresent(this::requireInboundLag);
        return ApiResponse.ofJson(Map.of("status", "ready"));
    }

    private static Optional<Duration> parseMaxLag(ApiRequest request) {
        Optional<Duration> maxLag = request.parameters().findValue(MAX_INBOUND_LAG, Durations::parse);
        if (maxLag.isPresent()
                && (maxLag.get().compareTo(MIN_LAG_LIMIT) < 0 || maxLag.get().compareTo(MAX_LAG_LIMIT) > 0)) {
            throw ApiException.ofInvalidRequest("%1$s must be in [%2$s, %3$s]: %1$s=%4$s"
                    .formatted(
                            MAX_INBOUND_LAG,
                            Durations.format(MIN_LAG_LIMIT),
                            Durations.format(MAX_LAG_LIMIT),
                            Durations.format(maxLag.get())));
        }
        return maxLag;
    }

    private void requireInboundLag(Duration maxLag) {
        long lagMillis = lagMonitor
                .measureLag(maxLag)
                .orElseThrow(() -> new ApiException(
                        ProblemCode.UNAVAILABLE,
                        "the site's inbound lag is unknown, because a partition's stream from the other site is not open, or it is merging: %s=%s"
                                .formatted(MAX_INBOUND_LAG, Durations.format(maxLag))))
                .toMillis();
        lowestLagMillis.accumulateAndGet(lagMillis, Math::min);
        if (lagMillis > maxLag.toMillis()) {
            throw new ApiException(
                    ProblemCode.UNAVAILABLE,
                    "the site may lack writes of the other site: inbound_lag_millis=%d, %s=%s"
                            .formatted(lagMillis, MAX_INBOUND_LAG, Durations.format(maxLag)));
        }
    }

    private void requireReadyReplicas() {
        long unreadyReplicaCount = Blocking.awaitResult(
                        services.shards().callAllShards(shard -> Readiness.listUnreadyReplicas(shard, hasBeenReady)))
                .stream()
                .mapToLong(List::size)
                .sum();
        long unknownLeaderCount = IntStream.of(services.leaders().getLeaderMap().leaders())
                .filter(leader -> leader == LeaderDirectory.NO_LEADER)
                .count();
        if (unreadyReplicaCount > 0 || unknownLeaderCount > 0) {
            throw createUnreadyException(unreadyReplicaCount, unknownLeaderCount);
        }
        if (!hasBeenReady) {
            requireAssignedReplicas();
            hasBeenReady = true;
        }
    }

    /** An added node with an empty disk opens no replica by itself, so only the leaders know which ones it lacks. */
    private void requireAssignedReplicas() {
        var ledPartitions = collector
                .collectReports(List.of(services.self().site()))
                .getFirst()
                .getLedPartitions();
        List<Integer> assignedPartitions = ledPartitions.stream()
                .filter(partition -> partition.voters().contains(services.self().number()))
                .map(ShardReport.LedPartition::partition)
                .toList();
        long missingCount = Blocking.awaitResult(services.shards()
                        .callAllShards(shard -> Readiness.countMissingReplicas(shard, assignedPartitions)))
                .stream()
                .mapToLong(Long::longValue)
                .sum();
        int unknownLeaderCount = services.config().partitionCount() - ledPartitions.size();
        if (missingCount > 0 || unknownLeaderCount > 0) {
            throw createUnreadyException(missingCount, unknownLeaderCount);
        }
    }

    private ApiException createUnreadyException(long unreadyReplicaCount, long unknownLeaderCount) {
        return new ApiException(
                ProblemCode.UNAVAILABLE,
                "the node is not ready: unready_replica_count=%d, waiting_replica_count=%d, unknown_leader_count=%d"
                        .formatted(
                                unreadyReplicaCount,
                                collector.createLocalReport().countWaitingReplicas(),
                                unknownLeaderCount));
    }
}
