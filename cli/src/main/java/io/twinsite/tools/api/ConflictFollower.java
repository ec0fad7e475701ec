package io.twinsite.tools.api;

import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ConflictFeedLine;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.terminal.Terminal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** Follows the conflict feeds of some sites, and resumes at another node when a response ends or stalls. */
public final class ConflictFollower {
    private static final String HEARTBEAT_INTERVAL = "2s";
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
    private static final Duration SAVE_INTERVAL = Duration.ofSeconds(1);

    private final ClusterFile cluster;
    private final ConflictCursors cursors;
    private final Consumer<ConflictFeedLine> consumer;
    private final Map<ApiClient, Long> lastReadNanosByClient = new ConcurrentHashMap<>();
    private final CompletableFuture<Void> failure = new CompletableFuture<>();

    /** {@code consumer} gets one line at a time, before its cursor is saved. */
    public ConflictFollower(ClusterFile cluster, ConflictCursors cursors, Consumer<ConflictFeedLine> consumer) {
        this.cluster = cluster;
        this.cursors = cursors;
        this.consumer = consumer;
    }

    /** Runs until it is interrupted or meets a failure that a retry cannot fix. */
    public void followSites(List<String> sites) throws InterruptedException {
        cursors.saveCursors();
        List<Thread> readers = sites.stream()
                .map(site -> Thread.ofVirtual().start(() -> followSite(site)))
                .toList();
        try {
            while (true) {
                waitForFailure();
                cursors.saveCursors();
                closeStalledClients();
            }
        } finally {
            readers.forEach(Thread::interrupt);
        }
    }

    private void waitForFailure() throws InterruptedException {
        try {
            failure.get(SAVE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            throw new ToolException(String.valueOf(failure.exceptionNow().getMessage()), e);
        } catch (TimeoutException _) {
            // No reader has failed.
        }
    }

    private void closeStalledClients() {
        lastReadNanosByClient.forEach((client, lastReadNanos) -> {
            if (System.nanoTime() - lastReadNanos > READ_TIMEOUT.toNanos()) {
                client.close();
            }
        });
    }

    private void followSite(String site) {
        try {
            while (true) {
                readResponse(site);
                Thread.sleep(RETRY_INTERVAL);
            }
        } catch (InterruptedException | RuntimeException | Error e) {
            failure.completeExceptionally(e);
        }
    }

    private void readResponse(String site) {
        var request = ApiRequest.get(ApiPaths.CONFLICT_FEED)
                .setParameter("follow", true)
                .setParameter("heartbeat", HEARTBEAT_INTERVAL);
        var client = ApiClient.forSite(cluster, site);
        try (client) {
            lastReadNanosByClient.put(client, System.nanoTime());
            client.streamLines(
                    cursors.addCursors(request, site),
                    this::deliverLine,
                    () -> lastReadNanosByClient.put(client, System.nanoTime()));
        } catch (ToolException e) {
            if (e instanceof ApiException refusal
                    && refusal.getCode() != ProblemCode.UNAVAILABLE
                    && refusal.getCode() != ProblemCode.OVERLOADED) {
                throw e;
            }
            Terminal.printDiagnostic("Reconnecting to %s: %s".formatted(site, e.getMessage()));
        } finally {
            lastReadNanosByClient.remove(client);
        }
    }

    private synchronized void deliverLine(String json) {
        var line = ApiJson.fromString(json, ConflictFeedLine.class);
        consumer.accept(line);
        cursors.advanceCursor(line);
    }
}
