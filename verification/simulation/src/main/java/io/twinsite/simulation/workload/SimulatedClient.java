package io.twinsite.simulation.workload;

import io.twinsite.model.Site;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.proposal.Replies;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.routing.LeaderDirectory;
import io.twinsite.simulation.cluster.Branch;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.NodeProcess;
import io.twinsite.simulation.cluster.Scheduler;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A client that caches the leaders. It reaches nodes that the network has cut off, so deposed leaders get requests. */
final class SimulatedClient {
    private static final Duration MAX_RESPONSE_DELAY = Duration.ofMillis(1);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(25);
    private static final Duration SDK_TIMEOUT = Duration.ofMillis(2500);
    private static final double MAP_REFRESH_PROBABILITY = 0.1;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final Site site;
    private final OperationListener listener;
    private final int[] leaderNumbers;
    private final List<PendingRequest> pendingRequests = new ArrayList<>();
    private int scheduledRetryCount;
    private boolean retriesRedirects;

    private record PendingRequest(Request request, long startNanos, NodeProcess process, Consumer<Response> callback) {}

    SimulatedClient(SimulatedCluster cluster, Site site, OperationListener listener) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.site = site;
        this.listener = listener;
        this.leaderNumbers = new int[cluster.getSettings().partitionCount()];
    }

    Site getSite() {
        return site;
    }

    void enableRetries() {
        retriesRedirects = true;
    }

    /** Without retries, a request for a node that is down is not sent, and {@code callback} does not run. */
    void sendRequest(Request request, Consumer<Response> callback) {
        if (retriesRedirects) {
            sendWithRetries(request, callback, SDK_TIMEOUT.dividedBy(RETRY_INTERVAL));
        } else {
            trySendRequest(request, callback);
        }
    }

    boolean hasPendingRequests() {
        failOrphanedRequests();
        return !pendingRequests.isEmpty() || scheduledRetryCount > 0;
    }

    // Attempts are counted instead of time, which would include the wait behind a lock.
    private void sendWithRetries(Request request, Consumer<Response> callback, long remainingAttemptCount) {
        if (remainingAttemptCount == 0) {
            throw new AssertionError("a request reached no leader: timeout=%s, site=%s, request=%s"
                    .formatted(SDK_TIMEOUT, site, request));
        }
        Consumer<Response> retryingCallback = response -> {
            if (response instanceof Response.Failure failure && failure.code() == ErrorCode.NOT_LEADER) {
                scheduledRetryCount++;
                scheduler.scheduleAfter(RETRY_INTERVAL.toNanos(), () -> {
                    scheduledRetryCount--;
                    sendWithRetries(request, callback, remainingAttemptCount - 1);
                });
            } else {
                callback.accept(response);
            }
        };
        if (!trySendRequest(request, retryingCallback)) {
            retryingCallback.accept(Replies.NOT_LEADER);
        }
    }

    private boolean trySendRequest(Request request, Consumer<Response> callback) {
        failOrphanedRequests();
        int partition = request.key().getPartition(leaderNumbers.length);
        var process = selectNode(partition).getProcess();
        if (process == null) {
            leaderNumbers[partition] = LeaderDirectory.NO_LEADER;
            return false;
        }
        var pending = new PendingRequest(request, scheduler.getNowNanos(), process, callback);
        pendingRequests.add(pending);
        listener.onRequestSent(site, request);
        process.queueRequest(
                partition,
                shard -> RequestSubmitter.submitRequest(shard, request, response -> {
                    var status = shard.getRaft().getStatus(partition);
                    completeRequest(
                            pending, response, status == null ? null : Branch.of(new GroupId(site, partition), status));
                }));
        return true;
    }

    private void failOrphanedRequests() {
        pendingRequests.stream()
                .filter(pending -> pending.process().isClosed())
                .toList()
                .forEach(pending -> completeRequest(pending, Replies.AMBIGUOUS, null));
    }

    private void completeRequest(PendingRequest pending, Response response, @Nullable Branch branch) {
        if (!pendingRequests.remove(pending)) {
            throw new IllegalStateException("a request was answered twice: request=" + pending.request());
        }
        scheduler.scheduleWithin(MAX_RESPONSE_DELAY, () -> {
            var operation = new Operation(
                    site, pending.request(), pending.startNanos(), scheduler.getNowNanos(), response, branch);
            if (operation.hasErrorCode(ErrorCode.NOT_LEADER)) {
                leaderNumbers[operation.getKey().getPartition(leaderNumbers.length)] = LeaderDirectory.NO_LEADER;
            }
            listener.onOperationCompleted(operation);
            pending.callback().accept(response);
        });
    }

    private SimulatedNode selectNode(int partition) {
        var randomNode = scheduler.pickElement(cluster.getNodes(site));
        var process = randomNode.getProcess();
        if (process != null
                && (leaderNumbers[partition] == LeaderDirectory.NO_LEADER
                        || scheduler.drawBoolean(MAP_REFRESH_PROBABILITY))) {
            leaderNumbers[partition] = process.getLeaders().getLeader(site, partition);
        }
        return leaderNumbers[partition] == LeaderDirectory.NO_LEADER
                ? randomNode
                : cluster.getNode(new NodeId(site, leaderNumbers[partition]));
    }
}
