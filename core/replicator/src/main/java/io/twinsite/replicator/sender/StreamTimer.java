package io.twinsite.replicator.sender;

import io.twinsite.model.LatencyHistogram;
import io.twinsite.model.NodeClock;

/** Times one of a stream's mutations at a time, from its commit until the target's checkpoint covers it. */
final class StreamTimer {
    private static final long NO_SEQUENCE = Long.MAX_VALUE;

    private final NodeClock clock;
    private final LatencyHistogram histogram;
    private long timedSequence = NO_SEQUENCE;
    private long commitNanos;

    StreamTimer(NodeClock clock, LatencyHistogram histogram) {
        this.clock = clock;
        this.histogram = histogram;
    }

    void recordCommit(long sequence) {
        if (timedSequence == NO_SEQUENCE) {
            timedSequence = sequence;
            commitNanos = clock.getMonotonicNanos();
        }
    }

    void recordCheckpoint(long checkpoint) {
        if (checkpoint >= timedSequence) {
            timedSequence = NO_SEQUENCE;
            histogram.recordNanos(clock.getMonotonicNanos() - commitNanos);
        }
    }
}
