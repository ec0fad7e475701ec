package io.twinsite.partition.testing;

import io.twinsite.model.NodeClock;
import java.time.Duration;

/** A node's clocks, moved only by the test. */
public final class FakeClock implements NodeClock {
    private static final long START_WALL_NANOS = 1_800_000_000_000_000_000L;

    private long wallNanos = START_WALL_NANOS;
    private long monotonicNanos;
    private long bootId;
    private long processStartNanos;

    public void advanceTime(Duration duration) {
        stepWallClock(duration);
        monotonicNanos += duration.toNanos();
    }

    public void stepWallClock(Duration step) {
        wallNanos += step.toNanos();
    }

    /** Moves the monotonic clock's origin, as a reboot does. */
    public void resetMonotonicClock(long nanos) {
        monotonicNanos = nanos;
        bootId = nanos;
    }

    public void startProcess() {
        processStartNanos = monotonicNanos;
    }

    @Override
    public long getBootId() {
        return bootId;
    }

    @Override
    public long getProcessStartNanos() {
        return processStartNanos;
    }

    @Override
    public long getWallNanos() {
        return wallNanos;
    }

    @Override
    public long getMonotonicNanos() {
        return monotonicNanos;
    }
}
