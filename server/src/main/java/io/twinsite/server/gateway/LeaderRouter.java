package io.twinsite.server.gateway;

import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.server.http.ApiException;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.peer.RpcException;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.routing.LeaderDirectory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Runs procedures at partition leaders, and retries while a leader changes. */
public final class LeaderRouter {
    static final Duration LEADER_CHECK_INTERVAL = Duration.ofMillis(500);
    static final String AMBIGUOUS_PREFIX = "the request may or may not take effect: ";
    static final String UNREACHABLE_PREFIX = "the partition's leader is unreachable: ";

    private static final Duration RETRY_INTERVAL = Duration.ofMillis(25);
    private static final int MAX_LISTED_PARTITIONS = 8;

    private final NodeServices services;
    private final LeaderLocator locator;

    /**
     * The time limits of a call.
     *
     * @param retryTimeout the time after which no further attempt starts
     * @param callTimeout the limit on one attempt at another node
     * @param isIdempotent whether an attempt with an unknown outcome may be repeated
     */
    public record Policy(Duration retryTimeout, Duration callTimeout, boolean isIdempotent) {
        public static final Policy QUERY = new Policy(Duration.ofSeconds(5), Duration.ofSeconds(5), true);
    }

    /** The result of a procedure that covers those of the requested partitions that its node leads. */
    public interface PartialResult {
        List<Integer> partitions();
    }

    /** The results from one site's leaders, and the partitions that none of them covers. */
    public record SiteResults<R>(Site site, List<R> results, List<Integer> missingPartitions) {
        public Optional<String> describeMissingPartitions() {
            return missingPartitions.isEmpty()
                    ? Optional.empty()
                    : Optional.of(LeaderRouter.describeMissingPartitions(site, missingPartitions));
        }
    }

    public LeaderRouter(NodeServices services) {
        this.services = services;
        this.locator = new LeaderLocator(services);
    }

    public static String describeMissingPartitions(Site site, Collection<Integer> partitions) {
        return "leaders at %s are unreachable, or started empty and wait for the other site: partition_count=%d, first_partitions=%s"
                .formatted(
                        site.getName(),
                        partitions.size(),
                        partitions.stream().limit(MAX_LISTED_PARTITIONS).toList());
    }

    static String describeFailure(Site site, int partition, String cause) {
        return "site=%s, partition=%d, cause=%s".formatted(site.getName(), partition, cause);
    }

    public Site getLocalSite() {
        return services.self().site();
    }

    public int getPartition(Key key) {
        return key.getPartition(services.config().partitionCount());
    }

    public List<Integer> getAllPartitions() {
        return IntStream.range(0, services.config().partitionCount()).boxed().toList();
    }

    /** Runs {@code procedure} at the leader of the partition of {@code key}, or throws {@link ApiException}. */
    public <A, R> R callLeader(Site site, Key key, Procedure<A, R> procedure, A argument, Policy policy) {
        int partition = getPartition(key);
        var deadline = Deadline.fromNow(policy.retryTimeout());
        for (int attemptIndex = 0; ; attemptIndex++) {
            try {
                return callOnce(
                        locator.findLeader(site, partition, attemptIndex),
                        List.of(partition),
                        procedure,
                        argument,
                        policy);
            } catch (NotLeaderException | RpcException failure) {
                String context = describeFailure(site, partition, String.valueOf(failure.getMessage()));
                if (!policy.isIdempotent() && failure instanceof RpcException rpcFailure && rpcFailure.wasSent()) {
                    throw new ApiException(ProblemCode.AMBIGUOUS, AMBIGUOUS_PREFIX + context);
                }
                if (!waitBeforeRetry(site, deadline)) {
                    throw new ApiException(ProblemCode.UNAVAILABLE, UNREACHABLE_PREFIX + context);
                }
            }
        }
    }

    /** Runs {@code procedure} concurrently, once at each node that leads some of {@code partitions}. */
    public <A, R extends PartialResult> SiteResults<R> callLeaders(
            Site site,
            Collection<Integer> partitions,
            Procedure<A, R> procedure,
            Function<List<Integer>, A> argumentFactory,
            Policy policy) {
        var deadline = Deadline.fromNow(policy.retryTimeout());
        var missingPartitions = new TreeSet<>(partitions);
        var results = new ArrayList<R>();
        int attemptIndex = 0;
        do {
            var partitionsByLeader = locator.groupByLeader(site, List.copyOf(missingPartitions), attemptIndex++);
            List<Optional<R>> outcomes = Blocking.mapConcurrently(partitionsByLeader.entrySet(), group -> {
                try {
                    return Optional.of(callOnce(
                            group.getKey(),
                            group.getValue(),
                            procedure,
                            argumentFactory.apply(group.getValue()),
                            policy));
                } catch (NotLeaderException | RpcException failure) {
                    return Optional.empty();
                }
            });
            outcomes.stream().flatMap(Optional::stream).forEach(result -> {
                results.add(result);
                result.partitions().forEach(missingPartitions::remove);
            });
            // The timeout counts from the last progress, so a long purge still follows a leader change.
            if (outcomes.stream()
                    .flatMap(Optional::stream)
                    .anyMatch(result -> !result.partitions().isEmpty())) {
                deadline = Deadline.fromNow(policy.retryTimeout());
            }
        } while (!missingPartitions.isEmpty() && waitBeforeRetry(site, deadline));
        return new SiteResults<>(site, results, List.copyOf(missingPartitions));
    }

    private <A, R> R callOnce(
            NodeId leader, List<Integer> partitions, Procedure<A, R> procedure, A argument, Policy policy) {
        if (leader.number() == LeaderDirectory.NO_LEADER) {
            throw new RpcException("no leader is known", false);
        }
        return procedure.callNode(
                leader, argument, policy.callTimeout(), reply -> awaitWhileLeader(reply, leader, partitions, policy));
    }

    private byte[] awaitWhileLeader(
            CompletableFuture<byte[]> reply, NodeId leader, List<Integer> partitions, Policy policy) {
        BooleanSupplier isLeaderLost = watchLeader(leader, partitions, policy, isListedAsLeader(leader, partitions));
        while (!Blocking.awaitCompletion(reply, LEADER_CHECK_INTERVAL)) {
            if (isLeaderLost.getAsBoolean()) {
                throw new RpcException(leader + " lost leadership and did not answer", true);
            }
        }
        return Blocking.awaitResult(reply);
    }

    /**
     * Returns the test, for each {@link #LEADER_CHECK_INTERVAL}, of whether to stop waiting for {@code leader}. A paused
     * node keeps its connections open. Once it is deposed, it gets one more interval to answer.
     *
     * @param wasListed false if only a peer named the leader, so that the directory says nothing about it
     */
    BooleanSupplier watchLeader(NodeId leader, List<Integer> partitions, Policy policy, boolean wasListed) {
        return new BooleanSupplier() {
            private boolean isDeposed;

            @Override
            public boolean getAsBoolean() {
                boolean wasDeposed = isDeposed;
                // A live node answers a write that waits behind a lock even after it has handed the partition over.
                isDeposed = wasListed
                        && !isListedAsLeader(leader, partitions)
                        && (policy.isIdempotent()
                                || leader.site() != getLocalSite()
                                || !services.leaders().isServingClients(leader.number()));
                return wasDeposed;
            }
        };
    }

    private boolean isListedAsLeader(NodeId node, List<Integer> partitions) {
        return partitions.stream()
                .anyMatch(partition -> services.leaders().getLeader(node.site(), partition) == node.number());
    }

    private boolean waitBeforeRetry(Site site, Deadline deadline) {
        if (deadline.hasExpired()
                || services.members().getNodeIds(site).stream().noneMatch(services.rpc()::isConnected)) {
            return false;
        }
        Blocking.sleepFor(RETRY_INTERVAL);
        return true;
    }
}
