package io.twinsite.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.twinsite.storage.EngineClock;
import java.util.Collections;
import java.util.PriorityQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskLimiterTest implements EngineClock {
    private static final long STEP_NANOS = 1_000_000;
    private static final int STEP_COUNT = 1_000;

    private final PriorityQueue<Long> stepEndNanos = new PriorityQueue<>();
    private final DiskLimiter limiter = new DiskLimiter(this);
    private long nowNanos;

    @ParameterizedTest
    @CsvSource({"1, 0.11", "2, 0.22", "4, 0.33", "16, 0.33"})
    void boundsDiskTimeOfAnyNumberOfThreads(int threadCount, double expectedBusyFraction) {
        stepEndNanos.addAll(Collections.nCopies(threadCount, STEP_NANOS));

        for (int step = 0; step < STEP_COUNT; step++) {
            nowNanos = stepEndNanos.remove();
            limiter.pauseAfterStep(nowNanos - STEP_NANOS);
        }

        assertThat((double) (STEP_COUNT * STEP_NANOS) / (double) nowNanos)
                .isCloseTo(expectedBusyFraction, within(0.01));
    }

    @Test
    void boundsPauseAfterStalledStep() {
        nowNanos = 1_000 * STEP_NANOS;

        limiter.pauseAfterStep(0);

        assertThat(stepEndNanos.remove() - nowNanos).isLessThan(30 * STEP_NANOS);
    }

    @Override
    public long getNanos() {
        return nowNanos;
    }

    @Override
    public void pause(long durationNanos) {
        stepEndNanos.add(nowNanos + durationNanos + STEP_NANOS);
    }
}
