package io.twinsite.partition.proposal;

import io.twinsite.model.LatencyHistogram;
import io.twinsite.partition.shard.SweepRate;
import io.twinsite.scheduler.WorkClass;
import io.twinsite.scheduler.WorkQueue;
import io.twinsite.storage.DamagedDocumentException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Runs a leader's long job in batches in the time slices of its class, and waits for their commit if memory is short. */
public final class BatchTask {

    private static final int MIN_PIPELINED_BATCHES = 2;
    private static final Duration REPAIR_RETRY_INTERVAL = Duration.ofMillis(50);

    private final LeaderState state;
    private final WorkQueue queue;
    private final Job job;
    private final @Nullable LatencyHistogram runTimes;
    private long startNanos;
    private boolean hasWork;
    private boolean isQueued;
    private int uncommittedBatchCount;

    /** The work of a task. */
    @FunctionalInterface
    public interface Job {
        /**
         * Works while {@code queue} has budget, and returns whether work remains.
         *
         * @throws DamagedDocumentException only between items; the batch runs again later
         */
        boolean runBatch(WorkQueue queue);
    }

    public BatchTask(LeaderState state, Job job) {
        this(state, WorkClass.MAINTENANCE, job);
    }

    public BatchTask(LeaderState state, WorkClass workClass, Job job) {
        this.queue = state.getContext().getScheduler().getQueue(workClass);
        this.state = state;
        this.job = job;
        this.runTimes = workClass == WorkClass.LOCK_DRAIN ? state.getContext().getDrainTimes() : null;
    }

    /** Runs the job until it reports no more work. Does nothing more if it is already running. */
    public void start() {
        if (!hasWork) {
            startNanos = state.getContext().getMonotonicNanos();
        }
        hasWork = true;
        queueBatch();
    }

    /** Counts {@code itemCount} items of the running batch against the shard's {@link SweepRate}, which may delay the next. */
    public void chargeSweep(int itemCount) {
        chargeSweep(itemCount, Duration.ZERO);
    }

    /** Ignores a delay of up to {@code tolerance}. Timers run only at ticks, so a single task would not reach the rate. */
    public void chargeSweep(int itemCount, Duration tolerance) {
        var context = state.getContext();
        long delayNanos = context.getSweepRate().chargeItems(itemCount, context.getMonotonicNanos());
        if (delayNanos > tolerance.toNanos()) {
            pauseBatches(delayNanos);
        }
    }

    private void queueBatch() {
        if (hasWork
                && !isQueued
                && (uncommittedBatchCount < MIN_PIPELINED_BATCHES
                        || state.getContext().getResourceLimits().hasSpareMemory())) {
            isQueued = true;
            queue.addTask(this::runBatch);
        }
    }

    /** Delays the batch after the running one. */
    public void pauseBatches(long delayNanos) {
        isQueued = true;
        state.startTimer(delayNanos, () -> {
            isQueued = false;
            queueBatch();
        });
    }

    private void runBatch() {
        isQueued = false;
        if (state.isClosed()) {
            return;
        }
        // A leadership transfer completes only when the log stops growing.
        if (!state.getLog().isTransferringLeadership()) {
            try {
                hasWork = job.runBatch(queue);
            } catch (DamagedDocumentException _) {
                pauseBatches(REPAIR_RETRY_INTERVAL.toNanos());
                return;
            }
            if (hasWork) {
                uncommittedBatchCount++;
                state.addCommitListener(() -> {
                    uncommittedBatchCount--;
                    queueBatch();
                });
            } else if (runTimes != null) {
                runTimes.recordNanos(state.getContext().getMonotonicNanos() - startNanos);
            }
        }
        queueBatch();
    }
}
