package io.twinsite.partition.shard;

import io.twinsite.model.NodeClock;
import java.util.concurrent.TimeUnit;

/**
 * The minimum rate at which a shard takes the other site's messages while its engine has room only for clients. They
 * would otherwise wait for the next flush, which takes long on a slow disk. By default it is 1 MiB per second.
 */
public final class InboundFloor {
    private static final int RATE_DIVISOR = 64;

    /** Bounds a message's cost, the unused credit and the debt, as time at the minimum rate. */
    private static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final NodeClock clock;
    private final double nanosPerByte;
    private long nextAdmissionNanos;

    InboundFloor(NodeClock clock, long maxPendingBytes) {
        this.clock = clock;
        this.nanosPerByte = (double) TimeUnit.SECONDS.toNanos(1) * RATE_DIVISOR / (double) maxPendingBytes;
        this.nextAdmissionNanos = clock.getMonotonicNanos();
    }

    public boolean canAdmitMessage(long sizeBytes) {
        return computeCostNanos(sizeBytes) <= BURST_NANOS && clock.getMonotonicNanos() - nextAdmissionNanos >= 0;
    }

    /** Counts the cost of any applied message, also of one that the engine had room for. */
    public void recordCost(long costBytes) {
        long nowNanos = clock.getMonotonicNanos();
        long debtNanos = Math.max(nextAdmissionNanos - nowNanos, -BURST_NANOS) + computeCostNanos(costBytes);
        nextAdmissionNanos = nowNanos + Math.min(debtNanos, BURST_NANOS);
    }

    private long computeCostNanos(long sizeBytes) {
        return (long) ((double) sizeBytes * nanosPerByte);
    }
}
