package io.twinsite.scheduler;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Decides in which turns a shard spends packets and syncs (journal/load-batching.md). Times affect only latency.
 *
 * <p>A <em>round</em> replicates what clients wait for. Every turn may be one, until requests overlap; the interval
 * between rounds then grows with their number. <em>Deferred work</em> is what no client waits for. A busy shard collects
 * it for a later round, and an idle one defers nothing.
 */
public final class RoundSchedule {
    public static final long NEVER = Long.MAX_VALUE;
    public static final long MAX_ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** Deferred work is due at the first tick after this time, which makes it every second tick. */
    public static final long MIN_DEFERRAL_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

    /** More deferred work than this would save nothing, and its round would delay the clients. */
    public static final int MAX_DEFERRED_BYTES = 256 << 10;

    private static final long INTERVAL_NANOS_PER_REQUEST = TimeUnit.MICROSECONDS.toNanos(250);

    /** A few synchronous clients would lose more throughput by waiting than their larger rounds would save. */
    private static final int MAX_UNPACED_OVERLAP_COUNT = 2;

    /** A write waits for about this many polls, on its leader and its follower. */
    private static final int POLLS_PER_ROUND = 4;

    /** The weight of a round, or of a tick, in its moving average is the inverse of this. */
    private static final int SMOOTHING_COUNT = 8;

    private static final double BUSY_ITEMS_PER_TICK = 0.5;

    private final LongSupplier monotonicClock;
    private long turnNanos;
    private long nextRoundNanos = Long.MIN_VALUE;
    private long nextDeferralNanos = Long.MIN_VALUE;
    private long waitingRequestCount;
    private long awaitedGroupCount;
    private long deferredBytes;
    private long requestCount;
    private long itemCountAtTick;
    private double averageOverlapCount;
    private double averageItemsPerTick;
    private boolean isDeferralExpired;

    RoundSchedule(LongSupplier monotonicClock) {
        this.monotonicClock = monotonicClock;
    }

    /** Notes one request that waits for the next round. */
    public void requestRound() {
        waitingRequestCount++;
        requestCount++;
    }

    public void recordDeferredBytes(long byteCount) {
        deferredBytes += byteCount;
        isDeferralExpired |= deferredBytes >= MAX_DEFERRED_BYTES;
    }

    /** Returns whether work that no client waits for should wait until {@link #isDeferredWorkDue}. */
    public boolean isBusy() {
        return averageItemsPerTick >= BUSY_ITEMS_PER_TICK;
    }

    /** Returns whether this turn is a round. Valid from {@link ShardScheduler#runTasks} to {@link #endTurn}. */
    public boolean isRoundDue() {
        return turnNanos >= nextRoundNanos;
    }

    /** Returns whether this turn is a round that includes the deferred work. Valid like {@link #isRoundDue}. */
    public boolean isDeferredWorkDue() {
        return isDeferralExpired && isRoundDue();
    }

    /** Returns the present interval between the starts of two rounds. */
    public long getRoundIntervalNanos() {
        double pacedCount = averageOverlapCount - MAX_UNPACED_OVERLAP_COUNT;
        return Math.clamp((long) (pacedCount * INTERVAL_NANOS_PER_REQUEST), 0, MAX_ROUND_INTERVAL_NANOS);
    }

    /** Returns how long a host may let input collect between two polls. It is 0 unless requests overlap. */
    public long getPollIntervalNanos() {
        return getRoundIntervalNanos() / POLLS_PER_ROUND;
    }

    /** Returns the monotonic time at which waiting work needs a turn, or {@link #NEVER}. */
    public long getNextRoundNanos() {
        return waitingRequestCount > 0 || isDeferralExpired ? nextRoundNanos : NEVER;
    }

    /** {@code awaitedGroupCount} is the number of partitions whose last round is not complete after this turn. */
    public void endTurn(int awaitedGroupCount) {
        if (isDeferredWorkDue()) {
            isDeferralExpired = false;
            deferredBytes = 0;
            nextDeferralNanos = turnNanos + MIN_DEFERRAL_NANOS;
        }
        if (isRoundDue() && waitingRequestCount > 0) {
            // A client that sends one request at a time overlaps with nothing, and so never waits for a round.
            long overlapCount = Math.min(
                    waitingRequestCount - 1 + this.awaitedGroupCount,
                    2 * MAX_ROUND_INTERVAL_NANOS / INTERVAL_NANOS_PER_REQUEST);
            averageOverlapCount += (overlapCount - averageOverlapCount) / SMOOTHING_COUNT;
            waitingRequestCount = 0;
            nextRoundNanos = turnNanos + getRoundIntervalNanos();
        }
        this.awaitedGroupCount = awaitedGroupCount;
    }

    void startFlush() {
        turnNanos = monotonicClock.getAsLong();
    }

    /** {@code inboundItemCount} is the number of the other site's mutations since the start. */
    void tick(long inboundItemCount) {
        long itemCount = requestCount + inboundItemCount;
        // The limit lets a shard become idle as soon after a high load as after a low one.
        double newItemCount = Math.min(itemCount - itemCountAtTick, SMOOTHING_COUNT);
        averageItemsPerTick += (newItemCount - averageItemsPerTick) / SMOOTHING_COUNT;
        itemCountAtTick = itemCount;
        isDeferralExpired |= monotonicClock.getAsLong() >= nextDeferralNanos;
        if (!isBusy()) {
            averageOverlapCount = 0;
        }
    }
}
