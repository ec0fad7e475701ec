package io.twinsite.scheduler;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Decides in which turns a shard spends packets and syncs (journal/load-batching.md). Times affect only latency.
 *
 * <p>A <em>round</em> replicates what clients wait for. Every turn is one, unless the shard is <em>paced</em>: it then
 * has one in each of the {@link RoundPeriods}. <em>Deferred work</em> is what no client waits for. A busy shard collects
 * it for a later round, and an idle one defers nothing. <em>Spare work</em> is the deferred work that the other site
 * does not wait for either: a third copy and its acknowledgement.
 */
public final class RoundSchedule {
    public static final long NEVER = Long.MAX_VALUE;
    public static final long PERIOD_NANOS = RoundPeriods.PERIOD_NANOS;

    /** Deferred work is due at the first tick after this time, which makes it every second tick. */
    public static final long MIN_DEFERRAL_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

    /** More deferred work than this would save nothing, and its round would delay the clients. */
    public static final int MAX_DEFERRED_BYTES = 256 << 10;

    static final int MAX_SPARE_BYTES = MAX_DEFERRED_BYTES / 2;

    /** Spare work joins the first deferred work after this time, which makes it every third. */
    private static final long MIN_SPARE_DEFERRAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A request that arrives this soon after the start of a period still starts its round. */
    private static final long ROUND_WINDOW_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

    private static final long POLL_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

    /** The weight of a tick in a moving average is the inverse of such a count. */
    private static final int BUSY_SMOOTHING_COUNT = 8;

    private static final int RATE_SMOOTHING_COUNT = 32;
    private static final double BUSY_ITEMS_PER_TICK = 0.5;

    /** At a lower rate, few requests would share a round or a sync. */
    private static final double PACED_REQUESTS_PER_TICK = 1.5;

    /** At a lower rate, a sleep between polls would save too few wake-ups for its latency. */
    private static final double POLLING_REQUESTS_PER_TICK = 60;

    /** Pacing ends this long after requests last overlapped, so a client with one request at a time is never paced. */
    private static final long OVERLAP_EXPIRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** With longer turns, the thread limits the throughput. */
    private static final long MAX_LATENCY_BOUND_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final LongSupplier monotonicClock;
    private final RoundPeriods periods = new RoundPeriods();
    private final PacingProbe probe = new PacingProbe();
    private volatile boolean isPaced;
    private boolean isLatencyBound;
    private boolean hasWallClock;
    private long turnNanos;
    private long nextRoundNanos = Long.MIN_VALUE;
    private long nextDeferralNanos = Long.MIN_VALUE;
    private long nextSpareWorkNanos = Long.MIN_VALUE;
    private long overlapExpiryNanos = Long.MIN_VALUE;
    private long waitingRequestCount;
    private long awaitedGroupCount;
    private long deferredBytes;
    private long spareBytes;
    private long requestCount;
    private long requestCountAtTurn;
    private long requestCountAtTick;
    private long inboundItemCountAtTick;
    private double averageRequestsPerTick;
    private double averageItemsPerTick;
    private boolean isRoundAwaited;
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

    public void recordSpareBytes(long byteCount) {
        spareBytes += byteCount;
    }

    /** Notes that another node's round is about to be submitted for a sync. */
    public void recordPeerRound() {
        if (isPaced) {
            periods.recordArrival(monotonicClock.getAsLong());
        }
    }

    /** Notes the average time in which the prompt follower of a round acknowledges. */
    public void recordFollowerLatency(long latencyNanos) {
        if (isPaced) {
            periods.recordFollowerLatency(latencyNanos);
        }
    }

    /** Aligns the periods with those of the site's other shards. A shard is not paced before the first call. */
    public void recordWallClock(long wallNanos) {
        periods.setWallOffset(wallNanos - monotonicClock.getAsLong());
        hasWallClock = true;
    }

    /** Returns whether work that no client waits for should wait until {@link #isDeferredWorkDue}. */
    public boolean isBusy() {
        return averageItemsPerTick >= BUSY_ITEMS_PER_TICK;
    }

    /** Thread-safe. */
    public boolean isPaced() {
        return isPaced;
    }

    /**
     * Returns whether this turn has requests of clients that wait for each response, and the shard has time to spare.
     * Their throughput then depends on the round's latency and not on its cost. Valid like {@link #isRoundDue}.
     */
    public boolean isLatencyBound() {
        return isLatencyBound && waitingRequestCount > 0;
    }

    /** Returns whether this turn is a round. Valid from {@link ShardScheduler#runTasks} to {@link #endTurn}. */
    public boolean isRoundDue() {
        return turnNanos >= nextRoundNanos;
    }

    /** Returns whether this turn is a round that includes the deferred work. Valid like {@link #isRoundDue}. */
    public boolean isDeferredWorkDue() {
        return isDeferralExpired && isRoundDue();
    }

    /** Returns whether this turn is a round that includes the spare work. Valid like {@link #isRoundDue}. */
    public boolean isSpareWorkDue() {
        return (isDeferredWorkDue() && turnNanos >= nextSpareWorkNanos)
                || (spareBytes >= MAX_SPARE_BYTES && isRoundDue());
    }

    /** Returns whether work of about 0.5 ms in this turn would delay a paced round, on this node or another. */
    public boolean isNearRound() {
        return isPaced && (awaitedGroupCount > 0 || !periods.isBetweenRounds(turnNanos));
    }

    /** Returns how long a host may let input collect between two polls. */
    public long getPollIntervalNanos() {
        return isPaced && averageRequestsPerTick >= POLLING_REQUESTS_PER_TICK ? POLL_INTERVAL_NANOS : 0;
    }

    /** Returns how long a sync should wait for more entries, {@code elapsedNanos} after the previous one began. Thread-safe. */
    public long getSyncDelayNanos(long elapsedNanos) {
        return isPaced ? periods.getSyncDelayNanos(monotonicClock.getAsLong(), elapsedNanos) : 0;
    }

    /** Returns the monotonic time at which waiting work needs a turn, or {@link #NEVER}. */
    public long getNextRoundNanos() {
        return waitingRequestCount > 0 || isDeferralExpired ? nextRoundNanos : NEVER;
    }

    /** {@code awaitedGroupCount} is the number of partitions whose last round is not complete after this turn. */
    public void endTurn(int awaitedGroupCount) {
        if (isSpareWorkDue()) {
            spareBytes = 0;
            nextSpareWorkNanos = turnNanos + MIN_SPARE_DEFERRAL_NANOS;
        }
        if (isDeferredWorkDue()) {
            isDeferralExpired = false;
            deferredBytes = 0;
            nextDeferralNanos = turnNanos + MIN_DEFERRAL_NANOS;
        }
        if (isRoundDue() && waitingRequestCount > 0) {
            if (waitingRequestCount + this.awaitedGroupCount > 1) {
                overlapExpiryNanos = turnNanos + OVERLAP_EXPIRY_NANOS;
            }
            waitingRequestCount = 0;
            nextRoundNanos = isPaced ? periods.getNextStartNanos(turnNanos) : turnNanos;
        }
        this.awaitedGroupCount = awaitedGroupCount;
        isRoundAwaited = getNextRoundNanos() != NEVER;
    }

    void startFlush(long averageTurnNanos) {
        turnNanos = monotonicClock.getAsLong();
        probe.recordRequests(requestCount - requestCountAtTurn, periods.getPeriodNumber(turnNanos));
        requestCountAtTurn = requestCount;
        isPaced = hasWallClock
                && probe.allowsPacing()
                && averageRequestsPerTick >= PACED_REQUESTS_PER_TICK
                && turnNanos < overlapExpiryNanos
                // Longer turns are large batches already.
                && averageTurnNanos < PERIOD_NANOS / 2;
        isLatencyBound = hasWallClock
                && !isPaced
                && (probe.isClosedLoop() || turnNanos >= overlapExpiryNanos)
                && averageTurnNanos < MAX_LATENCY_BOUND_TURN_NANOS;
        if (!isPaced) {
            nextRoundNanos = turnNanos;
        } else if (!isRoundAwaited && periods.getPhaseNanos(turnNanos) > ROUND_WINDOW_NANOS + averageTurnNanos) {
            nextRoundNanos = periods.getNextStartNanos(turnNanos);
        }
    }

    /** {@code inboundItemCount} is the number of the other site's mutations since the start. */
    void tick(long inboundItemCount) {
        long newRequestCount = requestCount - requestCountAtTick;
        // The limit lets a shard become idle as soon after a high load as after a low one.
        double newItemCount =
                Math.min(newRequestCount + inboundItemCount - inboundItemCountAtTick, BUSY_SMOOTHING_COUNT);
        averageItemsPerTick += (newItemCount - averageItemsPerTick) / BUSY_SMOOTHING_COUNT;
        averageRequestsPerTick += (newRequestCount - averageRequestsPerTick) / RATE_SMOOTHING_COUNT;
        requestCountAtTick = requestCount;
        inboundItemCountAtTick = inboundItemCount;
        isDeferralExpired |= monotonicClock.getAsLong() >= nextDeferralNanos;
        if (!isBusy()) {
            averageRequestsPerTick = 0;
            probe.resetScore();
        }
    }
}
