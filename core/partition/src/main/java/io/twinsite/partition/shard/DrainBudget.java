package io.twinsite.partition.shard;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Estimates how long a shard needs to drain the queues of all partitions that it leads. Any lock can be released at any
 * time, so their sum must fit into P4's 10 s. journal/queue-admission.md has the measurements behind the constants.
 */
public final class DrainBudget {
    /** The rest of the deadline is slack for load, failovers and replicated writes, which cannot be refused. */
    public static final Duration MAX_DRAIN_TIME = Duration.ofSeconds(6);

    /** Short queues have this much of their own, so that a hot document or a link's backlog causes no refusals on others. */
    private static final long MAX_SHORT_QUEUE_SUM_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long MAX_SHORT_QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long NANOS_PER_WRITE = 12_000;
    private static final long NANOS_PER_BYTE = 16;

    private long drainNanos;

    /** The time in which a short queue drains. Queues take turns, so a long one counts only as a short one. */
    private long shortQueueNanos;

    // The number and the total time of the queues, by the bit length of their time.
    private final long[] queueCounts = new long[Long.SIZE];
    private final long[] queueSumsNanos = new long[Long.SIZE];

    DrainBudget() {}

    public static long estimateDrainNanos(long writeCount, long sizeBytes) {
        return writeCount * NANOS_PER_WRITE + sizeBytes * NANOS_PER_BYTE;
    }

    public void addDrainNanos(long deltaNanos) {
        drainNanos += deltaNanos;
    }

    public void updateQueue(long oldQueueNanos, long newQueueNanos) {
        addDrainNanos(newQueueNanos - oldQueueNanos);
        shortQueueNanos += getShortQueueShare(newQueueNanos) - getShortQueueShare(oldQueueNanos);
        countQueue(oldQueueNanos, -1);
        countQueue(newQueueNanos, 1);
    }

    private void countQueue(long queueNanos, int delta) {
        if (queueNanos > 0) {
            int bitLength = Long.SIZE - Long.numberOfLeadingZeros(queueNanos);
            queueCounts[bitLength] += delta;
            queueSumsNanos[bitLength] += delta * queueNanos;
        }
    }

    /** Returns a bound on the time in which a queue of {@code queueNanos} drains, while all queues take turns. */
    private long estimateSharedDrainNanos(long queueNanos) {
        long sumNanos = 0;
        for (int bitLength = 0; bitLength < Long.SIZE; bitLength++) {
            sumNanos += Math.min(queueSumsNanos[bitLength], queueCounts[bitLength] * queueNanos);
        }
        return sumNanos;
    }

    private static long getShortQueueShare(long queueNanos) {
        return Math.min(queueNanos, MAX_SHORT_QUEUE_NANOS);
    }

    /**
     * Returns why a local write of {@code sizeBytes} may not join a queue of {@code queueNanos}, or null if it may. Local
     * writes account for at most {@code localNanos} of that. The other site's count only if they would make the write late.
     */
    @Nullable
    String findRefusalReason(long queueNanos, long localNanos, int sizeBytes) {
        long writeNanos = estimateDrainNanos(1, sizeBytes);
        boolean isShort = queueNanos + writeNanos <= MAX_SHORT_QUEUE_NANOS
                || (localNanos + writeNanos <= MAX_SHORT_QUEUE_NANOS
                        && estimateSharedDrainNanos(queueNanos + writeNanos) <= MAX_DRAIN_TIME.toNanos());
        if (isShort
                && Math.min(shortQueueNanos, drainNanos - MAX_DRAIN_TIME.toNanos()) + writeNanos
                        <= MAX_SHORT_QUEUE_SUM_NANOS) {
            return null;
        }
        long estimatedMillis = Math.ceilDiv(drainNanos + writeNanos, TimeUnit.MILLISECONDS.toNanos(1));
        return estimatedMillis <= MAX_DRAIN_TIME.toMillis()
                ? null
                : "the writes queued behind locks would not land in time: estimated_drain_ms=" + estimatedMillis
                        + ", limit=" + MAX_DRAIN_TIME.toMillis();
    }
}
