package io.twinsite.bench.load;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;

/** The recent locks on one document, as their holder knows them. */
final class LockTimeline {
    /** Exceeds the timeout of a deferred write. */
    private static final long RETENTION_NANOS = SECONDS.toNanos(120);

    private record Period(long requestNanos, long releaseNanos) {}

    private final List<Period> periods = new ArrayList<>();

    /** Adds a lock that was or may have been granted. It counts as held until it expires or a release is confirmed. */
    void addLock(long requestNanos, long expiryNanos) {
        periods.removeIf(period -> period.releaseNanos < requestNanos - RETENTION_NANOS);
        periods.add(new Period(requestNanos, expiryNanos));
    }

    /** Notes that every lock so far had ended by {@code releaseNanos}. */
    void confirmRelease(long releaseNanos) {
        periods.replaceAll(period -> new Period(period.requestNanos, Math.min(period.releaseNanos, releaseNanos)));
    }

    /** Returns when P4's limit starts for a write that had arrived by {@code arrivalNanos}. Later locks do not move it. */
    long findDueTime(long arrivalNanos) {
        long dueNanos = arrivalNanos;
        for (Period period : periods) {
            if (period.requestNanos <= arrivalNanos) {
                dueNanos = Math.max(dueNanos, period.releaseNanos);
            }
        }
        return dueNanos;
    }
}
