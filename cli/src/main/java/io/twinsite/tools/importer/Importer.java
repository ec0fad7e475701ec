package io.twinsite.tools.importer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoopGroup;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.http.ChangeJson;
import io.twinsite.tools.Polling;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.kv.KvClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

    /** Equal only to itself, because one change can be in flight twice. */
    private static final class Attempt {
        final PendingImport change;
        final long startNanos;

        Attempt(PendingImport change, long startNanos) {
            this.change = change;
            this.startNanos = startNanos;
        }
    }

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
    private final @Nullable Path checkpointFile;
    private final boolean startedAtEnd;

    /** The unanswered imports, oldest first. Only the event loop uses them. */
    private final LinkedHashSet<Attempt> activeImports = new LinkedHashSet<>();

    private final Set<Attempt> deferredImports = new HashSet<>();

    /** The cursors at the start of {@link #round}. */
    private Map<Integer, String> roundCursors;

    private final AtomicLong round = new AtomicLong();
    private @Nullable Checkpoint savedCheckpoint;
    private long lastTickNanos = System.nanoTime();

    /** Starts an importer that has no checkpoint. */
    public Importer(ClusterFile cluster, ImporterSettings settings) {
        this(cluster, settings, null);
    }

    /** Resumes from {@code checkpointFile} if it exists. */
    public Importer(ClusterFile cluster, ImporterSettings settings, @Nullable Path checkpointFile) {
        Checkpoint checkpoint = checkpointFile == null
                ? null
                : Checkpoint.readFile(checkpointFile, settings).orElse(null);
        this.settings = settings;
        this.checkpointFile = checkpointFile;
        this.startedAtEnd = checkpoint == null ? settings.startsAtEnd() : checkpoint.startedAtEnd();
        this.queue = new ChangeQueue(settings.delay());
        if (checkpoint != null) {
            checkpoint.listPendingImports().forEach(change -> queue.addChange(change, System.nanoTime()));
        }
        this.client = KvClient.connect(eventLoops.next(), cluster, settings.site());
        try {
            this.feed = new FeedFollower(
                    cluster,
                    settings,
                    checkpoint == null ? null : checkpoint.cursors(),
                    client::getClusterMap,
                    this::enqueueChange);
        } catch (RuntimeException e) {
            client.close();
            KvClient.shutDownEventLoops(eventLoops);
            throw e;
        }
        this.roundCursors = startRound();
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

    /**
     * Saves the cursors of the previous call, or of the start, with the few keys before them that are still pending. Only one
     * thread may call it.
     */
    public void saveCheckpoint() throws IOException {
        long savedRound = round.get();
        // Only the event loop moves a change between the queue and the attempts, so it sees each in one of them.
        List<PendingImport> pendingImports = CompletableFuture.supplyAsync(
                        () -> listPendingImports(savedRound), eventLoops)
                .join();
        var checkpoint = new Checkpoint(settings.site(), startedAtEnd, roundCursors, pendingImports);
        roundCursors = startRound();
        if (checkpointFile != null && !checkpoint.equals(savedCheckpoint)) {
            checkpoint.writeFile(checkpointFile);
            savedCheckpoint = checkpoint;
        }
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

    // Invariant: every change up to the returned cursors was queued with a lower round than the new one.
    private Map<Integer, String> startRound() {
        Map<Integer, String> cursors = feed.copyCursors();
        round.incrementAndGet();
        return cursors;
    }

    private List<PendingImport> listPendingImports(long endRound) {
        Stream<PendingImport> unanswered = Stream.concat(activeImports.stream(), deferredImports.stream())
                .map(attempt -> attempt.change)
                .filter(change -> change.round() < endRound);
        return Stream.concat(queue.listChangesBefore(endRound).stream(), unanswered)
                .toList();
    }

    private void enqueueChange(ChangeJson line) {
        var change = PendingImport.fromChange(line, round.get());
        changeCount.increment();
        queue.addChange(change, System.nanoTime());
        while (queue.getSize() > MAX_QUEUED_KEYS) {
            Polling.sleep(BACKPRESSURE_DELAY);
        }
    }

    private void startDueImports() {
        queue.mergeArrivals();
        long nowNanos = System.nanoTime();
        while (!activeImports.isEmpty() && nowNanos - activeImports.getFirst().startNanos > DEFERRAL_THRESHOLD_NANOS) {
            deferredImports.add(activeImports.removeFirst());
        }
        long maxActiveCount =
                Math.min(MAX_ACTIVE_IMPORTS, activeImports.size() + computeStartLimit(nowNanos - lastTickNanos));
        lastTickNanos = nowNanos;
        while (activeImports.size() < maxActiveCount && unansweredCount.get() < MAX_UNANSWERED_IMPORTS) {
            PendingImport change = queue.pollDueChange(nowNanos);
            if (change == null) {
                return;
            }
            var attempt = new Attempt(change, nowNanos);
            activeImports.add(attempt);
            unansweredCount.incrementAndGet();
            new DocumentImport(client, change, settings.rewritesBody(), result -> finishImport(attempt, result))
                    .start();
        }
    }

    /** The feed delivers changes in bursts. This limit spreads them at a little more than their mean rate. */
    private long computeStartLimit(long elapsedNanos) {
        double queueFraction = Math.min(
                1, PACING_HEADROOM * elapsedNanos / Math.max(1, settings.delay().toNanos()));
        return MIN_STARTS_PER_TICK + (long) (queueFraction * queue.getSize());
    }

    private void finishImport(Attempt attempt, DocumentImport.Result result) {
        if (result == DocumentImport.Result.IMPORTED) {
            importCount.increment();
        } else if (result == DocumentImport.Result.FAILED) {
            failureCount.increment();
            queue.addChange(attempt.change.withLookup(), System.nanoTime());
        } else if (result == DocumentImport.Result.CHANGED) {
            queue.addChange(attempt.change.withLookup(), System.nanoTime());
        }
        if (!activeImports.remove(attempt)) {
            deferredImports.remove(attempt);
        }
        unansweredCount.decrementAndGet();
    }
}
