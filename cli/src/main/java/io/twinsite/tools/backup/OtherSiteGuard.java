package io.twinsite.tools.backup;

import static java.util.Objects.requireNonNull;

import io.twinsite.model.Checksums;
import io.twinsite.model.Key;
import io.twinsite.protocol.config.Durations;
import io.twinsite.protocol.config.Sites;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ConflictFilter;
import io.twinsite.protocol.http.ConflictJson;
import io.twinsite.protocol.http.Explanation;
import io.twinsite.protocol.http.Explanation.SiteView;
import io.twinsite.protocol.http.PartitionList;
import io.twinsite.protocol.http.PartitionSummary;
import io.twinsite.tools.Polling;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.api.ConflictQueries;
import io.twinsite.tools.load.ContentWrite;
import io.twinsite.tools.load.WriteOutcome;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a restore from replacing writes that are in transit from the other site. Thread-safe.
 *
 * <p>A restore skips only the changes that its own site has received. So it runs only while the other site's writes
 * arrive, skips a document that has a queue there, and stops if a write was still on the link and lost to it.
 */
public final class OtherSiteGuard {
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);
    private static final Duration ARRIVAL_TIMEOUT = Duration.ofSeconds(30);
    private static final int MAX_LISTED_IDS = 10;
    private static final int MAX_CONCURRENT_LOOKUPS = 128;

    private final ApiClient client;
    private final String otherSite;
    private final Function<ContentWrite, CompletableFuture<WriteOutcome>> sender;
    private final Queue<RestoredBody> uncheckedBodies = new ConcurrentLinkedQueue<>();
    private final Semaphore lookupPermits = new Semaphore(MAX_CONCURRENT_LOOKUPS);
    /** The writes sent for each lost document. One with attributes takes two, and the first may be queued. */
    private final Map<Key, Integer> upsertCounts = new ConcurrentHashMap<>();

    private volatile List<PartitionSummary> sources = List.of();
    private List<PartitionSummary> localSummaries = List.of();
    private long summaryRequestNanos;
    private long previousCheckNanos = System.nanoTime();
    private long lastCheckNanos = previousCheckNanos;
    private long nextCheckNanos;
    private @Nullable ToolException failure;

    private record RestoredBody(Key key, int bodyHash, boolean needsQueueCheck, long completionNanos) {}

    /** Waits until {@code site}, to which {@code client} belongs, has every write that the other site has acknowledged. */
    public OtherSiteGuard(
            ApiClient client, String site, Function<ContentWrite, CompletableFuture<WriteOutcome>> sender) {
        this.client = client;
        this.otherSite = Sites.getPeer(site);
        this.sender = sender;
        waitForArrival("nothing was restored");
    }

    /** Sends {@code write}, after {@link #checkWrites} if that is due. */
    public CompletableFuture<WriteOutcome> sendWrite(ContentWrite write) {
        synchronized (this) {
            if (failure != null || System.nanoTime() - nextCheckNanos >= 0) {
                checkWrites();
            }
        }
        // A document that is deleted or lost at this site can still be locked at the other.
        if (!mayHaveQueue(write.key()) || upsertCounts.containsKey(write.key())) {
            return sendAndRecord(write, true);
        }
        return CompletableFuture.supplyAsync(() -> hasWriteInTransit(write), Thread::startVirtualThread)
                .thenCompose(isChanged -> isChanged
                        ? CompletableFuture.completedFuture(
                                new WriteOutcome(WriteOutcome.Status.REJECTED, "a newer write is at " + otherSite))
                        : sendAndRecord(write, false));
    }

    /** Throws unless the other site's writes have arrived, and none has lost to a completed write of the restore. */
    public synchronized void checkWrites() {
        if (failure != null) {
            throw failure;
        }
        long startNanos = System.nanoTime();
        var bodyHashes = new HashMap<Key, Integer>();
        var completionNanosByKey = new HashMap<Key, Long>();
        for (var body = uncheckedBodies.poll(); body != null; body = uncheckedBodies.poll()) {
            bodyHashes.put(body.key(), body.bodyHash());
            if (body.needsQueueCheck()) {
                completionNanosByKey.put(body.key(), body.completionNanos());
            }
        }
        try {
            waitForArrival("the restore has stopped, and those that lose to it will be in the conflict log");
            requireNoQueuedLosers(completionNanosByKey);
            requireNoLosers(bodyHashes);
        } catch (ToolException e) {
            failure = e;
            throw e;
        }
        // A write can have beaten a loser shortly before its answer, so each check also covers the interval before.
        previousCheckNanos = lastCheckNanos;
        lastCheckNanos = startNanos;
    }

    private CompletableFuture<WriteOutcome> sendAndRecord(ContentWrite write, boolean needsQueueCheck) {
        int bodyHash = hashBody(write.content().body());
        if (write.mode() == ContentWrite.Mode.UPSERT) {
            upsertCounts.merge(write.key(), 1, Integer::sum);
        }
        return sender.apply(write)
                .whenComplete((_, _) -> uncheckedBodies.add(
                        new RestoredBody(write.key(), bodyHash, needsQueueCheck, System.nanoTime())));
    }

    private boolean mayHaveQueue(Key key) {
        List<PartitionSummary> summaries = sources;
        return !summaries.isEmpty()
                && summaries.get(key.getPartition(summaries.size())).deferredWriteCount() > 0;
    }

    /** Returns this site's view of {@code key}, which a lost document lacks, and then the other site's. */
    private List<SiteView> fetchViews(Key key, boolean requiresLocalView) {
        lookupPermits.acquireUninterruptibly();
        try {
            var explanation = fetchExplanation(key);
            if (explanation.sites().stream().noneMatch(view -> view.site().equals(otherSite))
                    || (requiresLocalView && explanation.sites().size() < Sites.NAMES.size())) {
                throw new ToolException("the restore has stopped; run it again to continue: key=%s, %s"
                        .formatted(key, String.join("; ", explanation.notes())));
            }
            return explanation.sites().getLast().site().equals(otherSite)
                    ? explanation.sites()
                    : explanation.sites().reversed();
        } finally {
            lookupPermits.release();
        }
    }

    private Explanation fetchExplanation(Key key) {
        return client.fetchJson(
                ApiRequest.ofKey("GET", ApiPaths.EXPLAIN, key).setParameter("omit_conflicts", true), Explanation.class);
    }

    private boolean hasWriteInTransit(ContentWrite write) {
        List<SiteView> views = fetchViews(write.key(), write.mode() != ContentWrite.Mode.UPSERT);
        return views.getLast().countQueuedLocalWrites() > 0
                || getTimestamp(views.getLast()) > getTimestamp(views.getFirst());
    }

    private static long getTimestamp(SiteView view) {
        return view.metadata() == null ? 0 : view.metadata().version().timestamp();
    }

    // Covers the queues that formed since the previous check. A queue also holds the restore's delivered writes.
    private void requireNoQueuedLosers(Map<Key, Long> completionNanosByKey) {
        List<Key> keys = completionNanosByKey.keySet().stream()
                .filter(this::mayHaveQueue)
                .gather(Gatherers.mapConcurrent(
                        MAX_CONCURRENT_LOOKUPS,
                        key -> Optional.of(key)
                                .filter(_ -> hasQueuedLoser(key, requireNonNull(completionNanosByKey.get(key))))))
                .flatMap(Optional::stream)
                .toList();
        if (!keys.isEmpty()) {
            throw new ToolException(
                    ("the restore has stopped, because writes that wait behind locks at %s may lose to it; see `document explain`:"
                                    + " document_count=%d, first_keys=%s")
                            .formatted(
                                    otherSite,
                                    keys.size(),
                                    keys.stream().limit(MAX_LISTED_IDS).toList()));
        }
    }

    private boolean hasQueuedLoser(Key key, long completionNanos) {
        SiteView view = fetchViews(key, false).getLast();
        // An earlier release does not count the replicated writes.
        return view.queuedWriteCount()
                > (view.queuedReplicatedWriteCount() > 0
                        ? view.queuedReplicatedWriteCount()
                        : countDeliveredWrites(key, completionNanos));
    }

    /** Returns how many of the restore's writes to {@code key} are known to have reached the other site. */
    private int countDeliveredWrites(Key key, long completionNanos) {
        long ageMillis = TimeUnit.NANOSECONDS.toMillis(summaryRequestNanos - completionNanos);
        boolean isDelivered = !localSummaries.isEmpty()
                && hasDelivered(localSummaries.get(key.getPartition(localSummaries.size())), ageMillis);
        return isDelivered ? upsertCounts.getOrDefault(key, 1) : 0;
    }

    private void waitForArrival(String consequence) {
        long startNanos = System.nanoTime();
        var arrivedPartitions = new HashSet<Integer>();
        boolean hasArrived = Polling.waitUntil(ARRIVAL_TIMEOUT, () -> {
            summaryRequestNanos = System.nanoTime();
            long waitedMillis = TimeUnit.NANOSECONDS.toMillis(summaryRequestNanos - startNanos);
            List<PartitionSummary> summaries = client.fetchJson(
                            ApiRequest.get(ApiPaths.PARTITIONS).setParameter("scope", "all"), PartitionList.class)
                    .partitions();
            localSummaries = summaries.stream()
                    .filter(summary -> !summary.site().equals(otherSite))
                    .toList();
            sources = summaries.stream()
                    .filter(summary -> summary.site().equals(otherSite))
                    .toList();
            sources.stream()
                    .filter(source -> hasDelivered(source, waitedMillis))
                    .forEach(source -> arrivedPartitions.add(source.partition()));
            return (!sources.isEmpty() && arrivedPartitions.size() == sources.size()) || isServingAlone(summaries);
        });
        if (!hasArrived) {
            throw new ToolException(
                    ("%s may have writes that have not arrived; %s. Run it again once replication has caught up, or pass"
                                    + " --ignore-other-site: timeout=%s")
                            .formatted(otherSite, consequence, Durations.format(ARRIVAL_TIMEOUT)));
        }
        nextCheckNanos = System.nanoTime() + CHECK_INTERVAL.toNanos();
    }

    // With `site serve-empty`, the operator has accepted that this site's writes replace whatever the other site holds.
    private boolean isServingAlone(List<PartitionSummary> summaries) {
        return summaries.stream().allMatch(summary -> summary.site().equals(otherSite) || summary.servingAlone());
    }

    /** Returns whether {@code source} has delivered its writes older than {@code ageMillis}. A backlog's lag is 0 if unknown. */
    private static boolean hasDelivered(PartitionSummary source, long ageMillis) {
        return source.leader() != null
                && (source.backlogCount() == 0 || (source.lagMillis() > 0 && source.lagMillis() < ageMillis));
    }

    private void requireNoLosers(Map<Key, Integer> bodyHashes) {
        var ids = new TreeSet<String>();
        // The node counts the age from the request's arrival.
        var age = Duration.ofNanos(System.nanoTime() - previousCheckNanos).plus(CHECK_INTERVAL);
        var filter =
                new ConflictFilter(null, null, null, otherSite, Durations.format(age), null, /* allSites= */ false);
        new ConflictQueries(client, filter).scanRecords(conflict -> {
            if (hasLostToRestore(conflict, bodyHashes)) {
                ids.add(conflict.id());
            }
        });
        if (!ids.isEmpty()) {
            throw new ToolException(
                    ("the restore has stopped, because concurrent writes at %s lost to it; `conflicts restore ID` writes"
                                    + " them back: write_count=%d, first_ids=%s")
                            .formatted(
                                    otherSite,
                                    ids.size(),
                                    ids.stream().limit(MAX_LISTED_IDS).toList()));
        }
    }

    private static boolean hasLostToRestore(ConflictJson conflict, Map<Key, Integer> bodyHashes) {
        Integer bodyHash = bodyHashes.get(ExportedConflicts.decodeKey(conflict));
        String winnerBody = conflict.winner().bodyBase64();
        return bodyHash != null
                && (winnerBody == null
                        || bodyHash == hashBody(Base64.getDecoder().decode(winnerBody)));
    }

    private static int hashBody(byte[] body) {
        return Checksums.computeCrc32c(body, 0, body.length);
    }
}
