package io.twinsite.bench.scenario;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;

import io.twinsite.bench.BenchSession;
import io.twinsite.bench.ClusterObserver;
import io.twinsite.bench.history.Operation;
import io.twinsite.bench.load.Load;
import io.twinsite.bench.load.Locking;
import io.twinsite.bench.report.LoadReport;
import io.twinsite.bench.workload.KeySpace;
import io.twinsite.model.Limits;
import io.twinsite.protocol.http.ClusterStatus;
import io.twinsite.protocol.http.SiteStatus;
import io.twinsite.tools.Polling;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** One locked document queues 100,000 local writes and as many replicated writes, and is then unlocked. */
final class LockQueueScenario implements Scenario {
    private static final int BATCH_SIZE = 500;
    private static final Duration BATCH_INTERVAL = Duration.ofMillis(50);

    @Override
    public KeySpace createKeySpace(BenchOptions options) {
        return options.createScaledKeySpace(1);
    }

    @Override
    public LoadReport runScenario(ScenarioRun run) {
        BenchOptions options = run.getOptions();
        int writeCount = options.scaleCount(Limits.MAX_DEFERRED_LOCAL_WRITES);
        int keyIndex = run.getKeys().getLockedIndex(0);
        ClusterObserver observer = run.getSession().getObserver();
        Load otherKeys = run.getSession().startLoad(run.createShape().setWarmup(options.warmup));
        otherKeys.waitUntilMeasured(Duration.ZERO);

        Operation lock = run.getWorkers()
                .runAction((worker, result) -> worker.lockDocument(EAST, keyIndex, options.lockDuration, result));
        var acknowledgedCount = new AtomicInteger();
        CompletableFuture<Void> responses = sendWrites(run, keyIndex, writeCount, acknowledgedCount);
        boolean isQueueFull =
                observer.waitForStatus(options.lockDuration, status -> countDeferredWrites(status) >= 2L * writeCount);
        run.expectCondition(isQueueFull, "the writes were not all queued before the lock expired");

        long releaseNanos = System.nanoTime();
        run.getWorkers()
                .<Boolean>runAction(
                        (worker, result) -> worker.unlockDocument(lock, (isReleased, _) -> result.accept(isReleased)));
        responses.join();
        observer.waitForStatus(BenchSession.MAX_CONVERGENCE_TIME, status -> countDeferredWrites(status) == 0);
        run.expectAtMost(
                "queue_drain_millis", ScenarioRun.measureMillisSince(releaseNanos), Locking.MAX_DELAY.toMillis());
        run.expectAtLeast("acknowledged_writes_to_locked_key", acknowledgedCount.get(), 2L * writeCount);
        return otherKeys.finish();
    }

    /** Sends {@code writeCount} writes to each site, and returns a future that completes with the last response. */
    private static CompletableFuture<Void> sendWrites(
            ScenarioRun run, int keyIndex, int writeCount, AtomicInteger acknowledgedCount) {
        var responses = new CompletableFuture<Void>();
        var unansweredCount = new AtomicInteger(2 * writeCount);
        Consumer<Operation> callback = write -> {
            acknowledgedCount.addAndGet(write.isSuccessful() ? 1 : 0);
            if (unansweredCount.decrementAndGet() == 0) {
                responses.complete(null);
            }
        };
        for (int sentCount = 0; sentCount < writeCount; ) {
            int batchSize = Math.min(BATCH_SIZE, writeCount - sentCount);
            sentCount += run.getWorkers().<Integer>runAction((worker, result) -> {
                for (int index = 0; index < batchSize; index++) {
                    worker.upsertDocument(EAST, keyIndex, callback);
                    worker.upsertDocument(WEST, keyIndex, callback);
                }
                result.accept(batchSize);
            });
            Polling.sleep(BATCH_INTERVAL);
        }
        return responses;
    }

    private static long countDeferredWrites(ClusterStatus status) {
        return status.sites().stream().mapToLong(SiteStatus::deferredWriteCount).sum();
    }
}
