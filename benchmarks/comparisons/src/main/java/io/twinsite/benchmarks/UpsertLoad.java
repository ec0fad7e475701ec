package io.twinsite.benchmarks;

import io.twinsite.bench.workload.KeySpace;
import io.twinsite.benchmarks.UpsertSource.Upsert;
import io.twinsite.model.Site;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** An uninterrupted load of writes to both sites. A latency counts from the scheduled send time, in the period of its response. */
final class UpsertLoad {
    /** The rate that selects a closed loop. */
    static final int UNLIMITED_RATE = 0;

    interface SiteClient {
        CompletionStage<?> sendUpsert(Upsert upsert);
    }

    record PeriodResult(LatencyRecorder latencies, long elapsedNanos) {
        String formatResult() {
            return "writes_per_second=%.0f %s"
                    .formatted(latencies.computeSuccessRate(elapsedNanos), latencies.formatSummary());
        }
    }

    private final KeySpace keys;
    private final int maxInFlightPerSite;
    private final int ratePerSite;
    private LatencyRecorder latencies = new LatencyRecorder();
    private long periodStartNanos;

    UpsertLoad(int maxInFlightPerSite, int ratePerSite) {
        this(UpsertSource.DEFAULT_KEYS, maxInFlightPerSite, ratePerSite);
    }

    UpsertLoad(KeySpace keys, int maxInFlightPerSite, int ratePerSite) {
        this.keys = keys;
        this.maxInFlightPerSite = maxInFlightPerSite;
        this.ratePerSite = ratePerSite;
    }

    /** Passes each period's result to {@code listener}. The last period includes the wait for the remaining responses. */
    void runLoad(Map<Site, SiteClient> clients, int periodCount, Duration period, Consumer<PeriodResult> listener)
            throws InterruptedException {
        long startNanos = System.nanoTime();
        long deadlineNanos = startNanos + periodCount * period.toNanos();
        periodStartNanos = startNanos;
        try (var executor = Executors.newFixedThreadPool(clients.size())) {
            var senders = new ArrayList<CompletableFuture<Void>>();
            clients.forEach((site, client) ->
                    senders.add(CompletableFuture.runAsync(() -> sendUpserts(site, client, deadlineNanos), executor)));
            for (int index = 1; index < periodCount; index++) {
                TimeUnit.NANOSECONDS.sleep(startNanos + index * period.toNanos() - System.nanoTime());
                listener.accept(endPeriod());
            }
            senders.forEach(CompletableFuture::join);
        }
        listener.accept(endPeriod());
    }

    private synchronized PeriodResult endPeriod() {
        var result = new PeriodResult(latencies, System.nanoTime() - periodStartNanos);
        latencies = new LatencyRecorder();
        periodStartNanos += result.elapsedNanos();
        return result;
    }

    private synchronized void recordResponse(long scheduledNanos, boolean isSuccess) {
        latencies.recordResponse(scheduledNanos, isSuccess);
    }

    private void sendUpserts(Site site, SiteClient client, long deadlineNanos) {
        var source = new UpsertSource(keys, site);
        var permits = new Semaphore(maxInFlightPerSite);
        long startNanos = System.nanoTime();
        for (long sequence = 0; System.nanoTime() < deadlineNanos; sequence++) {
            permits.acquireUninterruptibly();
            long scheduledNanos = ratePerSite == UNLIMITED_RATE
                    ? System.nanoTime()
                    : startNanos + sequence * 1_000_000_000 / ratePerSite;
            while (scheduledNanos > System.nanoTime()) {
                LockSupport.parkNanos(scheduledNanos - System.nanoTime());
            }
            client.sendUpsert(source.generateUpsert()).whenComplete((_, error) -> {
                recordResponse(scheduledNanos, error == null);
                permits.release();
            });
        }
        permits.acquireUninterruptibly(maxInFlightPerSite);
    }
}
