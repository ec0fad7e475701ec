package io.twinsite.scheduler;

import static io.twinsite.scheduler.RoundSchedule.PERIOD_NANOS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RoundScheduleTest {
    private static final long TURN_NANOS = TimeUnit.MICROSECONDS.toNanos(100);
    private static final int TURNS_PER_TICK = 100;
    private static final int TURNS_PER_SECOND = 10_000;

    private long nowNanos;
    private long wallOffsetNanos = 1_800_000_000_000_123_456L;
    private final ShardScheduler scheduler = new ShardScheduler(() -> nowNanos);
    private final RoundSchedule rounds = scheduler.getRounds();
    private int roundCount;
    private int deferredRoundCount;
    private int spareRoundCount;

    @Test
    void neverDelaysClientThatSendsOneRequestAtATime() {
        runTurns(5 * TURNS_PER_SECOND, 1, 0);

        assertThat(roundCount).isEqualTo(5 * TURNS_PER_SECOND);
        assertThat(rounds.getPollIntervalNanos()).isZero();
    }

    @Test
    void limitsRoundsAndDeferredWorkWhileRequestsOverlap() {
        runUntilPaced();

        runTurns(TURNS_PER_SECOND / 4, 1, 12);

        assertThat(roundCount).isBetween(59, 60);
        assertThat(deferredRoundCount).isBetween(12, 13);
        assertThat(spareRoundCount).isBetween(4, 5);
    }

    @Test
    void needsTurnOnlyWhileRequestWaits() {
        runUntilPaced();
        runTurns(TURNS_PER_TICK / 2, 0, 0);
        while (rounds.getNextRoundNanos() != RoundSchedule.NEVER || getPhaseNanos() < PERIOD_NANOS / 2) {
            runTurns(1, 0, 0);
        }

        runTurns(1, 1, 0);

        assertThat(roundCount).isZero();
        assertThat(rounds.getNextRoundNanos()).isEqualTo(nowNanos - getPhaseNanos() + PERIOD_NANOS);
    }

    @Test
    void delaysSyncsOnlyAtStartOfPeriod() {
        runUntilPaced();

        nowNanos += PERIOD_NANOS - getPhaseNanos();
        assertThat(rounds.getSyncDelayNanos(0)).isEqualTo(400_000);
        nowNanos += 400_000;

        assertThat(rounds.getSyncDelayNanos(0)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"200, 400", "1000, 1000", "3000, 400"})
    void delaysSyncUntilRoundsOfPeersHaveArrived(int arrivalMicros, int expectedDelayMicros) {
        runUntilPaced();

        nowNanos += PERIOD_NANOS - getPhaseNanos() + arrivalMicros * 1_000L;
        for (int count = 0; count < 100; count++) {
            rounds.recordPeerRound();
        }

        nowNanos += PERIOD_NANOS - getPhaseNanos();
        assertThat(rounds.getSyncDelayNanos(0)).isCloseTo(expectedDelayMicros * 1_000L, within(20_000L));
    }

    @ParameterizedTest
    @CsvSource({"4000, 0, 0", "8194, 0, 2000", "8194, 1500, 500", "8194, 3000, 0", "50000, 1000, 3194"})
    void spacesSyncsOnlyWhileCommitsTakeLongerThanPeriod(
            int latencyMicros, int elapsedMicros, int expectedDelayMicros) {
        runUntilPaced();

        for (int count = 0; count < 1_000; count++) {
            rounds.recordFollowerLatency(latencyMicros * 1_000L);
        }

        nowNanos += PERIOD_NANOS / 2 - getPhaseNanos();
        assertThat(rounds.getSyncDelayNanos(elapsedMicros * 1_000L))
                .isCloseTo(expectedDelayMicros * 1_000L, within(1_000L));
    }

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000_000_123L, 3_600_000_000_123L})
    void delaysRoundByAtMostOnePeriodWhenWallClockSteps(long stepNanos) {
        runUntilPaced();

        wallOffsetNanos += stepNanos;

        for (int turn = 0; turn < 3 * TURNS_PER_TICK; turn++) {
            runTurns(1, 1, 12);
            if (roundCount == 0) {
                assertThat(rounds.getNextRoundNanos()).isBetween(nowNanos, nowNanos + PERIOD_NANOS);
            }
        }
    }

    @Test
    void stopsPacingWhenTurnsAreLong() {
        runUntilPaced();

        for (int turn = 0; turn < 10; turn++) {
            scheduler.recordTurn(PERIOD_NANOS);
        }
        runTurns(TURNS_PER_TICK, 1, 12);

        assertThat(roundCount).isEqualTo(TURNS_PER_TICK);
    }

    @Test
    void becomesIdleSoonAfterLoadEnds() {
        runTurns(3 * TURNS_PER_SECOND, 100, 2);
        assertThat(rounds.isBusy()).isTrue();

        runTurns(TURNS_PER_SECOND / 4, 0, 0);

        assertThat(rounds.isBusy()).isFalse();
        assertThat(rounds.isPaced()).isFalse();
    }

    @Test
    void sendsSpareWorkEarlyAtByteLimit() {
        runTurns(TURNS_PER_TICK + 1, 1, 0);
        rounds.recordSpareBytes(RoundSchedule.MAX_SPARE_BYTES - 1);
        runTurns(1, 0, 0);
        assertThat(spareRoundCount).isZero();

        rounds.recordSpareBytes(1);
        runTurns(2, 0, 0);

        assertThat(spareRoundCount).isEqualTo(1);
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

    /** Ends after the probe's slots, so that the next 300 ms are paced. */
    private void runUntilPaced() {
        runTurns(4 * TURNS_PER_SECOND, 1, 12);
        while (rounds.isPaced()) {
            runTurns(1, 1, 12);
        }
        while (!rounds.isPaced()) {
            runTurns(1, 1, 12);
        }
        runTurns(TURNS_PER_TICK, 1, 12);
    }

    private long getPhaseNanos() {
        return (nowNanos + wallOffsetNanos) % PERIOD_NANOS;
    }

    private void runTurns(int turnCount, int requestsPerTurn, int awaitedGroupCount) {
        roundCount = 0;
        deferredRoundCount = 0;
        spareRoundCount = 0;
        for (int turn = 0; turn < turnCount; turn++) {
            nowNanos += TURN_NANOS;
            if (nowNanos % (TURNS_PER_TICK * TURN_NANOS) == 0) {
                scheduler.tick();
                rounds.recordWallClock(nowNanos + wallOffsetNanos);
            }
            for (int request = 0; request < requestsPerTurn; request++) {
                rounds.requestRound();
            }
            scheduler.runTasks();
            roundCount += rounds.isRoundDue() ? 1 : 0;
            deferredRoundCount += rounds.isDeferredWorkDue() ? 1 : 0;
            spareRoundCount += rounds.isSpareWorkDue() ? 1 : 0;
            rounds.endTurn(awaitedGroupCount);
        }
    }
}
