package io.twinsite.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ShardSchedulerTest {
    private static final int BACKLOG_ITEM_COUNT = 200_000;
    private static final Duration BATCH_TIME_PER_ITEM = Duration.ofNanos(12_000);
    private static final Duration COMMIT_TIME_PER_ITEM = Duration.ofNanos(6_000);
    private static final Duration IDLE_TURN_TIME = Duration.ofNanos(100_000);

    private long nowNanos;
    private final ShardScheduler scheduler = new ShardScheduler(() -> nowNanos);

    private final class Backlog implements Runnable {
        final WorkQueue queue;
        int remainingCount = BACKLOG_ITEM_COUNT;

        Backlog(WorkClass workClass) {
            queue = scheduler.getQueue(workClass);
            queue.addTask(this);
        }

        @Override
        public void run() {
            for (; remainingCount > 0 && queue.hasBudget(); remainingCount--) {
                queue.consumeBudget(100);
                nowNanos += BATCH_TIME_PER_ITEM.toNanos();
            }
            if (remainingCount > 0) {
                queue.addTask(this);
            }
        }
    }

    @Test
    void keepsBatchesShortWhileItemsAreSlow() {
        var drain = new Backlog(WorkClass.LOCK_DRAIN);

        do {
            assertThat(runTurn(drain, IDLE_TURN_TIME)).isLessThan(50);
        } while (scheduler.hasPendingWork());

        assertThat(drain.remainingCount).isZero();
        assertThat(Duration.ofNanos(nowNanos)).isLessThan(Duration.ofSeconds(5));
    }

    @Test
    void drainsWithinDeadlineWhileRequestsMakeTurnsLong() {
        var drain = new Backlog(WorkClass.LOCK_DRAIN);

        while (drain.remainingCount > 0) {
            runTurn(drain, Duration.ofMillis(25));
        }

        assertThat(Duration.ofNanos(nowNanos)).isLessThan(Duration.ofSeconds(6));
    }

    @Test
    void spreadsItemsThatOnePauseDelayedOverManyTurns() {
        var drain = new Backlog(WorkClass.LOCK_DRAIN);

        runTurn(drain, Duration.ofMillis(40));

        for (int turn = 0; turn < 100; turn++) {
            assertThat(BATCH_TIME_PER_ITEM.multipliedBy(runTurn(drain, IDLE_TURN_TIME)))
                    .isLessThan(Duration.ofMillis(6));
        }
    }

    @Test
    void takesOneMoreItemForEachQueuedInTurn() {
        var drain = new Backlog(WorkClass.LOCK_DRAIN);
        int plainCount = runTurn(drain, IDLE_TURN_TIME);

        for (int index = 0; index < 1000; index++) {
            drain.queue.extendBudget(100);
        }

        assertThat(runTurn(drain, IDLE_TURN_TIME)).isBetween(1001, 1000 + plainCount);
    }

    @ParameterizedTest
    @EnumSource
    void grantsShareWhileEveryClassHasBacklog(WorkClass workClass) {
        var _ = Arrays.stream(WorkClass.values()).map(Backlog::new).toList();

        while (nowNanos < Duration.ofSeconds(5).toNanos()) {
            long startNanos = nowNanos;
            scheduler.runTasks();
            scheduler.recordTurn(nowNanos - startNanos);
        }

        assertThat(100.0 * (double) scheduler.getQueue(workClass).getTotalNanos() / (double) nowNanos)
                .isGreaterThan(0.85 * workClass.sharePercent);
    }

    @Test
    void requestsNoTurnForTaskThatOnlyPolls() {
        WorkQueue queue = scheduler.getQueue(WorkClass.MAINTENANCE);
        queue.addTask(() -> queue.addTask(() -> {}));

        scheduler.runTasks();

        assertThat(scheduler.hasPendingWork()).isFalse();
    }

    @Test
    void letsNoImmediateWorkOvertakeTask() {
        WorkQueue queue = scheduler.getQueue(WorkClass.CATCH_UP);
        queue.addTask(() -> {});

        assertThat(queue.canRunNow()).isFalse();
        scheduler.runTasks();
        assertThat(queue.canRunNow()).isTrue();
    }

    /** Runs other work, a batch and its commit, and returns the batch's item count. */
    private int runTurn(Backlog backlog, Duration otherWorkTime) {
        long startNanos = nowNanos;
        int initialCount = backlog.remainingCount;
        nowNanos += otherWorkTime.toNanos();
        scheduler.runTasks();
        int itemCount = initialCount - backlog.remainingCount;
        nowNanos += COMMIT_TIME_PER_ITEM.toNanos() * itemCount;
        scheduler.recordTurn(nowNanos - startNanos);
        return itemCount;
    }
}
