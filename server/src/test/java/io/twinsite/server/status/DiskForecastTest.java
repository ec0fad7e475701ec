package io.twinsite.server.status;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DiskForecastTest {
    private final DiskForecast forecast = new DiskForecast();
    private long nowNanos;
    private long freeBytes = 1_000_000;

    @Test
    void extrapolatesSlowGrowthOnlyFromLongestWindow() {
        consumeSpace(10, 1000);
        assertThat(forecast.estimateSecondsUntilFull()).isNull();

        consumeSpace(10, 9000);
        assertThat(forecast.estimateSecondsUntilFull()).isEqualTo(90_000);
    }

    @Test
    void noticesBurstAfterIdleHours() {
        consumeSpace(0, 10_000);
        assertThat(forecast.estimateSecondsUntilFull()).isNull();

        consumeSpace(10_000, 30);
        assertThat(forecast.estimateSecondsUntilFull()).isEqualTo(70);
    }

    private void consumeSpace(long bytesPerSecond, int durationSeconds) {
        for (int second = 0; second < durationSeconds; second++) {
            nowNanos += 1_000_000_000;
            freeBytes -= bytesPerSecond;
            forecast.recordSample(nowNanos, freeBytes);
        }
    }
}
