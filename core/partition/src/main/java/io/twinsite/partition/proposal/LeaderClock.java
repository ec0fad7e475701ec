package io.twinsite.partition.proposal;

import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.ReplicaClock;
import java.util.concurrent.TimeUnit;

/** Advances the partition's elapsed-time clock during one leadership, and logs readings for each {@link ReplicaClock}. */
public final class LeaderClock {
    private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final LeaderState state;
    private final long offsetNanos;
    private final FloorLimit floorLimit;
    private boolean isTimerRunning;

    LeaderClock(LeaderState state, long offsetNanos) {
        this.state = state;
        this.offsetNanos = offsetNanos;
        this.floorLimit = new FloorLimit(state);
    }

    public FloorLimit getFloorLimit() {
        return floorLimit;
    }

    public long getNanos() {
        return state.getContext().getMonotonicNanos() + offsetNanos;
    }

    /** Returns the creation time, in milliseconds, of a new mutation. Its entry carries a reading if none is recent. */
    public long stampMutation() {
        long nowNanos = getNanos();
        if (nowNanos - state.getValue(HeaderField.ELAPSED_CLOCK) >= LOG_INTERVAL_NANOS) {
            logReading();
        }
        return TimeUnit.NANOSECONDS.toMillis(nowNanos);
    }

    /** Logs a reading and returns it. It differs from the last one, because replicas synchronize only on a change. */
    public long logReading() {
        long reading = Math.max(getNanos(), state.getValue(HeaderField.ELAPSED_CLOCK) + 1);
        state.setValue(HeaderField.ELAPSED_CLOCK, reading);
        state.setValue(HeaderField.ELAPSED_CLOCK_OFFSET, offsetNanos);
        state.setValue(HeaderField.ELAPSED_CLOCK_BOOT_ID, state.getContext().getBootId());
        return reading;
    }

    /** Logs readings for as long as the partition has locks, for replicas that restart. */
    public void startPeriodicLogging() {
        if (isTimerRunning) {
            return;
        }
        isTimerRunning = true;
        // Brief leaderships must log too.
        long ageNanos = getNanos() - state.getValue(HeaderField.ELAPSED_CLOCK);
        if (state.getCommitted().getClock().isReadingRecovered()) {
            if (ageNanos >= LOG_INTERVAL_NANOS) {
                // This is a lower bound of the previous leader's clock. That leader's offset and boot ID stay, because
                // its host may lead next, with an exact clock.
                state.setValue(HeaderField.ELAPSED_CLOCK, getNanos());
            }
            ageNanos = 0;
        }
        state.startTimer(Math.clamp(LOG_INTERVAL_NANOS - ageNanos, 0, LOG_INTERVAL_NANOS), () -> {
            isTimerRunning = false;
            if (state.getValue(HeaderField.LOCK_COUNT) > 0) {
                logReading();
                startPeriodicLogging();
            }
        });
    }
}
