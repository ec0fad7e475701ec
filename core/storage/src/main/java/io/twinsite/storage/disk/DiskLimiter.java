package io.twinsite.storage.disk;

import io.twinsite.storage.EngineClock;
import java.util.concurrent.TimeUnit;

/**
 * Limits the disk time of an engine's background I/O, so that the write-ahead log mostly finds the disk idle. It counts
 * time and not bytes, and so needs no setting for the disk's speed. Urgent work bypasses it. Thread-safe.
 */
public final class DiskLimiter {
    /** Keeps one thread to a ninth of the time. */
    private static final int PAUSE_PER_STEP_TIME = 8;

    /** Keeps all threads together to a third of the time. */
    private static final int INTERVAL_PER_STEP_TIME = 3;

    /** A longer step has mostly waited for others, and must not stop all background I/O for a multiple of that. */
    private static final long MAX_CHARGED_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    private final EngineClock clock;
    private long nextStepNanos;

    public DiskLimiter(EngineClock clock) {
        this.clock = clock;
        this.nextStepNanos = clock.getNanos();
    }

    public EngineClock getClock() {
        return clock;
    }

    /** Charges the I/O since {@code startNanos}, and waits until the next may start. The caller must hold no lock. */
    public void pauseAfterStep(long startNanos) {
        long nowNanos = clock.getNanos();
        long stepNanos = Math.min(nowNanos - startNanos, MAX_CHARGED_STEP_NANOS);
        clock.pause(Math.max(stepNanos * PAUSE_PER_STEP_TIME, reserveInterval(nowNanos, stepNanos)));
    }

    /** Returns the time until the end of the interval. */
    private synchronized long reserveInterval(long nowNanos, long stepNanos) {
        nextStepNanos = Math.max(nextStepNanos, nowNanos) + stepNanos * INTERVAL_PER_STEP_TIME;
        return nextStepNanos - nowNanos;
    }
}
