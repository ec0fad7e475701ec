package io.twinsite.storage;

import java.time.Duration;

/** Counts the steps of one scrub. Thread-safe. */
public final class ScrubTracker {
    private final EngineClock clock;
    private long completedPassCount;
    private double passFraction;
    private long checkedBytes;
    private long lastPassEndNanos;

    public ScrubTracker(EngineClock clock) {
        this.clock = clock;
        this.lastPassEndNanos = clock.getNanos();
    }

    public synchronized void recordStep(long stepBytes, double newPassFraction) {
        checkedBytes += stepBytes;
        passFraction = Math.clamp(newPassFraction, 0, 1);
    }

    public synchronized void completePass() {
        completedPassCount++;
        passFraction = 1;
        lastPassEndNanos = clock.getNanos();
    }

    public synchronized ScrubProgress getProgress() {
        return new ScrubProgress(
                completedPassCount, passFraction, checkedBytes, Duration.ofNanos(clock.getNanos() - lastPassEndNanos));
    }
}
