package io.twinsite.server.verify;

import io.twinsite.model.Site;
import io.twinsite.protocol.http.VerifyReport;
import io.twinsite.replicator.api.ReplicatorStatus.StreamState;
import io.twinsite.replicator.api.ReplicatorStatus.StreamStatus;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.gateway.Deadline;
import io.twinsite.server.http.ApiException;
import io.twinsite.server.peer.RpcException;
import io.twinsite.server.status.ShardReport;
import io.twinsite.server.status.SiteReport;
import io.twinsite.server.status.StatusCollector;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.placement.InitialPlacement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One verification: waits until the cluster can be compared, then compares all partitions and reports progress. */
final class Verification {
    private static final Duration REPORT_INTERVAL = Duration.ofMillis(250);

    // Each range costs a round trip across the link, so many partitions are compared at once.
    private static final int MAX_CONCURRENT_PARTITIONS = 128;
    private static final int KEYS_PER_SECOND_PER_PARTITION = 1000;

    // A scan reads ahead by up to 64 MiB, and the windows of all scans on a node must fit its page cache.
    private static final int MIN_SCANS_PER_NODE = 8;
    private static final long MAX_SCANNED_KEYS_PER_NODE = 2_000_000;

    // The snapshots that a node reads together share one pass over its files, and take 20 bytes per key.
    private static final int MAX_CONCURRENT_SNAPSHOTS = 256;
    private static final long MAX_SNAPSHOT_KEYS_PER_NODE = 24_000_000;

    // A snapshot delays the deletion of files, so a rate limit must not keep it open for long.
    private static final Duration MAX_PACED_SNAPSHOT_DURATION = Duration.ofMinutes(1);

    private final StatusCollector statusCollector;
    private final @Nullable SnapshotAccess snapshots;
    private final ReplicaAccess access;
    private final int partitionCount;
    private final VerifyOptions options;
    private final VerifyProgress progress;

    private final Consumer<VerifyReport> listener;

    /** @param comparison null if every key is compared by ranges */
    private record Schedule(
            @Nullable SnapshotComparison comparison,
            long keysPerPartition,
            Semaphore snapshotPermits,
            Semaphore rangePermits) {}

    /** {@code snapshots} is null while a site may run release 0.3.0. */
    Verification(
            StatusCollector statusCollector,
            ReplicaAccess access,
            @Nullable SnapshotAccess snapshots,
            int partitionCount,
            VerifyOptions options,
            Consumer<VerifyReport> listener) {
        this.statusCollector = statusCollector;
        this.access = new ResumingReplicas(access, options.timeout());
        this.snapshots = snapshots;
        this.partitionCount = partitionCount;
        this.options = options;
        this.progress = new VerifyProgress(partitionCount, options.keysPerSecond());

        this.listener = listener;
    }

    /** Ends with a final report, unless the listener throws, which cancels the verification. */
    void verifyCluster() {
        var deadline = Deadline.fromNow(options.timeout());
        while (true) {
            List<SiteReport> sites = statusCollector.collectReports(List.of(Site.values()));
            List<String> obstacles =
                    sites.stream().flatMap(site -> findObstacles(site).stream()).toList();
            if (obstacles.isEmpty()) {
                comparePartitions(listReplicas(sites), createSchedule(sites.getFirst()));
                listener.accept(progress.createFinalReport());
                return;
            }
            Long backlogCount = sites.stream().allMatch(SiteReport::isComplete)
                    ? sites.stream().mapToLong(Verification::countPendingWrites).sum()
                    : null;
            if (deadline.hasExpired()) {
                obstacles.forEach(progress::recordFailure);
                listener.accept(progress.createReport(VerifyReport.State.INCOMPLETE, backlogCount));
                return;
            }
            listener.accept(progress.createReport(VerifyReport.State.DRAINING, backlogCount));
            Blocking.sleepFor(REPORT_INTERVAL);
        }
    }

    private List<String> findObstacles(SiteReport site) {
        var obstacles = new ArrayList<String>();
        String siteName = site.getSite().getName();
        var ledPartitions = site.getLedPartitions();
        if (ledPartitions.size() < partitionCount) {
            obstacles.add("partitions at %s have no reachable leader: partition_count=%d"
                    .formatted(siteName, partitionCount - ledPartitions.size()));
        }
        if (!site.listWaitingPartitions().isEmpty()) {
            obstacles.add("partitions at %s started empty and wait for the other site: partition_count=%d"
                    .formatted(siteName, site.listWaitingPartitions().size()));
        }
        long underReplicatedCount = ledPartitions.stream()
                .filter(partition -> partition.voters().size() < InitialPlacement.REPLICA_COUNT)
                .count();
        if (underReplicatedCount > 0) {
            obstacles.add("partitions at %s have fewer than %d replicas: partition_count=%d"
                    .formatted(siteName, InitialPlacement.REPLICA_COUNT, underReplicatedCount));
        }
        site.getUnreachableNodes().stream()
                .filter(node -> ledPartitions.stream()
                        .anyMatch(partition -> partition.voters().contains(node.number())))
                .forEach(node -> obstacles.add(node + " holds replicas and is unreachable"));
        boolean isHandshaking =
                site.getBacklogs().stream().anyMatch(stream -> stream.state() == StreamState.HANDSHAKING);
        if (isHandshaking || site.countMergingPartitions() > 0 || (!options.live() && countPendingWrites(site) > 0)) {
            obstacles.add("replication at %s has not drained: pending_write_count=%d"
                    .formatted(siteName, countPendingWrites(site)));
        }
        return obstacles;
    }

    private static long countPendingWrites(SiteReport site) {
        // The writes behind lost metadata stay queued until an operator acts.
        Set<Integer> partitionsWithLoss = site.findPartitionsWithLostDocuments();
        return site.getBacklogs().stream()
                        .mapToLong(StreamStatus::unreleasedCount)
                        .sum()
                + site.getLedPartitions().stream()
                        .filter(partition -> !partitionsWithLoss.contains(partition.partition()))
                        .mapToLong(partition -> partition.status().deferredCount())
                        .sum();
    }

    private static Map<Integer, List<NodeId>> listReplicas(List<SiteReport> sites) {
        var nodesByPartition = new TreeMap<Integer, List<NodeId>>();
        for (SiteReport site : sites) {
            for (ShardReport.LedPartition partition : site.getLedPartitions()) {
                List<NodeId> nodes = nodesByPartition.computeIfAbsent(partition.partition(), _ -> new ArrayList<>());
                partition.voters().forEach(number -> nodes.add(new NodeId(site.getSite(), number)));
            }
        }
        return nodesByPartition;
    }

    private Schedule createSchedule(SiteReport site) {
        var partitions = site.getLedPartitions();
        long keysPerPartition = 1
                + partitions.stream()
                                .mapToLong(partition -> partition.status().documentCount()
                                        + partition.status().tombstoneCount())
                                .sum()
                        / partitions.size();
        List<Integer> voters = partitions.stream()
                .flatMap(partition -> partition.voters().stream())
                .toList();
        double partitionsPerNodeScan =
                (double) Set.copyOf(voters).size() * partitions.size() / Math.max(1, voters.size());
        long rangeCount = Math.min(
                (long) (partitionsPerNodeScan
                        * Math.max(MIN_SCANS_PER_NODE, MAX_SCANNED_KEYS_PER_NODE / keysPerPartition)),
                options.keysPerSecond() / KEYS_PER_SECOND_PER_PARTITION);
        long pacedCount = options.keysPerSecond() * MAX_PACED_SNAPSHOT_DURATION.toSeconds() / keysPerPartition;
        int snapshotCount = Math.clamp(
                Math.min(Math.min(pacedCount, options.keysPerSecond() / KEYS_PER_SECOND_PER_PARTITION), (long)
                        (partitionsPerNodeScan * MAX_SNAPSHOT_KEYS_PER_NODE / keysPerPartition)),
                1,
                MAX_CONCURRENT_SNAPSHOTS);
        return new Schedule(
                snapshots == null || pacedCount == 0
                        ? null
                        : new SnapshotComparison(snapshots, options.keysPerSecond() / snapshotCount),
                keysPerPartition,
                new Semaphore(snapshotCount),
                new Semaphore(Math.clamp(rangeCount, 1, MAX_CONCURRENT_PARTITIONS)));
    }

    private void comparePartitions(Map<Integer, List<NodeId>> nodesByPartition, Schedule schedule) {
        // Consecutive partitions share their nodes, so a random order spreads the concurrent scans over all nodes.
        var partitions = new ArrayList<>(nodesByPartition.entrySet());
        Collections.shuffle(partitions);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        try {
            var completion = CompletableFuture.allOf(partitions.stream()
                    .map(entry -> new PartitionVerifier(access, entry.getKey(), entry.getValue(), options, progress))
                    .map(verifier -> CompletableFuture.runAsync(() -> comparePartition(verifier, schedule), executor))
                    .toArray(CompletableFuture<?>[]::new));
            while (!Blocking.awaitCompletion(completion, REPORT_INTERVAL)) {
                listener.accept(progress.createReport(VerifyReport.State.COMPARING, 0L));
            }
            Blocking.awaitResult(completion);
        } finally {
            executor.shutdownNow();
        }
    }

    // The permits are released before the wait for locked keys, so those waits overlap.
    private void comparePartition(PartitionVerifier verifier, Schedule schedule) {
        try {
            SnapshotComparison comparison = schedule.comparison();
            Optional<List<PositionRange>> ranges = comparison == null
                    ? Optional.of(List.of(PositionRange.ALL))
                    : runUnlessEnded(
                            schedule.snapshotPermits(),
                            () -> verifier.compareSnapshots(comparison, schedule.keysPerPartition()));
            ranges.flatMap(list -> runUnlessEnded(schedule.rangePermits(), () -> verifier.scanRanges(list)))
                    .ifPresent(verifier::finishPartition);
        } catch (RpcException | ApiException failure) {
            progress.recordFailure(String.valueOf(failure.getMessage()));
        }
    }

    private <T> Optional<T> runUnlessEnded(Semaphore permits, Supplier<T> step) {
        permits.acquireUninterruptibly();
        try {
            return progress.hasFailed() || Thread.currentThread().isInterrupted()
                    ? Optional.empty()
                    : Optional.of(step.get());
        } finally {
            permits.release();
        }
    }
}
