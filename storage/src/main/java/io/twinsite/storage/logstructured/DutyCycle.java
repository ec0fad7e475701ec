package io.twinsite.storage.logstructured;

import java.util.concurrent.locks.LockSupport;

/** Cuts a background thread's work into slices so short that a request can wait for one without harm. */
final class DutyCycle {
    private static final long SLICE_NANOS = 200_000;

    private final long pauseNanos;
    private long sliceStartNanos = System.nanoTime();

    /** {@code workFraction} is positive; from 1 on, the thread never pauses. */
    DutyCycle(double workFraction) {
        pauseNanos = (long) (SLICE_NANOS * (1 / workFraction - 1));
    }

    /** Call it often, and without holding a lock. */
    void pauseIfDue() {
        if (System.nanoTime() - sliceStartNanos >= SLICE_NANOS) {
            LockSupport.parkNanos(pauseNanos);
            sliceStartNanos = System.nanoTime();
        }
    }
}
