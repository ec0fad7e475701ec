package io.twinsite.server.gateway;

import static java.util.Objects.requireNonNull;

import io.twinsite.partition.Partition;
import io.twinsite.partition.api.PartitionQueries;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.recovery.ReplicaRecovery;
import io.twinsite.scheduler.WorkClass;
import io.twinsite.scheduler.WorkQueue;
import io.twinsite.server.http.ApiException;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.peer.RpcException;
import io.twinsite.shard.Shard;
import io.twinsite.storage.DamagedDocumentException;
import io.twinsite.storage.DamagedPartitionException;
import io.twinsite.storage.NotResidentException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs queries on this node's shard threads. Each shard runs one short query task at a time, so client writes never
 * wait behind a queue of scans.
 */
public final class LocalReplicas {
    private static final long TIME_SLICE_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
    private static final Duration REPAIR_RETRY_INTERVAL = Duration.ofMillis(20);
    private static final int MAX_REPAIR_ATTEMPTS = 100;
    private static final Duration READ_INDEX_TIMEOUT = Duration.ofSeconds(3);

    private final NodeServices services;
    private final List<Semaphore> shardPermits;

    @FunctionalInterface
    private interface Visitor<T> {
        T visitReplica(Shard shard, int partition, Partition replica);
    }

    public LocalReplicas(NodeServices services) {
        this.services = services;
        this.shardPermits = Stream.generate(() -> new Semaphore(1, true))
                .limit(services.config().shardCount())
                .toList();
    }

    /** Queries this node's replica of {@code partition}, whatever its role. */
    public <T> T queryReplica(int partition, Function<PartitionQueries, T> query) {
        return runTask(getShardIndex(partition), shard -> {
            Partition replica = shard.findPartition(partition);
            if (replica == null) {
                throw new RpcException(
                        "%s holds no replica: partition=%d".formatted(services.self(), partition), false);
            }
            return readResident(shard, () -> query.apply(replica.getQueries()));
        });
    }

    /**
     * Queries {@code partition}. If this node does not lead it, or it started empty and waits for the other site, the
     * {@link LeaderRouter} retries the procedure.
     */
    public <T> T queryLeader(int partition, Function<PartitionQueries, T> query) {
        return readLeader(partition, replica -> query.apply(replica.getQueries()));
    }

    /**
     * Returns those of {@code partitions} whose leadership a read-index confirms, which must be at least one. A deposed
     * leader believes that it leads until it hears of its successor, so a query that claims completeness or absence
     * must follow this call.
     */
    public List<Integer> confirmLeaders(List<Integer> partitions) {
        var confirmations = visitReplicas(partitions, LocalReplicas::canAnswerQueries, (_, _, replica) -> {
            var confirmation = new CompletableFuture<Boolean>();
            replica.confirmLeadership(confirmation::complete);
            return confirmation;
        });
        Blocking.awaitCompletion(
                CompletableFuture.allOf(confirmations.values().toArray(CompletableFuture<?>[]::new)),
                READ_INDEX_TIMEOUT);
        confirmations.values().removeIf(confirmation -> !confirmation.getNow(false));
        if (confirmations.isEmpty()) {
            throw new NotLeaderException();
        }
        return List.copyOf(confirmations.keySet());
    }

    /** Like {@link #queryLeader}, for one step of a long scan, whose time counts against the maintenance slice. */
    public <T> T scanLeader(int partition, Function<Partition, T> step) {
        Visitor<T> visitor = (shard, _, replica) -> {
            WorkQueue maintenance = shard.getScheduler().getQueue(WorkClass.MAINTENANCE);
            maintenance.beginWork();
            try {
                return readResident(shard, () -> step.apply(replica));
            } finally {
                maintenance.endWork();
            }
        };
        return requireNonNull(visitReplicas(List.of(partition), LocalReplicas::canAnswerQueries, visitor)
                .get(partition));
    }

    /** Like {@link #queryLeader}, but {@code visitor} may also read the leader's state. */
    public <T> T readLeader(int partition, Function<Partition, T> visitor) {
        return requireNonNull(readLeaders(List.of(partition), (_, replica) -> visitor.apply(replica))
                .get(partition));
    }

    /** Like {@link #readLeader}, but {@code visitor} may submit requests, so its reads can block. */
    public <T> T visitLeader(int partition, Function<Partition, T> visitor) {
        return requireNonNull(visitReplicas(
                        List.of(partition), LocalReplicas::canAnswerQueries, (_, _, replica) -> visitor.apply(replica))
                .get(partition));
    }

    /** Queries those of {@code partitions} for which {@link #queryLeader} succeeds, which must be at least one. */
    public <T> SortedMap<Integer, T> queryLeaders(
            List<Integer> partitions, BiFunction<Integer, PartitionQueries, T> query) {
        return readLeaders(partitions, (partition, replica) -> query.apply(partition, replica.getQueries()));
    }

    /** Like {@link #queryLeaders}, but also visits waiting partitions, and {@code visitor} may submit requests. */
    public <T> SortedMap<Integer, T> visitLeaders(List<Integer> partitions, BiFunction<Integer, Partition, T> visitor) {
        return visitReplicas(
                partitions, Partition::isLeader, (_, partition, replica) -> visitor.apply(partition, replica));
    }

    private <T> SortedMap<Integer, T> readLeaders(List<Integer> partitions, BiFunction<Integer, Partition, T> reader) {
        return visitReplicas(
                partitions,
                LocalReplicas::canAnswerQueries,
                (shard, partition, replica) -> readResident(shard, () -> reader.apply(partition, replica)));
    }

    private static <T> T readResident(Shard shard, Supplier<T> read) {
        return shard.getStoreContext().getStorage().readResident(read);
    }

    /** Excludes a waiting leader, whose answers would report everything as absent. */
    public static boolean canAnswerQueries(Partition replica) {
        return replica.isLeader() && !ReplicaRecovery.of(replica).isAwaitingPeer();
    }

    private <T> SortedMap<Integer, T> visitReplicas(
            List<Integer> partitions, Predicate<Partition> filter, Visitor<T> visitor) {
        var results = new TreeMap<Integer, T>();
        partitions.stream()
                .collect(Collectors.groupingBy(this::getShardIndex))
                .forEach((shardIndex, shardPartitions) -> {
                    var remaining = new ArrayDeque<>(shardPartitions);
                    while (!remaining.isEmpty()) {
                        // The loads of all partitions run together.
                        var loads = new TreeMap<Integer, CompletableFuture<?>>();
                        while (!remaining.isEmpty()) {
                            runTask(
                                    shardIndex,
                                    shard -> visitForTimeSlice(shard, remaining, filter, visitor, results, loads));
                        }
                        loads.values().forEach(Blocking::awaitResult);
                        remaining.addAll(loads.keySet());
                    }
                });
        if (results.isEmpty()) {
            throw new NotLeaderException();
        }
        return results;
    }

    // A partition leaves the queue only with its result or its load, so a task that met damage continues there.
    private static <T> Map<Integer, T> visitForTimeSlice(
            Shard shard,
            Queue<Integer> partitions,
            Predicate<Partition> filter,
            Visitor<T> visitor,
            Map<Integer, T> results,
            Map<Integer, CompletableFuture<?>> loads) {
        long startNanos = System.nanoTime();
        do {
            int partition = partitions.element();
            Partition replica = shard.findPartition(partition);
            if (replica != null && filter.test(replica)) {
                try {
                    results.put(partition, visitor.visitReplica(shard, partition, replica));
                } catch (NotResidentException miss) {
                    loads.put(partition, miss.getLoad());
                }
            }
            partitions.remove();
        } while (!partitions.isEmpty() && System.nanoTime() - startNanos < TIME_SLICE_NANOS);
        return results;
    }

    private <T> T runTask(int shardIndex, Function<Shard, T> task) {
        for (int attempt = 1; ; attempt++) {
            try {
                return runTaskWhenLoaded(shardIndex, task);
            } catch (DamagedPartitionException _) {
                // The replica has given up its leadership.
                throw new NotLeaderException();
            } catch (DamagedDocumentException exception) {
                if (attempt == MAX_REPAIR_ATTEMPTS) {
                    throw new ApiException(
                            ProblemCode.DATA_LOST,
                            "%s has a damaged document: %s".formatted(services.self(), exception.getMessage()));
                }
                Blocking.sleepFor(REPAIR_RETRY_INTERVAL);
            }
        }
    }

    private <T> T runTaskWhenLoaded(int shardIndex, Function<Shard, T> task) {
        while (true) {
            try {
                return runTaskOnce(shardIndex, task);
            } catch (NotResidentException miss) {
                Blocking.awaitResult(miss.getLoad());
            }
        }
    }

    private <T> T runTaskOnce(int shardIndex, Function<Shard, T> task) {
        Semaphore permit = shardPermits.get(shardIndex);
        permit.acquireUninterruptibly();
        try {
            return Blocking.awaitResult(services.shards().callShard(shardIndex, task));
        } finally {
            permit.release();
        }
    }

    private int getShardIndex(int partition) {
        return partition % shardPermits.size();
    }
}
