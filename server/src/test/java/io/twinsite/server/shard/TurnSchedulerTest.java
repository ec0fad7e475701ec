package io.twinsite.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.scheduler.RoundSchedule;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TurnSchedulerTest {
    private static final int MAX_TURN_COUNT = 1000;

    private final ShardEventLoop eventLoop = new ShardEventLoop("shard-test");
    private final TurnScheduler scheduler = new TurnScheduler(eventLoop, this::runTurn);
    private int turnCount;

    @AfterEach
    void stopEventLoop() {
        eventLoop.shutdownGracefully(0, 1, TimeUnit.MINUTES).syncUninterruptibly();
    }

    @Test
    void runsDueTimerWhileEachTurnCausesAnother() {
        var turnCountAtTimer = new CompletableFuture<Integer>();

        eventLoop.execute(() -> {
            var _ = eventLoop.schedule(() -> turnCountAtTimer.complete(turnCount), 0, TimeUnit.NANOSECONDS);
            scheduler.scheduleTurn();
        });

        assertThat(turnCountAtTimer.join()).isLessThanOrEqualTo(TurnScheduler.MAX_QUEUED_TURNS_PER_POLL);
    }

    @Test
    void runsTurnAfterTaskThatItsInputQueuesLater() {
        var turnCountAtTask = new CompletableFuture<Integer>();

        eventLoop.execute(() -> {
            scheduler.scheduleTurn();
            eventLoop.execute(() -> turnCountAtTask.complete(turnCount));
        });

        assertThat(turnCountAtTask.join()).isZero();
    }

    @Test
    void runsOnlyLatestTimer() {
        var firedTimers = new ArrayList<String>();
        var result = new CompletableFuture<List<String>>();

        eventLoop.execute(() -> {
            scheduler.setTimer(System.nanoTime(), () -> firedTimers.add("cancelled"));
            scheduler.setTimer(RoundSchedule.NEVER, () -> firedTimers.add("never"));
            scheduler.setTimer(System.nanoTime(), () -> firedTimers.add("replaced"));
            scheduler.setTimer(System.nanoTime() + 1_000_000, () -> result.complete(List.copyOf(firedTimers)));
        });

        assertThat(result.join()).isEmpty();
    }

    @Test
    void endsPauseAtTimer() throws Exception {
        var timerFired = new CompletableFuture<Boolean>();

        eventLoop.execute(() -> {
            scheduler.setTimer(System.nanoTime() + 1_000_000, () -> {
                eventLoop.setPollInterval(() -> 0);
                timerFired.complete(true);
            });
            eventLoop.setPollInterval(() -> TimeUnit.DAYS.toNanos(1));
        });

        assertThat(timerFired.get(1, TimeUnit.MINUTES)).isTrue();
    }

    @Test
    void runsTaskForLaterRoundWithoutPollOfItsOwn() throws Exception {
        var ranTasks = new ArrayList<String>();
        scheduler.setRoundTime(System.nanoTime() + TimeUnit.HOURS.toNanos(1));
        long initialPollCount = eventLoop.submit(eventLoop::getPollCount).get();

        for (int count = 0; count < 20; count++) {
            scheduler.executeBeforeRound(() -> ranTasks.add("request"));
            Thread.sleep(1);
        }

        assertThat(eventLoop.submit(ranTasks::size).get()).isEqualTo(20);
        assertThat(eventLoop.submit(eventLoop::getPollCount).get() - initialPollCount)
                .isLessThan(10);
    }

    @Test
    void wakesLoopForTaskIfNoRoundIsAhead() throws Exception {
        for (long roundNanos : new long[] {RoundSchedule.NEVER, System.nanoTime()}) {
            var hasRun = new CompletableFuture<Boolean>();
            scheduler.setRoundTime(roundNanos);

            scheduler.executeBeforeRound(() -> hasRun.complete(true));

            assertThat(hasRun.get(1, TimeUnit.MINUTES)).isTrue();
        }
    }

    // The queued task stands for the notification of a log sync that ended during the turn.
    private void runTurn() {
        if (++turnCount < MAX_TURN_COUNT) {
            eventLoop.execute(scheduler::scheduleTurn);
        }
    }
}
