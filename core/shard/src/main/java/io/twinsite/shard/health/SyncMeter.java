package io.twinsite.shard.health;

import java.util.concurrent.TimeUnit;

/** Measures a node's sync latency. Times are monotonic. Thread-safe. */
public final class SyncMeter {
    private static final long IDLE_PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long IDLE = Long.MAX_VALUE;

    /** Each source has at most one sync in progress. */
    public enum Source {
        LOG,
        PROBE
    }

    private final long[] startNanosBySource = {IDLE, IDLE};
    private long lastEndNanos;
    private long lastDurationNanos;
    private double durationSum;
    private double squaredDurationSum;

    public synchronized void recordStart(Source source, long nowNanos) {
        startNanosBySource[getIndex(source)] = nowNanos;
    }

    public synchronized void recordEnd(Source source, long nowNanos) {
        lastDurationNanos = nowNanos - startNanosBySource[getIndex(source)];
        startNanosBySource[getIndex(source)] = IDLE;
        lastEndNanos = nowNanos;
        durationSum += (double) lastDurationNanos;
        squaredDurationSum += (double) lastDurationNanos * (double) lastDurationNanos;
    }

    /** Returns whether an idle disk needs a sync to be measured. A slow sync is repeated at once, so one outlier does not count. */
    public synchronized boolean isProbeDue(long nowNanos) {
        long intervalNanos = lastDurationNanos > HealthRules.SYNC_MARGIN_NANOS / 2
                ? HealthMonitor.CHECK_INTERVAL.toNanos() / 2
                : IDLE_PROBE_INTERVAL_NANOS;
        return getOldestStartNanos() == IDLE && nowNanos - lastEndNanos >= intervalNanos;
    }

    synchronized long getAgeNanos(long nowNanos) {
        return Math.max(0, nowNanos - getOldestStartNanos());
    }

    /**
     * Returns the latency since the previous call. Syncs are weighted by their duration, as arriving writes experience
     * them: a throttled disk completes many fast syncs and then one slow one.
     */
    synchronized long takeSampleNanos(long nowNanos) {
        long latencyNanos = durationSum == 0 ? lastDurationNanos : (long) (squaredDurationSum / durationSum);
        durationSum = 0;
        squaredDurationSum = 0;
        return Math.max(latencyNanos, getAgeNanos(nowNanos));
    }

    private long getOldestStartNanos() {
        return Math.min(startNanosBySource[0], startNanosBySource[1]);
    }

    private static int getIndex(Source source) {
        return source == Source.LOG ? 0 : 1;
    }
}
