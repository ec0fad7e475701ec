package io.twinsite.bench.load;

import io.netty.channel.EventLoopGroup;
import io.twinsite.bench.history.History;
import io.twinsite.bench.workload.Workload;
import io.twinsite.model.Site;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.tools.Polling;
import io.twinsite.tools.Share;
import io.twinsite.tools.kv.KvClient;
import io.twinsite.tools.terminal.ProgressBar;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** The workers of one client, and the passes over the key space that they make together. */
public final class WorkerPool implements AutoCloseable {
    private static final long SWEEP_WINDOW_BYTES = 4 << 20;
    private static final int MAX_SWEEP_CONCURRENCY = 4_096;
    private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(200);

    /** Starts the operations on one key, and passes whether they succeeded. A failed action is repeated. */
    @FunctionalInterface
    public interface KeyAction {
        void startAction(Worker worker, int keyIndex, Consumer<Boolean> onCompletion);
    }

    private final EventLoopGroup eventLoops;
    private final Workload workload;
    private final List<Worker> workers = new ArrayList<>();

    public WorkerPool(ClusterFile cluster, Workload workload, int threadCount, History history) {
        this.eventLoops = KvClient.createEventLoops(threadCount);
        this.workload = workload;
        var random = new SplittableRandom(workload.seed());
        try {
            for (int index = 0; index < threadCount; index++) {
                workers.add(new Worker(
                        new Share(index, threadCount), eventLoops.next(), cluster, workload, random.split(), history));
            }
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    public Workload getWorkload() {
        return workload;
    }

    public List<KvClient> getClients() {
        return workers.stream()
                .flatMap(worker -> Stream.of(Site.values()).map(worker::getClient))
                .toList();
    }

    /** Calls {@code function} on every worker's event loop and returns the results. */
    public <T> List<T> callWorkers(Function<Worker, T> function) {
        List<CompletableFuture<T>> results = workers.stream()
                .map(worker -> CompletableFuture.supplyAsync(() -> function.apply(worker), worker.getEventLoop()))
                .toList();
        return results.stream().map(CompletableFuture::join).toList();
    }

    /** Starts {@code action} on the first worker, and blocks until the action passes its result to the callback. */
    public <T> T runAction(BiConsumer<Worker, Consumer<T>> action) {
        var result = new CompletableFuture<T>();
        Worker worker = workers.getFirst();
        CompletableFuture.runAsync(() -> action.accept(worker, result::complete), worker.getEventLoop())
                .join();
        return result.join();
    }

    /** Applies {@code action} to every key that {@code filter} accepts, many at a time, showing a progress bar. */
    public void sweepKeys(String label, IntPredicate filter, KeyAction action) {
        sweepRange(label, workload.keys().getTotalCount(), filter, action);
    }

    /** Like {@link #sweepKeys}, for every key that occurs in the history. */
    public void sweepAccessedKeys(String label, KeyAction action) {
        var accessedKeys = new BitSet();
        callWorkers(Worker::copyAccessedKeys).forEach(accessedKeys::or);
        sweepRange(label, accessedKeys.length(), accessedKeys::get, action);
    }

    private void sweepRange(String label, int keyCount, IntPredicate filter, KeyAction action) {
        int concurrency = Math.clamp(SWEEP_WINDOW_BYTES / workload.bodySize().meanBytes(), 1, MAX_SWEEP_CONCURRENCY);
        List<KeySweep> sweeps = callWorkers(worker -> {
            var sweep =
                    new KeySweep(worker, worker.getShare().selectItems(keyCount).filter(filter), action);
            sweep.start(Math.ceilDiv(concurrency, workers.size()));
            return sweep;
        });
        try (var progressBar = new ProgressBar()) {
            while (!Polling.waitUntil(PROGRESS_INTERVAL, () -> sweeps.stream().allMatch(KeySweep::isFinished))) {
                progressBar.updateProgress(sweeps.getFirst().getLastKeyIndex(), keyCount, () -> label);
            }
        }
        sweeps.forEach(sweep -> sweep.requireSuccess(label));
    }

    public void upsertKeys(String label, Site site, IntPredicate filter) {
        sweepKeys(
                label,
                filter,
                (worker, keyIndex, onCompletion) ->
                        worker.upsertDocument(site, keyIndex, write -> onCompletion.accept(write.isSuccessful())));
    }

    public void flushHistory() {
        workers.forEach(worker -> CompletableFuture.runAsync(worker::flushHistory, worker.getEventLoop())
                .join());
    }

    @Override
    public void close() {
        workers.forEach(Worker::closeClients);
        KvClient.shutDownEventLoops(eventLoops);
    }
}
