package io.twinsite.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.LatencyHistogram;
import io.twinsite.raft.flow.LoadMeter;
import io.twinsite.raft.flow.LoadPolicy;
import io.twinsite.raft.link.ShardLoad;
import io.twinsite.scheduler.PressureLevel;
import io.twinsite.scheduler.PressureSource;
import io.twinsite.scheduler.ShardScheduler;
import io.twinsite.scheduler.WorkClass;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class LoadPolicyTest {
    private static final int PUNCTUAL_TICK_MILLIS = 10;
    private static final int LATE_TICK_MILLIS = 100;
    private static final int HALF_BUSY_TURN_MILLIS = 5;

    private long nowMillis;
    private int operationsPerTick = 1;
    private final ShardScheduler scheduler = new ShardScheduler(() -> MILLISECONDS.toNanos(nowMillis));
    private final LatencyHistogram admissionDelays = new LatencyHistogram();
    private final LoadMeter meter = new LoadMeter(scheduler, () -> admissionDelays, 0);
    private final LoadPolicy policy = new LoadPolicy(meter);

    @Test
    void ignoresOneLongPause() {
        runBusyTicks(1, 5_000);

        assertThat(policy.isOverloaded()).isFalse();
    }

    @Test
    void countsRefusalsAsOverloadAlthoughQueueIsShort() {
        runBusyTicks(100, PUNCTUAL_TICK_MILLIS);
        assertThat(policy.isOverloaded()).isFalse();

        scheduler.getPressure().setSource(PressureSource.THREAD, () -> PressureLevel.HIGH);
        runBusyTicks(60, PUNCTUAL_TICK_MILLIS);

        assertThat(policy.isOverloaded()).isTrue();
        assertThat(policy.canShedTo(ShardLoad.IDLE, 0.1)).isTrue();
    }

    @Test
    void averagesDelayOverExpiredRequests() {
        for (int count = 0; count < 1_000; count++) {
            admissionDelays.recordNanos(MILLISECONDS.toNanos(1_200));
        }

        runBusyTicks(10, PUNCTUAL_TICK_MILLIS);

        assertThat(policy.getLoad().delayMillis()).isEqualTo(1_200);
    }

    @Test
    void declinesLongerAfterEachRelapseOfShedding() {
        runBusyTicks(6, LATE_TICK_MILLIS);
        assertThat(measureDeclineSeconds()).isEqualTo(3);

        var declineSeconds = new ArrayList<Long>();
        for (int round = 0; round < 4; round++) {
            runBusyTicks(6, LATE_TICK_MILLIS);
            policy.recordShedding(nowMillis);
            declineSeconds.add(measureDeclineSeconds());
        }

        assertThat(declineSeconds).containsExactly(10L, 20L, 40L, 40L);
    }

    @Test
    void relievesOverloadedPeerWhileItStillDeclinesReturns() {
        policy.recordShedding(nowMillis);
        runBusyTicks(1_100, PUNCTUAL_TICK_MILLIS);
        policy.recordShedding(nowMillis);

        runBusyTicks(1_100, PUNCTUAL_TICK_MILLIS);

        assertThat(policy.getLoad().acceptsLoad()).isTrue();
        assertThat(policy.getLoad().acceptsReturns()).isFalse();
    }

    @Test
    void takesLoadWhileBusyUnlessRecentlyOverloaded() {
        runBusyTicks(100, PUNCTUAL_TICK_MILLIS);
        assertAcceptance(/* acceptsLoad= */ true, /* acceptsReturns= */ true);

        runBusyTicks(6, LATE_TICK_MILLIS);
        runBusyTicks(5_900, PUNCTUAL_TICK_MILLIS);
        assertAcceptance(/* acceptsLoad= */ false, /* acceptsReturns= */ false);

        runBusyTicks(24_000, PUNCTUAL_TICK_MILLIS);
        assertAcceptance(/* acceptsLoad= */ true, /* acceptsReturns= */ false);

        runBusyTicks(500, PUNCTUAL_TICK_MILLIS);
        assertAcceptance(/* acceptsLoad= */ true, /* acceptsReturns= */ true);
    }

    @Test
    void relievesPeerDuringDipInLoadButTakesReturnsOnlyAfterLongerOne() {
        runBusyTicks(6, LATE_TICK_MILLIS);
        runBusyTicks(1_000, PUNCTUAL_TICK_MILLIS);

        runTicks(100, PUNCTUAL_TICK_MILLIS, HALF_BUSY_TURN_MILLIS);
        assertAcceptance(/* acceptsLoad= */ true, /* acceptsReturns= */ false);

        runTicks(300, PUNCTUAL_TICK_MILLIS, HALF_BUSY_TURN_MILLIS);
        assertAcceptance(/* acceptsLoad= */ true, /* acceptsReturns= */ true);
    }

    @Test
    void takesReturnWhileBusyOnlyAsFollower() {
        runBusyTicks(6, LATE_TICK_MILLIS);

        operationsPerTick = 0;
        runBusyTicks(500, PUNCTUAL_TICK_MILLIS);

        assertThat(policy.getLoad().acceptsReturns()).isTrue();
    }

    @Test
    void declinesReturnsOnlyDuringFirstCatchUp() {
        for (int second = 0; second < 60; second++) {
            policy.recordCatchUp(nowMillis);
            runBusyTicks(100, PUNCTUAL_TICK_MILLIS);
            assertAcceptance(/* acceptsLoad= */ true, /* acceptsReturns= */ false);
        }
        assertThat(measureDeclineSeconds()).isEqualTo(1);

        policy.recordCatchUp(nowMillis);
        runBusyTicks(10, PUNCTUAL_TICK_MILLIS);

        assertAcceptance(/* acceptsLoad= */ true, /* acceptsReturns= */ true);
    }

    private void assertAcceptance(boolean acceptsLoad, boolean acceptsReturns) {
        assertThat(policy.getLoad().acceptsLoad()).as("acceptsLoad").isEqualTo(acceptsLoad);
        assertThat(policy.getLoad().acceptsReturns()).as("acceptsReturns").isEqualTo(acceptsReturns);
    }

    private long measureDeclineSeconds() {
        long startMillis = nowMillis;
        while (!policy.getLoad().acceptsReturns()) {
            runTicks(1, PUNCTUAL_TICK_MILLIS, HALF_BUSY_TURN_MILLIS);
        }
        return MILLISECONDS.toSeconds(nowMillis - startMillis);
    }

    private void runBusyTicks(int tickCount, long intervalMillis) {
        runTicks(tickCount, intervalMillis, intervalMillis);
    }

    private void runTicks(int tickCount, long intervalMillis, long turnMillis) {
        for (int tick = 0; tick < tickCount; tick++) {
            nowMillis += intervalMillis;
            scheduler.recordTurn(MILLISECONDS.toNanos(turnMillis));
            scheduler.getQueue(WorkClass.CLIENT).consumeItems(operationsPerTick);
            if (meter.recordTick(MILLISECONDS.toNanos(nowMillis))) {
                policy.recordSample(nowMillis, 1, true);
            }
        }
    }
}
