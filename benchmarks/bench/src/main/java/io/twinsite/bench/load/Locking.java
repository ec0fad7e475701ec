package io.twinsite.bench.load;

import io.twinsite.model.Limits;
import io.twinsite.protocol.config.Durations;
import java.time.Duration;

/**
 * How the warehouse applications use the locked keys. Each key is locked again as soon as it is released.
 *
 * @param duration the requested lock duration
 * @param minHoldFraction the shortest part of {@code duration} for which a lock is held
 * @param writeFraction the fraction of all writes that other clients send to the locked keys
 * @param timesRemoteWrites whether P4 is checked for the other site's writes too, which adds up to a write and two reads for each
 */
public record Locking(Duration duration, double minHoldFraction, double writeFraction, boolean timesRemoteWrites) {
    /** The limit of P4. */
    public static final Duration MAX_DELAY = Duration.ofSeconds(10);

    private static final double STANDARD_WRITE_FRACTION = 0.005;

    public Locking {
        if (duration.toSeconds() < 1 || duration.toMillis() > Limits.MAX_LOCK_MILLIS || duration.toNanosPart() != 0) {
            throw new IllegalArgumentException(
                    "lock duration must be whole seconds in [1s, 30s]: lock_duration=" + Durations.format(duration));
        }
    }

    public Locking(Duration duration, double minHoldFraction, double writeFraction) {
        this(duration, minHoldFraction, writeFraction, /* timesRemoteWrites= */ true);
    }

    public Locking withoutRemoteTiming() {
        return new Locking(duration, minHoldFraction, writeFraction, /* timesRemoteWrites= */ false);
    }

    public static Locking ofStandard(Duration duration) {
        return new Locking(duration, 0, STANDARD_WRITE_FRACTION);
    }
}
