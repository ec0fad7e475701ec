package io.twinsite.benchmarks;

import static java.util.Objects.requireNonNull;

import com.couchbase.client.core.cnc.events.request.RequestRetryScheduledEvent;
import com.couchbase.client.core.error.DurabilityAmbiguousException;
import com.couchbase.client.core.error.RequestCanceledException;
import com.couchbase.client.core.retry.RetryReason;
import com.couchbase.client.java.AsyncCollection;
import com.couchbase.client.java.Bucket;
import com.couchbase.client.java.Cluster;
import com.couchbase.client.java.codec.RawJsonTranscoder;
import com.couchbase.client.java.kv.UpsertOptions;
import io.twinsite.benchmarks.UpsertLoad.SiteClient;
import io.twinsite.model.Site;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.config.ConfigFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * Writes to both sites through the official Java SDK, and prints one line per period.
 *
 * <p>The operation timeout is long, and a write with an ambiguous outcome is repeated as an application would. So during
 * a node failure the maximum latency is the longest write stall.
 */
public final class SdkBenchmark {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final int CLOSED_LOOP_IN_FLIGHT = 1024;
    private static final int OPEN_LOOP_IN_FLIGHT = 30_000;

    private SdkBenchmark() {}

    /** Arguments: cluster.json, the writes per second per site (0 saturates), the period count, and its seconds. */
    public static void main(String[] arguments) throws InterruptedException {
        ClusterFile clusterFile = ConfigFiles.read(Path.of(arguments[0]), ClusterFile.class);
        int ratePerSite = Integer.parseInt(arguments[1]);
        var clusters = new ArrayList<Cluster>();
        var exceptionCounts = new ConcurrentSkipListMap<String, Integer>();
        var retryCounts = new ConcurrentSkipListMap<RetryReason, Integer>();
        var clients = new EnumMap<Site, SiteClient>(Site.class);
        for (var site : clusterFile.sites()) {
            clusters.add(Cluster.connect(site.connectionString(), clusterFile.username(), clusterFile.password()));
            countRetries(clusters.getLast(), retryCounts);
            clients.put(
                    Site.fromName(site.name()),
                    createClient(clusters.getLast().bucket(clusterFile.bucket()), exceptionCounts));
        }
        var load = new UpsertLoad(
                ratePerSite == UpsertLoad.UNLIMITED_RATE ? CLOSED_LOOP_IN_FLIGHT : OPEN_LOOP_IN_FLIGHT, ratePerSite);
        Duration period = Duration.ofSeconds(Long.parseLong(arguments[3]));
        var errorCount = new LongAdder();
        try {
            load.runLoad(clients, Integer.parseInt(arguments[2]), period, result -> {
                errorCount.add(result.latencies().getErrorCount());
                System.out.printf(
                        "sdk: %s exceptions=%s sdk_retries=%s%n",
                        result.formatResult(), drainCounts(exceptionCounts), drainCounts(retryCounts));
            });
        } finally {
            clusters.forEach(Cluster::disconnect);
        }
        if (errorCount.sum() > 0) {
            throw new IllegalStateException("writes failed: error_count=" + errorCount.sum());
        }
    }

    private static <K> Map<K, Integer> drainCounts(Map<K, Integer> counts) {
        var drainedCounts = new LinkedHashMap<K, Integer>();
        counts.keySet().forEach(key -> drainedCounts.put(key, counts.remove(key)));
        return drainedCounts;
    }

    private static void countRetries(Cluster cluster, Map<RetryReason, Integer> retryCounts) {
        cluster.environment().eventBus().subscribe(event -> {
            if (event instanceof RequestRetryScheduledEvent retry) {
                retryCounts.merge(retry.retryReason(), 1, Integer::sum);
            }
        });
    }

    private static SiteClient createClient(Bucket bucket, Map<String, Integer> exceptionCounts) {
        bucket.waitUntilReady(TIMEOUT);
        AsyncCollection collection = bucket.defaultCollection().async();
        UpsertOptions options = UpsertOptions.upsertOptions()
                .transcoder(RawJsonTranscoder.INSTANCE)
                .timeout(TIMEOUT);
        return upsert ->
                repeatWhileAmbiguous(() -> collection.upsert(upsert.key(), upsert.body(), options), exceptionCounts);
    }

    private static <T> CompletableFuture<T> repeatWhileAmbiguous(
            Supplier<CompletableFuture<T>> write, Map<String, Integer> exceptionCounts) {
        return write.get().exceptionallyCompose(failure -> {
            Throwable cause = failure instanceof CompletionException ? requireNonNull(failure.getCause()) : failure;
            exceptionCounts.merge(cause.getClass().getSimpleName(), 1, Integer::sum);
            return cause instanceof DurabilityAmbiguousException || cause instanceof RequestCanceledException
                    ? repeatWhileAmbiguous(write, exceptionCounts)
                    : CompletableFuture.failedFuture(cause);
        });
    }
}
