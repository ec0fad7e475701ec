package io.twinsite.raft.flow;

import io.twinsite.raft.link.ShardLoad;

/**
 * Decides whether leaderships may move because of load: back to their preferred leader as fast as it shows that it can
 * serve them, and from an overloaded shard to followers with headroom (journal/leaders-follow-capacity.md).
 */
public final class LoadPolicy {
    /** A busy shard takes its leaderships back over at least this time. */
    public static final int RAMP_MILLIS = 10_000;

    private static final int MIN_HOLD_MILLIS = 10_000;
    private static final int MAX_HOLD_MILLIS = 40_000;

    /** An overload within this time of the end of the last hold doubles the hold. */
    private static final int BACKOFF_RESET_MILLIS = 300_000;

    /** Clients with a fixed number of requests in flight saturate equal shards in turn, and leave the others a low delay. */
    private static final int OVERLOAD_DECLINE_MILLIS = 3_000;

    /** A shard that is this busy and was recently overloaded has no headroom, however low its delay is. */
    private static final double NO_HEADROOM_BUSY_FRACTION = 0.8;

    // What counts as recent. A return is never urgent, so it waits longer.
    private static final int RELIEF_MEMORY_MILLIS = 60_000;
    private static final int RETURN_MEMORY_MILLIS = 300_000;

    /** A return needs headroom for this long, so that dips in the load do not raise it to the next overload. */
    private static final int RETURN_HEADROOM_MILLIS = 3_000;

    /** A new process takes no leadership back until this long after its first catch-up. */
    private static final int CATCH_UP_HOLD_MILLIS = 2_000;

    /** That catch-up must begin by this time. A shard's time starts at 0. */
    private static final int NEW_PROCESS_MILLIS = 30_000;

    private static final int MAX_RAMP_STEP_MILLIS = 1_000;
    private static final double BUSY_FRACTION = 0.5;

    /** A delay up to this is no evidence of load. */
    private static final int LOW_DELAY_MILLIS = 10;

    /** Half the delay at which admission refuses requests. */
    private static final int OVERLOAD_DELAY_MILLIS = 50;

    // The gap between these ratios of two shards' delays keeps a leadership from moving back and forth.
    private static final int MAX_RETURN_RATIO = 2;
    private static final int MIN_SHEDDING_RATIO = 4;

    private final LoadMeter meter;
    private ShardLoad load = ShardLoad.IDLE;
    private int overloadedSampleCount;
    private long rampStepMillis;
    private long declineEndMillis;
    private long lastOverloadMillis = -RETURN_MEMORY_MILLIS;
    private boolean canRelieve = true;
    private long busyHoldEndMillis;
    private long catchUpHoldEndMillis;
    private long holdMillis;
    private long holdEndMillis = -BACKOFF_RESET_MILLIS;

    public LoadPolicy(LoadMeter meter) {
        this.meter = meter;
    }

    public ShardLoad getLoad() {
        return load;
    }

    /**
     * Evaluates the meter's new sample.
     *
     * @param preferredCount the groups whose preferred leader this shard is
     * @param hasLoadedPeer whether another node's shard executes operations
     */
    public void recordSample(long nowMillis, int preferredCount, boolean hasLoadedPeer) {
        LoadMeter.Sample latest = meter.getLatestSample();
        boolean isSaturated = latest.delayMillis() >= OVERLOAD_DELAY_MILLIS
                && latest.busyFraction() >= BUSY_FRACTION
                && latest.operationsPerSecond() > 0;
        overloadedSampleCount = isSaturated ? Math.min(overloadedSampleCount + 1, LoadMeter.SAMPLE_COUNT) : 0;
        if (isOverloaded()) {
            declineEndMillis = Math.max(declineEndMillis, nowMillis + OVERLOAD_DECLINE_MILLIS);
            lastOverloadMillis = nowMillis;
            if (nowMillis < holdEndMillis) {
                holdEndMillis = nowMillis + holdMillis;
            }
        }
        updateHeadroom(nowMillis);
        LoadMeter.Sample peak = meter.computePeak();
        int stepMillis = Math.min(RAMP_MILLIS / Math.max(1, preferredCount), MAX_RAMP_STEP_MILLIS);
        rampStepMillis = hasLoadedPeer || peak.operationsPerSecond() > 0
                ? (long) (stepMillis * Math.min(1, peak.busyFraction() / BUSY_FRACTION))
                : 0;
        load = new ShardLoad(
                peak.delayMillis(), peak.operationsPerSecond(), acceptsLoad(nowMillis), acceptsReturns(nowMillis));
    }

    /** Announces the end of a step of the ramp, which may be shorter than a sample. */
    public void updateAcceptance(long nowMillis) {
        if (load.acceptsLoad() != acceptsLoad(nowMillis) || load.acceptsReturns() != acceptsReturns(nowMillis)) {
            load = new ShardLoad(
                    load.delayMillis(), load.operationsPerSecond(), acceptsLoad(nowMillis), acceptsReturns(nowMillis));
        }
    }

    /** Declines further leaderships until the load of this one has shown in the delay. Steps add up. */
    public void recordReceivedReturn(long nowMillis) {
        declineEndMillis = Math.max(declineEndMillis, nowMillis) + rampStepMillis;
        updateAcceptance(nowMillis);
    }

    /**
     * Declines returns while a new process receives entries or snapshots that it has missed. Each leader knows only of its
     * own part of that. A later catch-up does not count, so that moves of replicas delay no return.
     */
    public void recordCatchUp(long nowMillis) {
        if (nowMillis < (catchUpHoldEndMillis == 0 ? NEW_PROCESS_MILLIS : catchUpHoldEndMillis)) {
            catchUpHoldEndMillis = nowMillis + CATCH_UP_HOLD_MILLIS;
        }
    }

    /** Declines returns until this shard has not been overloaded for the hold time, and all load for the shortest one. */
    public void recordShedding(long nowMillis) {
        declineEndMillis = Math.max(declineEndMillis, nowMillis + MIN_HOLD_MILLIS);
        if (nowMillis >= holdEndMillis) {
            holdMillis = nowMillis - holdEndMillis < BACKOFF_RESET_MILLIS
                    ? Math.min(2 * holdMillis, MAX_HOLD_MILLIS)
                    : MIN_HOLD_MILLIS;
        }
        holdEndMillis = nowMillis + holdMillis;
        updateAcceptance(nowMillis);
    }

    /** Returns whether the latest sample shows saturation. */
    public boolean isSaturated() {
        return overloadedSampleCount > 0;
    }

    /** Returns whether all recent samples show saturation. */
    public boolean isOverloaded() {
        return overloadedSampleCount == LoadMeter.SAMPLE_COUNT;
    }

    public boolean canReturnTo(ShardLoad peer) {
        return peer.acceptsReturns()
                && (load.operationsPerSecond() == 0
                        || peer.delayMillis()
                                <= Math.max(LOW_DELAY_MILLIS, (long) MAX_RETURN_RATIO * load.delayMillis()));
    }

    /**
     * A group with most of the load would only move the overload, unless {@code peer} already serves much more.
     *
     * @param loadFraction the group's share of this shard's operations
     */
    public boolean canShedTo(ShardLoad peer, double loadFraction) {
        int delayMillis = Math.min(meter.getLatestSample().delayMillis(), 2 * OVERLOAD_DELAY_MILLIS);
        return peer.acceptsLoad()
                && peer.delayMillis() <= delayMillis / MIN_SHEDDING_RATIO
                && (loadFraction <= 0.5 || load.operationsPerSecond() <= peer.operationsPerSecond() / 2);
    }

    private void updateHeadroom(long nowMillis) {
        boolean isBusy = meter.computeMeanBusyFraction() >= NO_HEADROOM_BUSY_FRACTION;
        canRelieve = !isBusy || nowMillis - lastOverloadMillis >= RELIEF_MEMORY_MILLIS;
        // A shard that leads nothing takes one leadership, which shows whether it has recovered.
        boolean isLeading = meter.computePeak().operationsPerSecond() > 0;
        if (isBusy && isLeading && nowMillis - lastOverloadMillis < RETURN_MEMORY_MILLIS) {
            busyHoldEndMillis = nowMillis + RETURN_HEADROOM_MILLIS;
        }
    }

    private boolean acceptsLoad(long nowMillis) {
        return nowMillis >= declineEndMillis && canRelieve;
    }

    private boolean acceptsReturns(long nowMillis) {
        return nowMillis >= declineEndMillis
                && nowMillis >= holdEndMillis
                && nowMillis >= busyHoldEndMillis
                && nowMillis >= catchUpHoldEndMillis;
    }
}
