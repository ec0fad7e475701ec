package io.twinsite.tools.api;

import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.config.ConfigException;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ConflictFeedLine;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.protocol.http.SiteList;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.terminal.Terminal;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Follows the conflict feeds of some sites, and resumes at another node when a response ends or stalls. */
public final class ConflictFollower {
    private static final String HEARTBEAT_INTERVAL = "2s";
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
    private static final Duration SAVE_INTERVAL = Duration.ofSeconds(1);

    private final Supplier<ClusterFile> clusterReader;
    private final ConflictCursors cursors;
    private final Consumer<ConflictFeedLine> consumer;
    private final CompletableFuture<Void> failure = new CompletableFuture<>();
    private volatile ClusterFile cluster;

    /** {@code consumer} gets one line at a time, before its cursor is saved. */
    public ConflictFollower(
            Supplier<ClusterFile> clusterReader, ConflictCursors cursors, Consumer<ConflictFeedLine> consumer) {
        this.clusterReader = clusterReader;
        this.cluster = clusterReader.get();
        this.cursors = cursors;
        this.consumer = consumer;
    }

    /** Runs until it is interrupted or meets a failure that a retry cannot fix. */
    public void followSites(List<String> sites) throws InterruptedException {
        List<String> sitesStartingAtEnd =
                sites.stream().filter(cursors::registerSite).toList();
        List<Thread> readers = sites.stream()
                .map(site -> Thread.ofVirtual().start(() -> followSite(site, sitesStartingAtEnd.contains(site))))
                .toList();
        try {
            while (true) {
                waitForFailure();
                cursors.saveCursors();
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

    private void followSite(String site, boolean startsAtEnd) {
        try {
            if (startsAtEnd) {
                seekToEnd(site);
            }
            while (true) {
                var request = ApiRequest.get(ApiPaths.CONFLICT_FEED)
                        .setParameter("follow", true)
                        .setParameter("heartbeat", HEARTBEAT_INTERVAL);
                readResponse(site, cursors.addCursors(request, site));
                Thread.sleep(RETRY_INTERVAL);
            }
        } catch (InterruptedException | RuntimeException | Error e) {
            failure.completeExceptionally(e);
        }
    }

    // A later attempt would skip the records in between, so there is only one.
    private void seekToEnd(String site) {
        if (!readResponse(site, ApiRequest.get(ApiPaths.CONFLICT_FEED).setParameter("cursor", "now"))) {
            Terminal.printDiagnostic(
                    "The end of the log at %s is unknown, so its records will follow from the oldest.".formatted(site));
        }
        cursors.saveCursors();
    }

    /** Returns false after a failure that a retry can fix. */
    private boolean readResponse(String site, ApiRequest request) {
        try (var client = ApiClient.forSite(cluster, site)) {
            client.streamLines(request.setTimeout(READ_TIMEOUT), this::deliverLine);
            return true;
        } catch (ToolException e) {
            if (e instanceof ApiException refusal && !isTemporary(refusal.getCode())) {
                throw e;
            }
            Terminal.printDiagnostic("Reconnecting to %s: %s".formatted(site, e.getMessage()));
            reloadCluster();
            return false;
        }
    }

    // A node with an empty disk refuses the feed until it learns the cluster version.
    private static boolean isTemporary(ProblemCode code) {
        return code == ProblemCode.UNAVAILABLE || code == ProblemCode.OVERLOADED || code == ProblemCode.INVALID_STATE;
    }

    /** The site's nodes may have been replaced since the last read. */
    private void reloadCluster() {
        try {
            cluster = clusterReader.get();
        } catch (ToolException | ConfigException | IllegalArgumentException _) {
            fetchClusterFromKnownNodes();
        }
    }

    /** The node of {@code --url} may itself have been removed. */
    private void fetchClusterFromKnownNodes() {
        ClusterFile known = cluster;
        try (var client = ApiClient.forCluster(known)) {
            var sites = client.fetchJson(ApiRequest.get(ApiPaths.SITES), SiteList.class)
                    .sites();
            cluster = new ClusterFile(known.username(), known.password(), known.bucket(), known.caFile(), sites);
        } catch (ToolException e) {
            Terminal.printDiagnostic("Keeping the previous list of nodes: " + e.getMessage());
        }
    }

    private synchronized void deliverLine(String json) {
        var line = ApiJson.fromString(json, ConflictFeedLine.class);
        consumer.accept(line);
        cursors.advanceCursor(line);
    }
}
