package io.twinsite.shard.placement;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The moves that ran out of disk space recently. Their cancellation frees the receiver's space, so a partition that is
 * much larger than the mean would otherwise be sent to the same node again at once.
 */
final class CancelledMoves {
    private static final Duration RETRY_DELAY = Duration.ofMinutes(10);

    private record MoveId(int partition, int receiver) {}

    private final Map<MoveId, Long> cancelNanosByMove = new HashMap<>();

    /** Records the learners that the plan for {@code replicas} removes for lack of space, and forgets old ones. */
    void recordReports(SiteReplicas replicas, long nowNanos) {
        cancelNanosByMove.values().removeIf(nanos -> nowNanos - nanos >= RETRY_DELAY.toNanos());
        ReceiverSpace space = replicas.getReceiverSpace();
        for (int partition = 0; partition < replicas.getPartitionCount(); partition++) {
            for (int learner : replicas.getMembership(partition).learners()) {
                if (!space.canContinueMoves(learner)) {
                    cancelNanosByMove.put(new MoveId(partition, learner), nowNanos);
                }
            }
        }
    }

    boolean containsMove(int partition, int receiver) {
        return !cancelNanosByMove.isEmpty() && cancelNanosByMove.containsKey(new MoveId(partition, receiver));
    }
}
