package io.twinsite.server.shard;

import io.twinsite.scheduler.RoundSchedule;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Schedules a shard's turns on its event loop, and keeps them from starving its sockets and timers. An event loop polls them only when its task queue is
 * empty, and a turn that outlasts a log sync always finds the sync's notification there, which causes another turn.
 */
final class TurnScheduler {
    /** The second turn sends what a sync during the first has made durable. */
    static final int MAX_QUEUED_TURNS_PER_POLL = 2;

    /** A task that comes later than this before a round wakes the loop, so that its work does not delay the round. */
    private static final long ROUND_LEAD_NANOS = TimeUnit.MICROSECONDS.toNanos(300);

    private final ShardEventLoop eventLoop;
    private final Runnable turn;
    private final Runnable queuedTurn = this::runOrRequeueTurn;
    private int queuedTurnCount;
    private long lastPollCount;
    private @Nullable Future<?> timer;
    private long timerNanos = RoundSchedule.NEVER;
    private volatile long roundNanos = RoundSchedule.NEVER;

    TurnScheduler(ShardEventLoop eventLoop, Runnable turn) {
        this.eventLoop = eventLoop;
        this.turn = turn;
    }

    /** Runs a turn after the tasks that the present inputs cause, and also after a poll if one is due. */
    void scheduleTurn() {
        if (lastPollCount != eventLoop.getPollCount()) {
            lastPollCount = eventLoop.getPollCount();
            queuedTurnCount = 0;
        }
        if (queuedTurnCount++ < MAX_QUEUED_TURNS_PER_POLL) {
            eventLoop.execute(queuedTurn);
        } else {
            scheduleTurnAfterPoll();
        }
    }

    // The first input of a poll queued this. Responses and request batches of that poll are behind it, and go first.
    private void runOrRequeueTurn() {
        if (eventLoop.pendingTasks() > 0) {
            eventLoop.execute(turn);
        } else {
            turn.run();
        }
    }

    void scheduleTurnAfterPoll() {
        // Unlike a queued task, a scheduled one lets the loop poll its sockets first.
        var _ = eventLoop.schedule(turn, 0, TimeUnit.NANOSECONDS);
    }

    /** States that the timer will wake the loop by {@code nanos} for a round, unless that is {@link RoundSchedule#NEVER}. */
    void setRoundTime(long nanos) {
        roundNanos = nanos;
    }

    /** Runs {@code task} on the loop, which it wakes only if no timer does so in time for the round. Thread-safe. */
    void executeBeforeRound(Runnable task) {
        if (!isRoundAhead()) {
            eventLoop.execute(task);
            return;
        }
        eventLoop.lazyExecute(task);
        if (!isRoundAhead()) {
            // The round may have run just before the task was queued.
            eventLoop.execute(() -> {});
        }
    }

    private boolean isRoundAhead() {
        long nanos = roundNanos;
        return nanos != RoundSchedule.NEVER && System.nanoTime() + ROUND_LEAD_NANOS < nanos;
    }

    /** Replaces the timer with one that runs {@code action} at {@code deadlineNanos}, unless that is {@link RoundSchedule#NEVER}. */
    void setTimer(long deadlineNanos, Runnable action) {
        if (timer != null && deadlineNanos == timerNanos && !timer.isDone()) {
            return;
        }
        if (timer != null) {
            timer.cancel(false);
        }
        timerNanos = deadlineNanos;
        long nowNanos = System.nanoTime();
        timer = deadlineNanos == RoundSchedule.NEVER
                ? null
                : eventLoop.schedule(action, Math.max(deadlineNanos, nowNanos) - nowNanos, TimeUnit.NANOSECONDS);
    }
}
