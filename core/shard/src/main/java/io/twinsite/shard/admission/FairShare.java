package io.twinsite.shard.admission;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * The request rate that an overloaded shard allows each connection. The ports enforce it before they decode a request, so
 * the excess costs the shard nothing, and a connection below the rate loses no request to the others' load.
 *
 * <p>As in the Rate Control Protocol, the shard counts no connections: it scales the rate by the ratio of the arrivals
 * that it can take to those that it gets (journal/overload.md).
 */
public final class FairShare {
    /** The value of {@link #getIntervalNanos} while the shard is not overloaded. */
    public static final long UNLIMITED = 0;

    /** A connection may use this much of its unused allowance at once, because its requests arrive in batches. */
    private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long MAX_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final LongAdder refusalCount = new LongAdder();
    private volatile long intervalNanos = UNLIMITED;

    /** Returns the least average time between two requests of one connection, or {@link #UNLIMITED}. Thread-safe. */
    public long getIntervalNanos() {
        return intervalNanos;
    }

    /** Returns the time from which a connection may send again, after a request that was allowed from {@code dueNanos}. */
    public static long computeNextDueNanos(long dueNanos, long nowNanos, long intervalNanos) {
        return Math.max(dueNanos, nowNanos - BURST_NANOS) + intervalNanos;
    }

    /** Counts requests that a port has refused. Thread-safe. */
    public void addRefusals(int count) {
        refusalCount.add(count);
    }

    /** Returns the ports' refusals since the last call. */
    public long takeRefusalCount() {
        return refusalCount.sumThenReset();
    }

    /** Only the shard's thread may call it. */
    public void setIntervalNanos(double newIntervalNanos) {
        intervalNanos = (long) Math.clamp(newIntervalNanos, 1, (double) MAX_INTERVAL_NANOS);
    }

    void removeLimit() {
        intervalNanos = UNLIMITED;
    }
}
