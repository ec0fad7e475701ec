package io.twinsite.shard.placement;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The moves that ran out of disk space recently. Their cancellation frees the receiver's space, so a partition that is
 * much larger than the mean would otherwise be sent to the same node again at once. A move is retried before {@link
 * #RETRY_DELAY} only if the receiver gains space that its own files did not occupy.
 */
final class CancelledMoves {
    private static final Duration RETRY_DELAY = Duration.ofMinutes(10);

    /** Bounds the retries if the capacity varies, such as by temporary files. */
    private static final int MAX_EARLY_RETRY_COUNT = 3;

    private record MoveId(int partition, int receiver) {}

    private static final class Cancellation {
        long cancelNanos;
        long minCapacityBytes;
        int retryCount;
        boolean isBlocking;
    }

    private final Map<MoveId, Cancellation> cancellationsByMove = new HashMap<>();

    /** Records the learners that the plan for {@code replicas} removes for lack of space, and permits due retries. */
    void recordReports(SiteReplicas replicas, long nowNanos) {
        cancellationsByMove.values().removeIf(entry -> nowNanos - entry.cancelNanos >= RETRY_DELAY.toNanos());
        ReceiverSpace space = replicas.getReceiverSpace();
        cancellationsByMove.forEach((move, cancellation) -> updateCapacity(cancellation, move.receiver(), space));
        for (int partition = 0; partition < replicas.getPartitionCount(); partition++) {
            for (int learner : replicas.getMembership(partition).learners()) {
                if (!space.canContinueMoves(learner) && !containsMove(partition, learner)) {
                    Cancellation cancellation = cancellationsByMove.computeIfAbsent(
                            new MoveId(partition, learner), _ -> new Cancellation());
                    cancellation.cancelNanos = nowNanos;
                    cancellation.minCapacityBytes = space.getCapacityBytes(learner);
                    cancellation.isBlocking = true;
                }
            }
        }
    }

    boolean containsMove(int partition, int receiver) {
        if (cancellationsByMove.isEmpty()) {
            return false;
        }
        Cancellation cancellation = cancellationsByMove.get(new MoveId(partition, receiver));
        return cancellation != null && cancellation.isBlocking;
    }

    void clearMoves() {
        cancellationsByMove.clear();
    }

    private static void updateCapacity(Cancellation cancellation, int receiver, ReceiverSpace space) {
        cancellation.minCapacityBytes = Math.min(cancellation.minCapacityBytes, space.getCapacityBytes(receiver));
        if (cancellation.isBlocking
                && cancellation.retryCount < MAX_EARLY_RETRY_COUNT
                && space.canStartMoves(receiver, 1)
                && space.hasCapacityIncreased(receiver, cancellation.minCapacityBytes)) {
            cancellation.retryCount++;
            cancellation.isBlocking = false;
        }
    }
}
