package io.twinsite.shard.health;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Becomes active once a condition has lasted, and inactive once it has been absent for a recovery time. */
final class Hysteresis {
    /** An activation within this time of the last recovery doubles the recovery time. */
    private static final long BACKOFF_RESET_NANOS = TimeUnit.MINUTES.toNanos(5);

    private final long confirmationNanos;
    private final long minRecoveryNanos;
    private final long maxRecoveryNanos;
    private long recoveryNanos;
    private long unchangedNanos;
    private long inactiveNanos = BACKOFF_RESET_NANOS;
    private boolean wasPresent;
    private boolean isActive;

    private Hysteresis(Duration confirmationTime, Duration minRecoveryTime, Duration maxRecoveryTime) {
        this.confirmationNanos = confirmationTime.toNanos();
        this.minRecoveryNanos = minRecoveryTime.toNanos();
        this.maxRecoveryNanos = maxRecoveryTime.toNanos();
    }

    /** Free space and clocks are not noisy, and giving up leaderships does not hide their faults. */
    static Hysteresis forReason(HealthReason reason) {
        return switch (reason) {
            case DISK_FULL, CLOCK_SKEW -> new Hysteresis(Duration.ZERO, Duration.ofSeconds(2), Duration.ofSeconds(2));
            // With the detection and the handover, this stays below the SDKs' default timeout of 2.5 s.
            case SLOW_DISK, PROCESS_PAUSES, SLOW_NETWORK -> createWithBackoff(Duration.ofMillis(900));
            // Raft itself replaces a leader that has lost its quorum, and no client waits for the other site.
            case CUT_FROM_PEERS, CUT_FROM_OTHER_SITE -> createWithBackoff(Duration.ofMillis(1_500));
        };
    }

    private static Hysteresis createWithBackoff(Duration confirmationTime) {
        return new Hysteresis(confirmationTime, Duration.ofSeconds(10), Duration.ofSeconds(40));
    }

    boolean isActive() {
        return isActive;
    }

    /** {@code elapsedNanos} is the time since the previous observation. */
    void recordObservation(boolean isPresent, long elapsedNanos) {
        unchangedNanos = isPresent == wasPresent ? unchangedNanos + elapsedNanos : 0;
        wasPresent = isPresent;
        inactiveNanos = isActive ? 0 : inactiveNanos + elapsedNanos;
        if (isActive) {
            isActive = isPresent || unchangedNanos < recoveryNanos;
        } else if (isPresent && unchangedNanos >= confirmationNanos) {
            isActive = true;
            recoveryNanos = inactiveNanos < BACKOFF_RESET_NANOS
                    ? Math.min(2 * recoveryNanos, maxRecoveryNanos)
                    : minRecoveryNanos;
        }
    }
}
