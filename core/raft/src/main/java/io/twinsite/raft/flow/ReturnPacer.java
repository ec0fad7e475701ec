package io.twinsite.raft.flow;

import io.twinsite.scheduler.ShardScheduler;
import java.util.concurrent.TimeUnit;

/**
 * Paces the return of leaderships to their preferred leader while a shard serves clients. A restarted node leads more
 * slowly until its code is compiled, and would stall its clients if it took its whole share at once
 * (journal/returning-node.md).
 */
public final class ReturnPacer {
    public static final int MAX_INTERVAL_MILLIS = 100;
    public static final int DECLINE_MILLIS = 250;
    private static final int TURNS_PER_RETURN = 250;
    private static final long SATURATED_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final ShardScheduler scheduler;
    private long nextStartMillis;
    private long declineEndMillis;

    public ReturnPacer(ShardScheduler scheduler) {
        this.scheduler = scheduler;
    }

    public boolean canStartReturn(long nowMillis) {
        return nowMillis >= nextStartMillis;
    }

    public void recordStartedReturn(long nowMillis) {
        if (scheduler.isServingClients()) {
            long intervalMillis = TimeUnit.NANOSECONDS.toMillis(TURNS_PER_RETURN * scheduler.getAverageTurnNanos());
            nextStartMillis = nowMillis + Math.min(intervalMillis, MAX_INTERVAL_MILLIS);
        }
    }

    public void recordReceivedReturn(long nowMillis) {
        if (scheduler.isServingClients() && scheduler.getAverageTurnNanos() >= SATURATED_TURN_NANOS) {
            declineEndMillis = nowMillis + DECLINE_MILLIS;
        }
    }

    /** Returns whether this shard recently received a leadership while its thread was saturated. */
    public boolean isDeclining(long nowMillis) {
        return nowMillis < declineEndMillis;
    }
}
