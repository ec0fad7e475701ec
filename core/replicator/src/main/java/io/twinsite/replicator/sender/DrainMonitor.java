package io.twinsite.replicator.sender;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Measures how fast a shard's backlog drains, and decides when rule 9 applies. */
final class DrainMonitor {
    private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** The first sample after an outage covers only part of its interval, and the second includes window growth. */
    private static final int REQUIRED_SLOW_SAMPLES = 3;

    private final long elisionThresholdNanos;
    private long sampleStartNanos;
    private long lastDrainNanos;
    private long appendedCount;
    private long drainedCount;
    private long drainedBytes;
    private long appendedPerSecond;
    private long drainedPerSecond;
    private long catchUpStartNanos;
    private long catchUpSampleCount;
    private int slowSampleCount;
    private boolean eliding;

    DrainMonitor(Duration elisionThreshold, long nowNanos) {
        this.elisionThresholdNanos = elisionThreshold.toNanos();
        this.sampleStartNanos = nowNanos;
        this.lastDrainNanos = nowNanos;
    }

    void recordAppended(long mutationCount) {
        appendedCount += mutationCount;
    }

    void recordDrained(long mutationCount, long sizeBytes) {
        drainedCount += mutationCount;
        drainedBytes += sizeBytes;
    }

    boolean isSampleDue(long nowNanos) {
        return nowNanos - sampleStartNanos >= SAMPLE_INTERVAL_NANOS;
    }

    /** Ends a sample. {@code backlogBytes} covers only the streams that are able to send. */
    void finishSample(long backlogBytes, long nowNanos) {
        long elapsedNanos = nowNanos - sampleStartNanos;
        // On a slow link whole samples pass between acknowledgements; their time belongs to the next one that drains.
        if (drainedBytes > 0) {
            updateEstimate(backlogBytes, nowNanos);
        }
        // A backlog that was found too large is elided to its end, not only until the estimate meets the threshold.
        eliding &= backlogBytes > drainedBytes;

        appendedPerSecond = appendedCount * SAMPLE_INTERVAL_NANOS / elapsedNanos;
        drainedPerSecond = drainedCount * SAMPLE_INTERVAL_NANOS / elapsedNanos;
        appendedCount = 0;
        drainedCount = 0;
        drainedBytes = 0;
        sampleStartNanos = nowNanos;
    }

    /** Returns whether to elide. Every backlog exceeds a threshold of zero, so that needs no measurement. */
    boolean isEliding() {
        return eliding || elisionThresholdNanos == 0;
    }

    /** Returns whether a backlog that its target has refused for {@code durationNanos} has missed the time to drain. */
    boolean isOverdue(long durationNanos) {
        return durationNanos >= elisionThresholdNanos;
    }

    long getAppendedPerSecond() {
        return appendedPerSecond;
    }

    long getDrainedPerSecond() {
        return drainedPerSecond;
    }

    private void updateEstimate(long backlogBytes, long nowNanos) {
        catchUpSampleCount = backlogBytes > drainedBytes ? catchUpSampleCount + 1 : 0;
        // The first sample with a backlog may precede the outage, so a catch-up is timed from the second.
        if (catchUpSampleCount <= 2) {
            catchUpStartNanos = nowNanos;
        }
        double remainingNanos = (double) backlogBytes / (double) drainedBytes * (double) (nowNanos - lastDrainNanos);
        boolean isSlow = remainingNanos > (double) (catchUpStartNanos + elisionThresholdNanos - nowNanos);
        slowSampleCount = isSlow ? slowSampleCount + 1 : 0;
        eliding |= slowSampleCount >= REQUIRED_SLOW_SAMPLES;
        lastDrainNanos = nowNanos;
    }
}
