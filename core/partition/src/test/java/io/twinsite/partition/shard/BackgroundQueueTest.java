package io.twinsite.partition.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.partition.testing.FakeClock;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class BackgroundQueueTest {
    private static final Duration BATCH_TIME_PER_ITEM = Duration.ofNanos(12_000);
    private static final Duration COMMIT_TIME_PER_ITEM = Duration.ofNanos(6_000);
    private static final Duration IDLE_TURN_TIME = Duration.ofNanos(100_000);

    private final FakeClock clock = new FakeClock();
    private final BackgroundQueue queue = new BackgroundQueue(clock::getMonotonicNanos);
    private int remainingCount = 200_000;

    @Test
    void keepsBatchesShortWhileItemsAreSlow() {
        while (remainingCount > 0) {
            assertThat(runTurn(IDLE_TURN_TIME)).isLessThan(50);
        }

        assertThat(Duration.ofNanos(clock.getMonotonicNanos())).isLessThan(Duration.ofSeconds(5));
    }

    @Test
    void drainsWithinDeadlineWhileRequestsMakeTurnsLong() {
        while (remainingCount > 0) {
            runTurn(Duration.ofMillis(25));
        }

        assertThat(Duration.ofNanos(clock.getMonotonicNanos())).isLessThan(Duration.ofSeconds(6));
    }

    @Test
    void spreadsItemsThatOnePauseDelayedOverManyTurns() {
        runTurn(IDLE_TURN_TIME);

        int itemCount = runTurn(Duration.ofMillis(40));

        assertThat(BATCH_TIME_PER_ITEM.multipliedBy(itemCount)).isLessThan(Duration.ofMillis(6));
    }

    @Test
    void takesOneMoreItemForEachQueuedInTurn() {
        int plainCount = runTurn(IDLE_TURN_TIME);
        for (int index = 0; index < 1000; index++) {
            queue.extendBudget(100);
        }

        assertThat(runTurn(IDLE_TURN_TIME)).isBetween(1001, 1000 + plainCount);
    }

    /** Runs requests, a batch and its commit, and returns the batch's item count. */
    private int runTurn(Duration requestTime) {
        int initialCount = remainingCount;
        clock.advanceTime(requestTime);
        queue.addTask(() -> {
            for (; remainingCount > 0 && queue.hasBudget(); remainingCount--) {
                queue.consumeBudget(100);
                clock.advanceTime(BATCH_TIME_PER_ITEM);
            }
        });
        queue.runTasks();
        int itemCount = initialCount - remainingCount;
        clock.advanceTime(COMMIT_TIME_PER_ITEM.multipliedBy(itemCount));
        return itemCount;
    }
}
