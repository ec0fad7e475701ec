package io.twinsite.scheduler;

import static io.twinsite.scheduler.RoundSchedule.MAX_ROUND_INTERVAL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RoundScheduleTest {
    private static final long TURN_NANOS = TimeUnit.MICROSECONDS.toNanos(100);
    private static final int TURNS_PER_TICK = 100;
    private static final int TURNS_PER_SECOND = 10_000;

    private long nowNanos;
    private final ShardScheduler scheduler = new ShardScheduler(() -> nowNanos);
    private final RoundSchedule rounds = scheduler.getRounds();
    private int roundCount;
    private int deferredRoundCount;

    @Test
    void neverDelaysClientThatSendsOneRequestAtATime() {
        runTurns(TURNS_PER_SECOND, 1, 0);

        assertThat(roundCount).isEqualTo(TURNS_PER_SECOND);
        assertThat(rounds.getPollIntervalNanos()).isZero();
    }

    @Test
    void neverDelaysThreeSynchronousClients() {
        runTurns(TURNS_PER_SECOND, 1, 2);

        assertThat(roundCount).isEqualTo(TURNS_PER_SECOND);
    }

    @Test
    void limitsRoundsAndDeferredWorkWhileRequestsOverlap() {
        runTurns(TURNS_PER_SECOND, 1, 12);

        runTurns(TURNS_PER_SECOND, 1, 12);

        assertThat(roundCount).isEqualTo(TimeUnit.SECONDS.toNanos(1) / MAX_ROUND_INTERVAL_NANOS);
        assertThat(deferredRoundCount).isEqualTo(50);
    }

    @Test
    void needsTurnOnlyWhileRequestWaits() {
        runTurns(TURNS_PER_SECOND, 1, 12);
        runTurns(TURNS_PER_TICK / 2, 0, 0);
        assertThat(rounds.getNextRoundNanos()).isEqualTo(RoundSchedule.NEVER);
        runTurns(1, 1, 0);
        long roundNanos = nowNanos;

        runTurns(1, 1, 0);

        assertThat(roundCount).isZero();
        assertThat(rounds.getNextRoundNanos()).isEqualTo(roundNanos + rounds.getRoundIntervalNanos());
    }

    @Test
    void becomesIdleSoonAfterLoadEnds() {
        runTurns(TURNS_PER_SECOND, 100, 2);
        assertThat(rounds.isBusy()).isTrue();

        runTurns(TURNS_PER_SECOND / 4, 0, 0);

        assertThat(rounds.isBusy()).isFalse();
        assertThat(rounds.getRoundIntervalNanos()).isZero();
    }

    @Test
    void becomesBusyWithMutationsOfOtherSiteAlone() {
        for (int tickCount = 0; tickCount < 10; tickCount++) {
            scheduler.getQueue(WorkClass.INBOUND_STREAM).consumeItems(1);
            runTurns(TURNS_PER_TICK, 0, 0);
        }

        assertThat(rounds.isBusy()).isTrue();
    }

    @Test
    void endsDeferralEarlyAtByteLimit() {
        runTurns(TURNS_PER_TICK + 1, 1, 0);
        rounds.recordDeferredBytes(RoundSchedule.MAX_DEFERRED_BYTES - 1);
        runTurns(1, 0, 0);
        assertThat(deferredRoundCount).isZero();

        rounds.recordDeferredBytes(1);
        runTurns(2, 0, 0);

        assertThat(deferredRoundCount).isEqualTo(1);
    }

    private void runTurns(int turnCount, int requestsPerTurn, int awaitedGroupCount) {
        roundCount = 0;
        deferredRoundCount = 0;
        for (int turn = 0; turn < turnCount; turn++) {
            nowNanos += TURN_NANOS;
            if (nowNanos % (TURNS_PER_TICK * TURN_NANOS) == 0) {
                scheduler.tick();
            }
            for (int request = 0; request < requestsPerTurn; request++) {
                rounds.requestRound();
            }
            scheduler.runTasks();
            roundCount += rounds.isRoundDue() ? 1 : 0;
            deferredRoundCount += rounds.isDeferredWorkDue() ? 1 : 0;
            rounds.endTurn(awaitedGroupCount);
        }
    }
}
