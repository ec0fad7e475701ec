package io.twinsite.tools.importer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoopGroup;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.tools.Polling;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.kv.KvClient;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/** Imports the changes of one site until it is closed. A failed import is repeated. */
public final class Importer implements AutoCloseable {
    private static final int MAX_QUEUED_KEYS = 500_000;
    private static final Duration BACKPRESSURE_DELAY = Duration.ofMillis(10);
    private static final long TICK_MILLIS = 1;
    private static final int MIN_STARTS_PER_TICK = 4;
    private static final double PACING_HEADROOM = 1.25;
    private static final int MAX_ACTIVE_IMPORTS = 8_192;
    private static final int MAX_UNANSWERED_IMPORTS = 131_072;

    /** An import that is unanswered for this long is probably deferred by a lock, and no longer counts as active. */
    private static final long DEFERRAL_THRESHOLD_NANOS = MILLISECONDS.toNanos(250);

    /**
     * The counters of an importer.
     *
     * @param changeCount the changes that the feed delivered
     * @param pendingCount the keys whose import is queued or unanswered
     */
    public record Statistics(long changeCount, long importCount, long failureCount, long pendingCount) {}

    private final ImporterSettings settings;
    private final EventLoopGroup eventLoops = KvClient.createEventLoops(1);
    private final KvClient client;
    private final ChangeQueue queue;
    private final FeedFollower feed;
    private final Future<?> importTask;
    private final LongAdder changeCount = new LongAdder();
    private final LongAdder importCount = new LongAdder();
    private final LongAdder failureCount = new LongAdder();
    private final AtomicInteger unansweredCount = new AtomicInteger();

    /** The start time of each active import by its ID, oldest first. */
    private final LinkedHashMap<Long, Long> activeImports = new LinkedHashMap<>();

    private long nextImportId;
    private long lastTickNanos = System.nanoTime();

    public Importer(ClusterFile cluster, ImporterSettings settings) {
        this.settings = settings;
        this.queue = new ChangeQueue(settings.delay());
        this.client = KvClient.connect(eventLoops.next(), cluster, settings.site());
        try {
            this.feed = new FeedFollower(cluster, settings, client::getClusterMap, this::enqueueChange);
        } catch (RuntimeException e) {
            client.close();
            KvClient.shutDownEventLoops(eventLoops);
            throw e;
        }
        this.importTask = eventLoops.scheduleWithFixedDelay(this::startDueImports, 0, TICK_MILLIS, MILLISECONDS);
    }

    /** Returns the counters, or throws if a periodic task has failed, after which nothing is imported. */
    public Statistics getStatistics() {
        for (Future<?> task : List.of(importTask, feed.getSupervisionTask())) {
            if (task.state() == Future.State.FAILED) {
                throw new ToolException("the importer has stopped: " + task.exceptionNow(), task.exceptionNow());
            }
        }
        return new Statistics(
                changeCount.sum(),
                importCount.sum(),
                failureCount.sum(),
                (long) queue.getSize() + unansweredCount.get());
    }

    /** Returns and forgets the reason why the change feed was last interrupted. */
    public Optional<String> pollFeedFailure() {
        return feed.pollFailure();
    }

    @Override
    public void close() {
        feed.close();
        client.close();
        KvClient.shutDownEventLoops(eventLoops);
    }

    private void enqueueChange(PendingImport change) {
        changeCount.increment();
        for (int size = queue.addChange(change, System.nanoTime()); size > MAX_QUEUED_KEYS; size = queue.getSize()) {
            Polling.sleep(BACKPRESSURE_DELAY);
        }
    }

    private void startDueImports() {
        long nowNanos = System.nanoTime();
        while (!activeImports.isEmpty()
                && nowNanos - activeImports.firstEntry().getValue() > DEFERRAL_THRESHOLD_NANOS) {
            activeImports.pollFirstEntry();
        }
        long maxActiveCount =
                Math.min(MAX_ACTIVE_IMPORTS, activeImports.size() + computeStartLimit(nowNanos - lastTickNanos));
        lastTickNanos = nowNanos;
        while (activeImports.size() < maxActiveCount && unansweredCount.get() < MAX_UNANSWERED_IMPORTS) {
            PendingImport change = queue.pollDueChange(nowNanos);
            if (change == null) {
                return;
            }
            long importId = nextImportId++;
            activeImports.put(importId, nowNanos);
            unansweredCount.incrementAndGet();
            new DocumentImport(
                            client, change, settings.rewritesBody(), result -> finishImport(importId, change, result))
                    .start();
        }
    }

    /** The feed delivers changes in bursts. This limit spreads them at a little more than their mean rate. */
    private long computeStartLimit(long elapsedNanos) {
        double queueFraction = Math.min(
                1, PACING_HEADROOM * elapsedNanos / Math.max(1, settings.delay().toNanos()));
        return MIN_STARTS_PER_TICK + (long) (queueFraction * queue.getSize());
    }

    private void finishImport(long importId, PendingImport change, DocumentImport.Result result) {
        if (result == DocumentImport.Result.IMPORTED) {
            importCount.increment();
        } else if (result == DocumentImport.Result.FAILED) {
            failureCount.increment();
            queue.addChange(change.withLookup(), System.nanoTime());
        } else if (result == DocumentImport.Result.CHANGED) {
            queue.addChange(change.withLookup(), System.nanoTime());
        }
        activeImports.remove(importId);
        unansweredCount.decrementAndGet();
    }
}
