package io.twinsite.store.shard;

import io.twinsite.model.NodeClock;
import java.time.Duration;

/**
 * Ignores a large forward step of the wall clock for a few seconds.
 *
 * <p>A hybrid clock never goes backward, so one write stamped a year ahead would make its partition win every conflict
 * for a year. The delay gives a node whose clock alone has stepped the time to hand over its leaderships (rule 8).
 */
final class GuardedWallClock {
    private static final long MAX_IMMEDIATE_STEP_NANOS = Duration.ofHours(1).toNanos();
    private static final long STEP_DELAY_NANOS = Duration.ofSeconds(10).toNanos();
    private static final long NO_STEP = -1;

    private final NodeClock clock;
    private long acceptedOffsetNanos;
    private long stepDetectedNanos = NO_STEP;

    GuardedWallClock(NodeClock clock) {
        this.clock = clock;
        this.acceptedOffsetNanos = clock.getWallNanos() - clock.getMonotonicNanos();
    }

    long getWallNanos() {
        long monotonicNanos = clock.getMonotonicNanos();
        long wallNanos = clock.getWallNanos();
        long expectedNanos = monotonicNanos + acceptedOffsetNanos;
        if (wallNanos - expectedNanos > MAX_IMMEDIATE_STEP_NANOS) {
            if (stepDetectedNanos == NO_STEP) {
                stepDetectedNanos = monotonicNanos;
            }
            if (monotonicNanos - stepDetectedNanos < STEP_DELAY_NANOS) {
                return expectedNanos;
            }
        }
        stepDetectedNanos = NO_STEP;
        acceptedOffsetNanos = wallNanos - monotonicNanos;
        return wallNanos;
    }
}
