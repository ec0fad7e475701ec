package io.twinsite.partition.shard;

import io.twinsite.model.NodeClock;
import java.util.Comparator;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Runs actions on the shard's thread at the first tick after their monotonic deadlines. */
public final class TimerQueue {
    private static final int MAX_ACTIONS_PER_TICK = 2_000;

    private final NodeClock clock;
    private final TreeSet<Timer> timers =
            new TreeSet<>(Comparator.comparingLong(Timer::deadlineNanos).thenComparingLong(Timer::id));
    private long nextId;

    /** A scheduled action. */
    public record Timer(long deadlineNanos, long id, Runnable action) {}

    TimerQueue(NodeClock clock) {
        this.clock = clock;
    }

    public Timer startTimer(long delayNanos, Runnable action) {
        var timer = new Timer(clock.getMonotonicNanos() + delayNanos, nextId++, action);
        timers.add(timer);
        return timer;
    }

    public void cancelTimer(@Nullable Timer timer) {
        if (timer != null) {
            timers.remove(timer);
        }
    }

    void runDueTimers() {
        long nowNanos = clock.getMonotonicNanos();
        for (int count = 0; count < MAX_ACTIONS_PER_TICK; count++) {
            if (timers.isEmpty() || timers.first().deadlineNanos() > nowNanos) {
                return;
            }
            timers.removeFirst().action().run();
        }
    }
}
