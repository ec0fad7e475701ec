package io.twinsite.replicator.receiver;

import java.util.concurrent.TimeUnit;

/**
 * Sizes the uncommitted bytes that a catch-up may hold. Its batches share the shard's thread, log and connections with
 * local writes, so their commit latency shows the delay that they cause, whichever resource is the bottleneck.
 */
final class CatchUpWindow {
    /** Admits one batch at a time. */
    private static final int MIN_BYTES = 16 << 10;

    private static final int MAX_BYTES = 1 << 20;

    /** A commit is late if it takes this much longer than twice the fastest recent one. */
    private static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    // The ratio of these steps makes the window settle where a fifth of the commits are late.
    private static final int SHRINK_DIVISOR = 4;
    private static final int GROWTH_DIVISOR = 16;

    private static final long MAX_BASE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long BASE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);

    private long sizeBytes = MIN_BYTES;
    private long baseLatencyNanos = MAX_BASE_NANOS;
    private long periodMinimumNanos = MAX_BASE_NANOS;
    private long periodStartNanos;

    long getSizeBytes() {
        return sizeBytes;
    }

    void recordLatency(long batchBytes, long latencyNanos, long nowNanos) {
        if (nowNanos - periodStartNanos >= BASE_PERIOD_NANOS) {
            startPeriod(nowNanos);
        }
        periodMinimumNanos = Math.min(periodMinimumNanos, latencyNanos);
        baseLatencyNanos = Math.min(baseLatencyNanos, latencyNanos);
        boolean isLate = latencyNanos > 2 * baseLatencyNanos + TARGET_DELAY_NANOS;
        long deltaBytes = isLate ? -batchBytes / SHRINK_DIVISOR : batchBytes / GROWTH_DIVISOR;
        sizeBytes = Math.clamp(sizeBytes + deltaBytes, MIN_BYTES, MAX_BYTES);
    }

    private void startPeriod(long nowNanos) {
        // After a whole period without a batch, the size describes an earlier catch-up under another load.
        if (nowNanos - periodStartNanos >= 2 * BASE_PERIOD_NANOS) {
            sizeBytes = MIN_BYTES;
        }
        baseLatencyNanos = periodMinimumNanos;
        periodMinimumNanos = MAX_BASE_NANOS;
        periodStartNanos = nowNanos;
    }
}
