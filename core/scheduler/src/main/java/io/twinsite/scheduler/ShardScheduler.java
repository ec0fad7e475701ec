package io.twinsite.scheduler;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Gives each {@link WorkClass} a time slice per turn: its share of a recent turn's duration, or a short minimum.
 *
 * <p>A class with a backlog causes further turns, so it takes all idle time in short slices. As the load lengthens the
 * turns, its slices grow with them, so no load can starve it (journal/scheduler.md).
 */
public final class ShardScheduler {
    /**
     * The time for which a host may take requests and the other site's frames before Raft's frames, ticks and a flush. It
     * excludes the clients' slice, or a slow shard would leave an overload in its sockets, where nothing refuses it.
     */
    public static final long MAX_INPUT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Slices stop growing here, so that turns stay well below the election timeout. */
    private static final long MAX_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The weight of a turn in the average is the inverse of this, so that one pause does not cause a second. */
    private static final int SMOOTHING_TURN_COUNT = 8;

    private static final long CLIENT_IDLE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final WorkQueue[] queues;
    private final Map<WorkClass, WorkQueue> queuesByClass = new EnumMap<>(WorkClass.class);
    private final RoundSchedule rounds;
    private final Pressure pressure = new Pressure();
    private long averageTurnNanos;
    private long totalTurnNanos;

    public ShardScheduler(LongSupplier monotonicClock) {
        for (WorkClass workClass : WorkClass.values()) {
            queuesByClass.put(workClass, new WorkQueue(workClass, monotonicClock));
        }
        queues = queuesByClass.values().toArray(WorkQueue[]::new);
        rounds = new RoundSchedule(monotonicClock);
    }

    public WorkQueue getQueue(WorkClass workClass) {
        return Objects.requireNonNull(queuesByClass.get(workClass));
    }

    public Pressure getPressure() {
        return pressure;
    }

    public RoundSchedule getRounds() {
        return rounds;
    }

    /** Updates the load by which the rounds are scheduled. Call it every 10 to 20 ms. */
    public void tick() {
        rounds.tick(getQueue(WorkClass.INBOUND_STREAM).getTotalItemCount());
    }

    /** Runs each class's tasks for the rest of its slice, and starts the next slices. Call it once per turn. */
    public void runTasks() {
        for (WorkQueue queue : queues) {
            queue.runTasks();
            queue.renewSlice(averageTurnNanos);
        }
        rounds.startFlush(averageTurnNanos);
    }

    /** Records the time from a turn's first input, or from the turn that left it work, to the end of its flush. */
    public void recordTurn(long durationNanos) {
        totalTurnNanos += durationNanos;
        averageTurnNanos += (Math.min(durationNanos, MAX_TURN_NANOS) - averageTurnNanos) / SMOOTHING_TURN_COUNT;
    }

    /** Returns the moving average of the turns' durations, which is the estimate of the thread's load. */
    public long getAverageTurnNanos() {
        return averageTurnNanos;
    }

    public long getTotalTurnNanos() {
        return totalTurnNanos;
    }

    /** Returns false if no client request has run lately, so that there is no latency to protect. */
    public boolean isServingClients() {
        return getQueue(WorkClass.CLIENT).hasWorkedWithin(CLIENT_IDLE_NANOS);
    }

    /** Returns whether another turn should follow without waiting for input. */
    public boolean hasPendingWork() {
        for (WorkQueue queue : queues) {
            if (queue.isWaitingForSlice()) {
                return true;
            }
        }
        return false;
    }
}
