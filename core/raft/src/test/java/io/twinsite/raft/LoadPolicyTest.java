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

    private long nowMillis;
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

    private long measureDeclineSeconds() {
        long startMillis = nowMillis;
        while (!policy.getLoad().acceptsReturns()) {
            runBusyTicks(1, PUNCTUAL_TICK_MILLIS);
        }
        return MILLISECONDS.toSeconds(nowMillis - startMillis);
    }

    private void runBusyTicks(int tickCount, long intervalMillis) {
        for (int tick = 0; tick < tickCount; tick++) {
            nowMillis += intervalMillis;
            scheduler.recordTurn(MILLISECONDS.toNanos(intervalMillis));
            scheduler.getQueue(WorkClass.CLIENT).consumeItems(1);
            if (meter.recordTick(MILLISECONDS.toNanos(nowMillis))) {
                policy.recordSample(nowMillis, 1, true);
            }
        }
    }
}
