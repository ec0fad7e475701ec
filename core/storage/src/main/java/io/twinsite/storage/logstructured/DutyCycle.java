package io.twinsite.storage.logstructured;

import io.twinsite.storage.EngineClock;

/** Cuts a background thread's work into slices so short that a request can wait for one without harm. */
final class DutyCycle {
    private static final long SLICE_NANOS = 200_000;

    private final EngineClock clock;
    private final long pauseNanos;
    private long sliceStartNanos;

    /** {@code workFraction} is positive; from 1 on, the thread never pauses. */
    DutyCycle(EngineClock clock, double workFraction) {
        this.clock = clock;
        sliceStartNanos = clock.getNanos();
        pauseNanos = (long) (SLICE_NANOS * (1 / workFraction - 1));
    }

    /** Call it often, and without holding a lock. */
    void pauseIfDue() {
        if (clock.getNanos() - sliceStartNanos >= SLICE_NANOS) {
            clock.pause(pauseNanos);
            sliceStartNanos = clock.getNanos();
        }
    }
}
