package io.twinsite.server.status;

import io.twinsite.partition.shard.StoreCounter;
import io.twinsite.replicator.api.ReplicatorStatus;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.task.PeriodicTask;
import io.twinsite.shard.Shard;
import io.twinsite.shard.space.DiskMonitor;
import io.twinsite.shard.space.SpaceLevel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/** Samples this node's totals every second, so that even the first status request shows rates. Thread-safe. */
final class RateSampler {
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
    private static final int MAX_SAMPLE_COUNT = 6;

    private final Deque<Sample> samples = new ArrayDeque<>();
    private final DiskForecast diskForecast = new DiskForecast();

    private record ShardTotals(long linkBytes, long backlogBytes, long budgetUsedBytes, long futureTimestampCount) {}

    private record Sample(long nanoTime, List<ShardTotals> shards) {}

    void startSampling(NodeServices services) {
        long intervalMillis = SAMPLE_INTERVAL.toMillis();
        var _ = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofVirtual().name("rate-sampler").factory())
                .scheduleWithFixedDelay(
                        new PeriodicTask(() -> sampleTotals(services)),
                        intervalMillis,
                        intervalMillis,
                        TimeUnit.MILLISECONDS);
    }

    private void sampleTotals(NodeServices services) {
        DiskMonitor disk = services.storage().getDiskMonitor();
        diskForecast.recordSample(
                System.nanoTime(), disk.getAvailableBytes() - disk.getReserve().reserveBytes());
        recordSample(Blocking.awaitResult(services.shards().callAllShards(RateSampler::readTotals)));
    }

    NodeReport.DiskState describeDisk(DiskMonitor disk) {
        boolean isFull = disk.getLevel() != SpaceLevel.AVAILABLE;
        return new NodeReport.DiskState(
                isFull,
                disk.getReserve().reserveBytes(),
                isFull ? Long.valueOf(0) : diskForecast.estimateSecondsUntilFull());
    }

    synchronized NodeReport.Rates getRates() {
        return new NodeReport.Rates(
                computeRate(ShardTotals::linkBytes),
                computeRate(ShardTotals::backlogBytes),
                computeRate(ShardTotals::budgetUsedBytes),
                computeRate(ShardTotals::futureTimestampCount));
    }

    private static ShardTotals readTotals(Shard shard) {
        ReplicatorStatus status = shard.getReplicator().getStatus();
        return new ShardTotals(
                status.links().stream()
                        .mapToLong(ReplicatorStatus.LinkStatus::sentBytes)
                        .sum(),
                status.outbound().getBacklogBytes(),
                shard.getStoreContext().getBacklogBudget().getUsedBytes(),
                shard.getStoreContext().getCounters().getCount(StoreCounter.FUTURE_TIMESTAMPS));
    }

    private synchronized void recordSample(List<ShardTotals> shards) {
        samples.addLast(new Sample(System.nanoTime(), shards));
        if (samples.size() > MAX_SAMPLE_COUNT) {
            samples.removeFirst();
        }
    }

    private double computeRate(ToLongFunction<ShardTotals> getter) {
        if (samples.size() < 2) {
            return 0;
        }
        Sample first = samples.getFirst();
        Sample last = samples.getLast();
        long increase = last.shards().stream().mapToLong(getter).sum()
                - first.shards().stream().mapToLong(getter).sum();
        return increase * 1e9 / (last.nanoTime() - first.nanoTime());
    }
}
