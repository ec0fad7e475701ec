package io.twinsite.partition.shard;

import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/**
 * Shares a budget of work per turn among queue drains and purges. Each turn gives them a short time slice, so that
 * requests keep their latency. If the slices fall below a guaranteed rate, the turns take more items, so that a busy
 * shard still drains a full queue within its deadline (journal/locks.md).
 */
public final class BackgroundQueue {
    private static final long SLICE_NANOS = 500_000;
    private static final int MAX_ITEMS_PER_SLICE = 256;

    /** Must exceed an item's whole cost, commit included, or each turn would be longer than the one before. */
    private static final long NANOS_PER_GUARANTEED_ITEM = 25_000;

    private static final int MAX_GUARANTEED_ITEMS_PER_TURN = 4096;

    /** A turn takes this fraction of the overdue items, so that one pause does not cause a second. */
    private static final int OVERDUE_ITEMS_DIVISOR = 4;

    private static final long MAX_OVERDUE_NANOS =
            MAX_GUARANTEED_ITEMS_PER_TURN * OVERDUE_ITEMS_DIVISOR * NANOS_PER_GUARANTEED_ITEM;
    private static final int ITEMS_PER_SCAN = 32;
    private static final int BYTES_PER_ITEM = 4096;

    private final LongSupplier monotonicClock;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private long guaranteedItems;

    /** The items of this turn, less those that were queued in it. */
    private long consumedItems;

    /** How far the tasks are behind the guaranteed rate. */
    private long overdueNanos;

    private long turnStartNanos;
    private boolean wasBusy;

    BackgroundQueue(LongSupplier monotonicClock) {
        this.monotonicClock = monotonicClock;
    }

    public void addTask(Runnable task) {
        tasks.add(task);
    }

    public boolean hasBudget() {
        return consumedItems < guaranteedItems
                || (consumedItems < MAX_ITEMS_PER_SLICE && monotonicClock.getAsLong() - turnStartNanos < SLICE_NANOS);
    }

    /** Charges one item of {@code sizeBytes} to this turn. */
    public void consumeBudget(int sizeBytes) {
        consumedItems += countItems(sizeBytes);
    }

    /** Charges the fixed cost of one range scan to this turn. */
    public void consumeScanBudget() {
        consumedItems += ITEMS_PER_SCAN;
    }

    /** Extends this turn's budget for an item that was queued in it, so that drains always outpace arrivals. */
    public void extendBudget(int sizeBytes) {
        consumedItems -= countItems(sizeBytes);
    }

    void runTasks() {
        long nowNanos = monotonicClock.getAsLong();
        overdueNanos = wasBusy ? Math.min(MAX_OVERDUE_NANOS, overdueNanos + nowNanos - turnStartNanos) : 0;
        turnStartNanos = nowNanos;
        guaranteedItems = Math.max(1, overdueNanos / NANOS_PER_GUARANTEED_ITEM / OVERDUE_ITEMS_DIVISOR);
        for (int taskCount = tasks.size(); taskCount > 0 && hasBudget(); taskCount--) {
            tasks.remove().run();
        }
        wasBusy = !hasBudget();
        overdueNanos = Math.max(0, overdueNanos - Math.max(0, consumedItems) * NANOS_PER_GUARANTEED_ITEM);
        consumedItems = 0;
    }

    private static int countItems(int sizeBytes) {
        return 1 + sizeBytes / BYTES_PER_ITEM;
    }
}
