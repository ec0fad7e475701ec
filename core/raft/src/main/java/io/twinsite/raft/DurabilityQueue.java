package io.twinsite.raft;

import io.twinsite.raft.flow.ReplicaLatency;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/**
 * Runs actions, in order, once every log store write that preceded them is durable. Deferrable writes and actions cause no
 * sync, and join the next one.
 */
final class DurabilityQueue {
    /** {@code firstActionNumber} counts the actions that were queued before the batch's first write. */
    private record Batch(long number, long submitMillis, long submitNanos, long firstActionNumber) {}

    final ReplicaLatency latency = new ReplicaLatency();
    private final RaftLogStore logStore;
    private final LongSupplier monotonicClock;
    private final ArrayDeque<Batch> submittedBatches = new ArrayDeque<>();
    private final ArrayDeque<Runnable> actions = new ArrayDeque<>();
    private long queuedActionCount;
    private long firstOpenActionNumber;
    private boolean hasUnsubmittedWrites;
    private boolean isSubmitDue;

    DurabilityQueue(RaftLogStore logStore, LongSupplier monotonicClock) {
        this.monotonicClock = monotonicClock;
        this.logStore = logStore;
    }

    void recordWrite() {
        recordDeferrableWrite();
        expediteWrites();
    }

    /** Makes this turn submit the writes so far. */
    void expediteWrites() {
        isSubmitDue = hasUnsubmittedWrites;
    }

    void recordDeferrableWrite() {
        if (!hasUnsubmittedWrites) {
            hasUnsubmittedWrites = true;
            firstOpenActionNumber = queuedActionCount;
        }
    }

    /** Runs {@code action} during this call if no write is outstanding. */
    void runWhenDurable(Runnable action) {
        expediteWrites();
        runAfterDeferredSync(action);
    }

    /** Like {@link #runWhenDurable}, but leaves the writes deferred. */
    void runAfterDeferredSync(Runnable action) {
        if (hasUnsubmittedWrites || !submittedBatches.isEmpty()) {
            actions.add(action);
            queuedActionCount++;
        } else {
            action.run();
        }
    }

    void submitWrites(long nowMillis) {
        if (isSubmitDue) {
            isSubmitDue = false;
            hasUnsubmittedWrites = false;
            submittedBatches.add(
                    new Batch(logStore.submitBatch(), nowMillis, monotonicClock.getAsLong(), firstOpenActionNumber));
        }
    }

    void onBatchDurable(long batchNumber) {
        while (!submittedBatches.isEmpty() && submittedBatches.getFirst().number() <= batchNumber) {
            latency.recordSample(submittedBatches.removeFirst().submitNanos(), monotonicClock.getAsLong());
            long endActionNumber = findFirstWaitingAction();
            while (queuedActionCount - actions.size() < endActionNumber) {
                actions.removeFirst().run();
            }
        }
    }

    boolean hasBatchSubmittedBefore(long timeMillis) {
        return !submittedBatches.isEmpty() && submittedBatches.getFirst().submitMillis() < timeMillis;
    }

    /** Returns the number of the first action that follows a write that is not durable. */
    private long findFirstWaitingAction() {
        if (!submittedBatches.isEmpty()) {
            return submittedBatches.getFirst().firstActionNumber();
        }
        return hasUnsubmittedWrites ? firstOpenActionNumber : queuedActionCount;
    }
}
