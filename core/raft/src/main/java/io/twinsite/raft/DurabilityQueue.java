package io.twinsite.raft;

import java.util.ArrayDeque;

/** Runs actions, in order, once every log store write that preceded them is durable. */
final class DurabilityQueue {
    /** {@code firstActionNumber} counts the actions that were queued before the batch's first write. */
    private record Batch(long number, long submitMillis, long firstActionNumber) {}

    private final RaftLogStore logStore;
    private final ArrayDeque<Batch> submittedBatches = new ArrayDeque<>();
    private final ArrayDeque<Runnable> actions = new ArrayDeque<>();
    private long queuedActionCount;
    private long firstOpenActionNumber;
    private boolean hasUnsubmittedWrites;

    DurabilityQueue(RaftLogStore logStore) {
        this.logStore = logStore;
    }

    void recordWrite() {
        if (!hasUnsubmittedWrites) {
            hasUnsubmittedWrites = true;
            firstOpenActionNumber = queuedActionCount;
        }
    }

    /** Runs {@code action} during this call if no write is outstanding. */
    void runWhenDurable(Runnable action) {
        if (hasUnsubmittedWrites || !submittedBatches.isEmpty()) {
            actions.add(action);
            queuedActionCount++;
        } else {
            action.run();
        }
    }

    void submitWrites(long nowMillis) {
        if (hasUnsubmittedWrites) {
            hasUnsubmittedWrites = false;
            submittedBatches.add(new Batch(logStore.submitBatch(), nowMillis, firstOpenActionNumber));
        }
    }

    void onBatchDurable(long batchNumber) {
        while (!submittedBatches.isEmpty() && submittedBatches.getFirst().number() <= batchNumber) {
            submittedBatches.removeFirst();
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
