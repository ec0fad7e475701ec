package io.twinsite.distribution.sdk;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.couchbase.client.core.error.DocumentNotLockedException;
import com.couchbase.client.java.Collection;
import com.couchbase.client.java.kv.MutationResult;
import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.WriteResult;
import io.twinsite.tools.Polling;
import io.twinsite.tools.report.Placements;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** SDK and HTTP clients of one site that tolerate no unknown outcome, and no failure but a refused connection. */
final class HandoverClients implements AutoCloseable {
    private static final int LOCK_COUNT = 48;
    private static final Duration LOCK_DURATION = Duration.ofSeconds(30);
    private static final Duration REQUEST_INTERVAL = Duration.ofMillis(2);

    /** Exceeds the lease that keeps a node in the cluster map, and the exit delay of a node without waiting clients. */
    private static final Duration UNLOCK_DELAY = Duration.ofSeconds(3);

    private final TestCluster cluster;
    private final String site;
    private final Collection collection;
    private final String authorization;
    private final List<URI> nodeUrls;
    private final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final CheckedWriters sdkWriters;
    private final List<Thread> httpThreads;
    private final List<Throwable> httpFailures = new CopyOnWriteArrayList<>();
    private final AtomicLong httpWriteCount = new AtomicLong();
    private volatile boolean isStopped;

    /** A locked document, and the CAS with which each of its queued writes is answered. */
    private record LockedDocument(String key, long token, List<CompletableFuture<Long>> writes) {}

    HandoverClients(TestCluster cluster, SdkClients sdk, String site) {
        this.cluster = cluster;
        this.site = site;
        collection = sdk.getCollection(site);
        ClusterFile file = cluster.getClusterFile();
        authorization = "Basic "
                + Base64.getEncoder().encodeToString((file.username() + ":" + file.password()).getBytes(UTF_8));
        nodeUrls = file.getSite(site).nodes().stream()
                .map(ClusterFile.NodeEntry::httpUrl)
                .toList();
        sdkWriters = new CheckedWriters(collection);
        httpThreads = nodeUrls.stream()
                .map(url -> Thread.ofPlatform().daemon().start(() -> sendHttpRequests(url)))
                .toList();
    }

    /** Runs {@code handover}, which takes every leadership from {@code nodeName}, while writes wait behind locks. */
    void assertQueuedWritesAreAnswered(String nodeName, Runnable handover) {
        assertQueuedWritesAreAnswered(nodeName, handover, () -> {});
    }

    void assertQueuedWritesAreAnswered(String nodeName, Runnable handover, Runnable checkWhileQueued) {
        Conditions.waitUntilAsserted(
                () -> assertThat(countLeaderships(nodeName)).isPositive());
        List<LockedDocument> documents = IntStream.range(0, LOCK_COUNT)
                .mapToObj(_ -> lockAndQueueWrites())
                .toList();
        Conditions.waitUntilAsserted(
                () -> assertThat(countDeferredWrites()).isEqualTo(LOCK_COUNT * (1L + nodeUrls.size())));

        var completion = CompletableFuture.runAsync(handover, Thread::startVirtualThread);
        Conditions.waitUntilAsserted(
                () -> assertThat(countLeaderships(nodeName)).isZero());
        checkWhileQueued.run();
        Polling.sleep(UNLOCK_DELAY);
        documents.forEach(this::unlockUnlessExpired);

        for (var document : documents) {
            List<Long> casValues = document.writes().stream()
                    .map(CompletableFuture::join)
                    .sorted()
                    .toList();
            assertThat(casValues)
                    .doesNotHaveDuplicates()
                    .endsWith(collection.get(document.key()).cas());
        }
        completion.join();
    }

    void assertEveryOutcomeKnown() {
        sdkWriters.waitForWrites();
        stopHttpThreads();
        sdkWriters.assertNothingLost(cluster);
        assertThat(sdkWriters.getAmbiguousCount()).isZero();
        assertThat(httpFailures).isEmpty();
        assertThat(httpWriteCount).hasPositiveValue();
    }

    @Override
    public void close() {
        sdkWriters.close();
        stopHttpThreads();
        httpClient.shutdownNow();
    }

    private void stopHttpThreads() {
        isStopped = true;
        Conditions.waitUntil("the HTTP clients stop", () -> httpThreads.stream().noneMatch(Thread::isAlive));
    }

    private LockedDocument lockAndQueueWrites() {
        String key = UUID.randomUUID().toString();
        collection.upsert(key, 0);
        long token = collection.getAndLock(key, LOCK_DURATION).cas();
        var writes = new ArrayList<CompletableFuture<Long>>();
        writes.add(collection.async().upsert(key, 1).thenApply(MutationResult::cas));
        nodeUrls.forEach(url -> writes.add(httpClient
                .sendAsync(createPut(url, key), BodyHandlers.ofString())
                .thenApply(HandoverClients::parseCas)));
        return new LockedDocument(key, token, writes);
    }

    private void unlockUnlessExpired(LockedDocument document) {
        try {
            collection.unlock(document.key(), document.token());
        } catch (DocumentNotLockedException _) {
            // On a slow machine the expiry releases the queue instead.
        }
    }

    /** Alternates writes and readiness probes at one node. A process that has been ready must stay so. */
    private void sendHttpRequests(URI nodeUrl) {
        HttpRequest probe =
                HttpRequest.newBuilder(nodeUrl.resolve(ApiPaths.READY)).build();
        boolean hasBeenReady = false;
        while (!isStopped) {
            try {
                var readiness = httpClient.send(probe, BodyHandlers.ofString());
                hasBeenReady |= readiness.statusCode() == HTTP_OK;
                if (hasBeenReady) {
                    assertThat(readiness.statusCode()).as(readiness.body()).isEqualTo(HTTP_OK);
                    parseCas(httpClient.send(createPut(nodeUrl, "http-" + httpWriteCount), BodyHandlers.ofString()));
                    httpWriteCount.incrementAndGet();
                }
            } catch (ConnectException _) {
                hasBeenReady = false;
            } catch (IOException | InterruptedException | AssertionError failure) {
                httpFailures.add(failure);
            }
            Polling.sleep(REQUEST_INTERVAL);
        }
    }

    private HttpRequest createPut(URI nodeUrl, String key) {
        return HttpRequest.newBuilder(nodeUrl.resolve("/v1/documents/" + key))
                .header("Authorization", authorization)
                .timeout(Conditions.TIMEOUT)
                .PUT(BodyPublishers.ofString("2"))
                .build();
    }

    private static long parseCas(HttpResponse<String> response) {
        assertThat(response.statusCode()).as(response.body()).isEqualTo(HTTP_OK);
        return ApiJson.fromString(response.body(), WriteResult.class).cas();
    }

    private long countDeferredWrites() {
        return cluster.getStatus().sites().stream()
                .filter(status -> status.name().equals(site))
                .mapToLong(status -> status.deferredWriteCount())
                .sum();
    }

    private int countLeaderships(String nodeName) {
        return Placements.readPlacement(cluster.getClient(site))
                .findNode(nodeName)
                .orElseThrow()
                .leaderCount();
    }
}
