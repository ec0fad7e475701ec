package io.twinsite.bench.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.twinsite.bench.check.Violations;
import io.twinsite.bench.report.LoadReport;
import io.twinsite.bench.report.ServerUsage;
import io.twinsite.model.Site;
import io.twinsite.tools.Polling;
import io.twinsite.tools.api.ApiClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** A load in progress. It runs until {@link #finish} or {@link #finishAfter} is called. */
public final class Load {
    /** Gives every worker time to prepare before the first scheduled write. */
    private static final long START_DELAY_NANOS = MILLISECONDS.toNanos(100);

    private static final long MAX_IN_FLIGHT_BYTES_PER_SITE = 256 << 20;
    private static final int MAX_IN_FLIGHT_WRITES_PER_SITE = 262_144;

    private static final int HEAP_DIVISOR_PER_SITE = 6;
    private static final int CALL_BYTES = 400;

    private final LoadShape shape;
    private final WorkerPool workers;
    private final @Nullable ServerMonitor monitor;
    private final LockDeadlineCheck lockDeadlines;
    private final long startNanos = System.nanoTime() + START_DELAY_NANOS;
    private final LongAdder acknowledgedCount = new LongAdder();
    private final List<CompletableFuture<LoadReport>> workerReports = new ArrayList<>();
    private final List<WorkerLoad> workerLoads = new CopyOnWriteArrayList<>();
    private volatile long endNanos = Long.MAX_VALUE;

    private Load(LoadShape shape, WorkerPool workers, @Nullable ServerMonitor monitor, Violations violations) {
        this.shape = shape;
        this.workers = workers;
        this.monitor = monitor;
        this.lockDeadlines = new LockDeadlineCheck(violations);
    }

    /** Starts a load that adds P4 violations to {@code violations}. With {@code statusClient}, it observes the servers. */
    public static Load start(
            LoadShape shape, WorkerPool workers, Violations violations, @Nullable ApiClient statusClient) {
        ServerMonitor monitor = statusClient == null
                ? null
                : new ServerMonitor(statusClient, shape.warmup.plusNanos(START_DELAY_NANOS));
        var load = new Load(shape, workers, monitor, violations);
        load.workerReports.addAll(workers.callWorkers(worker -> {
            var workerLoad = new WorkerLoad(load, worker, load.lockDeadlines);
            load.workerLoads.add(workerLoad);
            return workerLoad.start();
        }));
        return load;
    }

    /** Returns the number of writes that have been acknowledged so far, the warm-up included. */
    public long getAcknowledgedCount() {
        return acknowledgedCount.sum();
    }

    /** Returns the time since the end of the warm-up, which is negative before it. */
    public Duration getMeasuredTime() {
        return Duration.ofNanos(System.nanoTime() - getMeasurementStartNanos());
    }

    /** Blocks until {@code duration} has passed since the end of the warm-up. */
    public void waitUntilMeasured(Duration duration) {
        Polling.sleep(duration.minus(getMeasuredTime()));
    }

    /** Suspends P4's limit for {@code partitions} from {@code startNanos} until every node of {@code site} accepts connections. */
    public void recordLostMajority(Site site, long startNanos, Set<Integer> partitions) {
        workerLoads.forEach(workerLoad -> workerLoad.recordLostMajority(site, startNanos, partitions));
    }

    /** Stops sending, waits for the outstanding responses, and releases the locks. */
    public LoadReport finish() {
        return finishAfter(Duration.ZERO);
    }

    /** Like {@link #finish}, but not before {@code duration} has passed since the end of the warm-up. */
    public LoadReport finishAfter(Duration duration) {
        endNanos = Math.max(System.nanoTime(), getMeasurementStartNanos() + duration.toNanos());
        waitUntilMeasured(duration);
        ServerUsage usage = monitor == null ? ServerUsage.NONE : monitor.finish();
        return workerReports.stream()
                .map(CompletableFuture::join)
                .reduce(LoadReport::mergeWith)
                .orElseThrow()
                .withServerUsage(usage);
    }

    LoadShape getShape() {
        return shape;
    }

    long getStartNanos() {
        return startNanos;
    }

    private long getMeasurementStartNanos() {
        return startNanos + shape.warmup.toNanos();
    }

    long getEndNanos() {
        return endNanos;
    }

    int getMaxInFlightPerSite() {
        long bodyBytes = workers.getWorkload().bodySize().meanBytes();
        if (shape.isClosedLoop()) {
            return shape.concurrencyPerSite;
        }
        long heapCount = Runtime.getRuntime().maxMemory() / HEAP_DIVISOR_PER_SITE / (bodyBytes + CALL_BYTES);
        long backlogCount =
                Math.min(heapCount, Math.round(shape.ratePerSite * (double) shape.minBacklog.toMillis() / 1e3));
        return (int) Math.max(
                backlogCount, Math.clamp(MAX_IN_FLIGHT_BYTES_PER_SITE / bodyBytes, 1, MAX_IN_FLIGHT_WRITES_PER_SITE));
    }

    LoadMetrics createMetrics() {
        return new LoadMetrics(getMeasurementStartNanos(), shape.window, shape.distantSite, acknowledgedCount);
    }
}
