package io.twinsite.tools.backup;

import io.twinsite.model.Key;
import io.twinsite.protocol.config.Durations;
import io.twinsite.protocol.config.Sites;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ConflictFilter;
import io.twinsite.protocol.http.ConflictJson;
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
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a restore from replacing writes that are in transit from the other site. Thread-safe.
 *
 * <p>A restore skips only the changes that its own site has received. So it runs only while the other site's writes
 * arrive, and stops if one of them was still on the link and lost to it.
 */
public final class OtherSiteGuard {
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);
    private static final Duration ARRIVAL_TIMEOUT = Duration.ofSeconds(30);
    private static final int MAX_LISTED_IDS = 10;

    private final ApiClient client;
    private final String otherSite;
    private final Function<ContentWrite, CompletableFuture<WriteOutcome>> sender;
    private final Queue<RestoredBody> uncheckedBodies = new ConcurrentLinkedQueue<>();
    private long previousCheckNanos = System.nanoTime();
    private long lastCheckNanos = previousCheckNanos;
    private long nextCheckNanos;
    private @Nullable ToolException failure;

    private record RestoredBody(Key key, int bodyHash) {}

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
        var body = new RestoredBody(write.key(), Arrays.hashCode(write.content().body()));
        return sender.apply(write).whenComplete((_, _) -> uncheckedBodies.add(body));
    }

    /** Throws unless the other site's writes have arrived, and none has lost to a completed write of the restore. */
    public synchronized void checkWrites() {
        if (failure != null) {
            throw failure;
        }
        long startNanos = System.nanoTime();
        var bodyHashes = new HashMap<Key, Integer>();
        for (var body = uncheckedBodies.poll(); body != null; body = uncheckedBodies.poll()) {
            bodyHashes.put(body.key(), body.bodyHash());
        }
        try {
            waitForArrival("the restore has stopped, and those that lose to it will be in the conflict log");
            requireNoLosers(bodyHashes);
        } catch (ToolException e) {
            failure = e;
            throw e;
        }
        // A write can have beaten a loser shortly before its answer, so each check also covers the interval before.
        previousCheckNanos = lastCheckNanos;
        lastCheckNanos = startNanos;
    }

    private void waitForArrival(String consequence) {
        long startNanos = System.nanoTime();
        var arrivedPartitions = new HashSet<Integer>();
        boolean hasArrived = Polling.waitUntil(ARRIVAL_TIMEOUT, () -> {
            long waitedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
            List<PartitionSummary> summaries = client.fetchJson(
                            ApiRequest.get(ApiPaths.PARTITIONS).setParameter("scope", "all"), PartitionList.class)
                    .partitions();
            var sources = summaries.stream()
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
        var filter = new ConflictFilter(null, null, otherSite, Durations.format(age), null, /* allSites= */ false);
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
        var key = new Key(Base64.getUrlDecoder()
                .decode(conflict.id().substring(0, conflict.id().indexOf('.'))));
        Integer bodyHash = bodyHashes.get(key);
        String winnerBody = conflict.winner().bodyBase64();
        return bodyHash != null
                && (winnerBody == null
                        || bodyHash == Arrays.hashCode(Base64.getDecoder().decode(winnerBody)));
    }
}
