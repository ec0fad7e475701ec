package io.twinsite.scheduler;

import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/**
 * The time slice and the waiting tasks of one {@link WorkClass}. Work runs either at once, between {@link #beginWork}
 * and {@link #endWork}, or later as a task. The last item of a slice may overrun it, so that no item is too large.
 */
public final class WorkQueue {
    // An item counts for at least this time, which also bounds the entries and bytes that one slice passes on.
    private static final long MIN_ITEM_NANOS = 2_000;
    private static final int BYTES_PER_ITEM = 4096;
    private static final int ITEMS_PER_SCAN = 32;

    private final WorkClass workClass;
    private final LongSupplier monotonicClock;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private long sliceNanos;
    private long usedNanos;
    private long usedItemCount;
    private long extraItemCount;
    private long totalNanos;
    private long totalItemCount;
    private long workStartNanos = Long.MIN_VALUE;
    private int workDepth;
    private boolean wasSliceExhausted;

    WorkQueue(WorkClass workClass, LongSupplier monotonicClock) {
        this.workClass = workClass;
        this.monotonicClock = monotonicClock;
        this.sliceNanos = workClass.minSliceNanos;
    }

    /** Runs {@code task} once, after the earlier tasks. A task that adds itself again runs in a later turn. */
    public void addTask(Runnable task) {
        tasks.add(task);
    }

    /** Returns whether this turn's slice has room for another item. */
    public boolean hasBudget() {
        if (usedItemCount < workClass.minItemCount + extraItemCount) {
            return true;
        }
        long runningNanos = workDepth == 0 ? 0 : monotonicClock.getAsLong() - workStartNanos;
        return Math.max(usedNanos + runningNanos, (usedItemCount - extraItemCount) * MIN_ITEM_NANOS) < sliceNanos;
    }

    /** Returns false if the slice is spent, or if the caller would overtake a task. */
    public boolean canRunNow() {
        return (workDepth > 0 || tasks.isEmpty()) && hasBudget();
    }

    /** Charges the time until {@link #endWork} to this class. Calls may nest. */
    public void beginWork() {
        if (workDepth++ == 0) {
            workStartNanos = monotonicClock.getAsLong();
        }
    }

    public void endWork() {
        if (--workDepth == 0) {
            long durationNanos = monotonicClock.getAsLong() - workStartNanos;
            usedNanos += durationNanos;
            totalNanos += durationNanos;
        }
    }

    /** Runs {@code work} at once, whatever is left of the slice. */
    public void runWork(Runnable work) {
        beginWork();
        try {
            work.run();
        } finally {
            endWork();
        }
    }

    public void consumeItems(long itemCount) {
        usedItemCount += itemCount;
        totalItemCount += itemCount;
    }

    /** Charges one item of {@code sizeBytes}. */
    public void consumeBudget(long sizeBytes) {
        consumeItems(countItems(sizeBytes));
    }

    /** Charges the fixed cost of one range scan. */
    public void consumeScanBudget() {
        consumeItems(ITEMS_PER_SCAN);
    }

    /** Extends this turn's slice for an item that was queued in it, so that a queue drains faster than it fills. */
    public void extendBudget(long sizeBytes) {
        extraItemCount += countItems(sizeBytes);
    }

    /** Returns the time that this class has used since the start. */
    public long getTotalNanos() {
        return totalNanos;
    }

    /** Returns the items that were charged since the start. A large one counts several times. */
    public long getTotalItemCount() {
        return totalItemCount;
    }

    boolean hasWorkedWithin(long durationNanos) {
        return workStartNanos > monotonicClock.getAsLong() - durationNanos;
    }

    void runTasks() {
        if (tasks.isEmpty()) {
            return;
        }
        beginWork();
        try {
            for (int taskCount = tasks.size(); taskCount > 0 && hasBudget(); taskCount--) {
                tasks.remove().run();
            }
        } finally {
            endWork();
        }
    }

    void renewSlice(long turnNanos) {
        wasSliceExhausted = !hasBudget();
        sliceNanos = Math.max(workClass.minSliceNanos, turnNanos * workClass.sharePercent / 100);
        usedNanos = 0;
        usedItemCount = 0;
        extraItemCount = 0;
    }

    // A task that remains although there was time polls for something else, and must not keep the thread busy.
    boolean isWaitingForSlice() {
        return !tasks.isEmpty() && (wasSliceExhausted || !hasBudget());
    }

    private static long countItems(long sizeBytes) {
        return 1 + sizeBytes / BYTES_PER_ITEM;
    }
}
