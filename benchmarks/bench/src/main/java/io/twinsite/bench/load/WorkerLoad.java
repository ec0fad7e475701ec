package io.twinsite.bench.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.twinsite.bench.report.LoadReport;
import io.twinsite.model.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One worker's part of a load. A timer sends the writes that are due, and detects the end. */
final class WorkerLoad {
    private static final long TICK_NANOS = MILLISECONDS.toNanos(1);

    private final Load load;
    private final Worker worker;
    private final LoadMetrics metrics;
    private final @Nullable Warehouse warehouse;
    private final List<SiteLoad> siteLoads = new ArrayList<>();
    private final CompletableFuture<LoadReport> report = new CompletableFuture<>();

    WorkerLoad(Load load, Worker worker, LockDeadlineCheck lockDeadlines) {
        this.load = load;
        this.worker = worker;
        LoadShape shape = load.getShape();
        this.metrics = load.createMetrics();
        this.warehouse = shape.locking == null ? null : new Warehouse(worker, shape.locking, metrics, lockDeadlines);
        for (Site site : shape.sites) {
            siteLoads.add(new SiteLoad(load, worker, site, metrics, warehouse));
        }
    }

    /** Returns a future that completes when the schedule has ended and every request has been answered. */
    CompletableFuture<LoadReport> start() {
        if (warehouse != null) {
            warehouse.start();
        }
        runTick();
        return report;
    }

    void recordLostMajority(Site site, long startNanos, Set<Integer> partitions) {
        if (warehouse != null) {
            worker.getEventLoop().execute(() -> warehouse.getDowntime(site).recordLostMajority(startNanos, partitions));
        }
    }

    private void runTick() {
        long nowNanos = System.nanoTime();
        try {
            if (advanceLoad(nowNanos)) {
                worker.scheduleTask(nowNanos + TICK_NANOS - System.nanoTime(), this::runTick);
            } else {
                report.complete(metrics.createReport(load.getEndNanos()));
            }
        } catch (RuntimeException e) {
            report.completeExceptionally(e);
        }
    }

    /** Returns whether work remains. */
    private boolean advanceLoad(long nowNanos) {
        boolean isActive = false;
        for (SiteLoad siteLoad : siteLoads) {
            isActive |= siteLoad.sendDueWrites(nowNanos) || !siteLoad.isIdle();
        }
        if (isActive || warehouse == null) {
            return isActive;
        }
        // The locks are released last, so that the burst does not delay measured operations.
        warehouse.stop();
        return !warehouse.isIdle();
    }
}
