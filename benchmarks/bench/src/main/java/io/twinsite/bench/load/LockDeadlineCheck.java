package io.twinsite.bench.load;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.twinsite.bench.check.ViolationKind;
import io.twinsite.bench.check.Violations;
import java.util.function.Supplier;

/**
 * Checks P4. Reads only bound a replicated write's delay, and overload refuses them. A write passes only if its upper bound
 * is within the limit. It is late if its lower bound exceeds the limit, and otherwise unconfirmed. Thread-safe.
 */
record LockDeadlineCheck(Violations violations) {
    void recordDelay(long minDelayNanos, long maxDelayNanos, Supplier<String> writeDescription) {
        if (maxDelayNanos <= Locking.MAX_DELAY.toNanos()) {
            return;
        }
        violations.addViolation(
                minDelayNanos > Locking.MAX_DELAY.toNanos()
                        ? ViolationKind.LATE_DEFERRED_WRITE
                        : ViolationKind.UNCONFIRMED_DEFERRED_WRITE,
                () -> "min_delay_ms=%d, max_delay_ms=%d, limit_ms=%d, %s"
                        .formatted(
                                NANOSECONDS.toMillis(Math.max(0, minDelayNanos)),
                                NANOSECONDS.toMillis(maxDelayNanos),
                                Locking.MAX_DELAY.toMillis(),
                                writeDescription.get()));
    }
}
