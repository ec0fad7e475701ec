package io.twinsite.raft;

import java.util.concurrent.TimeUnit;
import io.twinsite.scheduler.ShardScheduler;
/**
 * Paces the return of leaderships to their preferred leader while a shard serves clients. A restarted node leads more
 * slowly until its code is compiled, and would stall its clients if it took its whole share at once
 * (journal/returning-node.md).
 */
final class ReturnPacer {
    static final int MAX_INTERVAL_MILLIS = 100;
    static final int DECLINE_MILLIS = 250;
    private static final int TURNS_PER_RETURN = 250;
    private static final long SATURATED_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final ShardScheduler scheduler;
    private long nextStartMillis;
    private long declineEndMillis;

    ReturnPacer(ShardScheduler scheduler) {
        this.scheduler = scheduler;
    }

    boolean canStartReturn(long nowMillis) {
        return nowMillis >= nextStartMillis;
    }

    void recordStartedReturn(long nowMillis) {
        if (scheduler.isServingClients()) {
            long intervalMillis = TimeUnit.NANOSECONDS.toMillis(TURNS_PER_RETURN * scheduler.getAverageTurnNanos());
            nextStartMillis = nowMillis + Math.min(intervalMillis, MAX_INTERVAL_MILLIS);
        }
    }

    void recordReceivedReturn(long nowMillis) {
        if (scheduler.isServingClients() && scheduler.getAverageTurnNanos() >= SATURATED_TURN_NANOS) {
            declineEndMillis = nowMillis + DECLINE_MILLIS;
        }
    }

    /** Returns whether this shard recently received a leadership while its thread was saturated. */
    boolean isDeclining(long nowMillis) {
        return nowMillis < declineEndMillis;
    }
}
