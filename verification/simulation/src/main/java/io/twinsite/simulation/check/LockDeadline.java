package io.twinsite.simulation.check;

import io.twinsite.model.Site;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.workload.Operation;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** P4: a document's queue is empty 10 s after its last lock expires. Time without a quorum does not count. */
final class LockDeadline implements Invariant {
    private static final Duration MAX_DELAY = Duration.ofSeconds(10);

    private final SimulatedCluster cluster;
    private final CommitHistory history;
    private final Map<DocumentId, Long> remainingNanosByDocument = new LinkedHashMap<>();
    private final Map<DocumentId, Integer> pendingLockCounts = new HashMap<>();

    LockDeadline(SimulatedCluster cluster, CommitHistory history) {
        this.cluster = cluster;
        this.history = history;
    }

    @Override
    public void onRequestSent(Site site, Request request) {
        if (request instanceof Request.Lock) {
            pendingLockCounts.merge(new DocumentId(site, request.key()), 1, Integer::sum);
        }
    }

    @Override
    public void onOperationCompleted(Operation operation) {
        if (operation.request() instanceof Request.Lock lock) {
            var id = new DocumentId(operation.site(), lock.key());
            pendingLockCounts.merge(id, -1, Integer::sum);
            if (operation.response() instanceof Response.LockGranted || operation.hasErrorCode(ErrorCode.AMBIGUOUS)) {
                remainingNanosByDocument.merge(
                        id, MAX_DELAY.plusMillis(lock.durationMillis()).toNanos(), Math::max);
            }
        }
    }

    @Override
    public void onTimeElapsed(long elapsedNanos) {
        var leaders = new HashMap<GroupId, Optional<Replica>>();
        for (var id : List.copyOf(remainingNanosByDocument.keySet())) {
            var leader = leaders.computeIfAbsent(
                    cluster.getGroup(id.site(), id.key()),
                    group -> cluster.findLeader(group).filter(LockDeadline::hasQuorum));
            if (leader.isPresent() && history.isIntact(id.site())) {
                checkDeadline(id, leader.get(), remainingNanosByDocument.merge(id, -elapsedNanos, Long::sum));
            }
        }
    }

    /** A leader stays in office while the voter that it needs receives a snapshot, but cannot commit. */
    private static boolean hasQuorum(Replica leader) {
        var status = leader.getRaftStatus();
        long availableCount = status.followers().stream()
                .filter(follower -> status.membership().isVoter(follower.nodeId()))
                .filter(follower ->
                        follower.isReachable() && !follower.isRecovering() && !follower.isReceivingSnapshot())
                .count();
        return 1 + availableCount >= status.membership().getQuorumSize();
    }

    private void checkDeadline(DocumentId id, Replica leader, long remainingNanos) {
        if (remainingNanos < 0 && pendingLockCounts.getOrDefault(id, 0) == 0) {
            var status = leader.getQueries().getLockStatus(id.key());
            boolean isDrained = !status.locked() && status.queuedLocalWrites() + status.queuedReplicatedWrites() == 0;
            Violation.checkThat(isDrained, "P4: a lock or its queue outlasted the deadline", id, status);
            remainingNanosByDocument.remove(id);
        }
    }
}
