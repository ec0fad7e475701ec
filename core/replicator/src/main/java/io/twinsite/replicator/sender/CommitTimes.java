package io.twinsite.replicator.sender;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/** Samples the monotonic times at which a leader committed its mutations, so that reporting lag needs no read of the log. */
final class CommitTimes {
    private static final long MIN_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    /** Samples are this fraction of the backlog's age apart, so their number grows with its logarithm. */
    private static final int SPACING_DIVISOR = 32;

    private static final class Sample {
        final long nanos;
        long lastSequence;

        Sample(long nanos) {
            this.nanos = nanos;
        }
    }

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    void recordCommit(long lastSequence, long nowNanos) {
        long spacingNanos = Math.max(MIN_SPACING_NANOS, getOldestAgeNanos(nowNanos) / SPACING_DIVISOR);
        if (samples.isEmpty() || nowNanos - samples.getLast().nanos >= spacingNanos) {
            samples.add(new Sample(nowNanos));
        }
        samples.getLast().lastSequence = lastSequence;
    }

    void removeThrough(long sequence) {
        while (!samples.isEmpty() && samples.getFirst().lastSequence <= sequence) {
            samples.removeFirst();
        }
    }

    long getOldestAgeNanos(long nowNanos) {
        return samples.isEmpty() ? 0 : nowNanos - samples.getFirst().nanos;
    }
}
