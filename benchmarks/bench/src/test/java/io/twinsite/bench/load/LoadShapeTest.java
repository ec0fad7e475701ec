package io.twinsite.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LoadShapeTest {
    @Test
    void surgeMultipliesRateOnlyInItsPeriod() {
        LoadShape shape = LoadShape.ofRate(100)
                .setWarmup(Duration.ofSeconds(1))
                .setSurge(Duration.ofSeconds(1), Duration.ofSeconds(2), 4);

        assertThat(LongStream.of(200, 600, 1_000, 1_100)
                        .map(shape::computeSendOffsetNanos)
                        .map(TimeUnit.NANOSECONDS::toMillis))
                .containsExactly(2_000L, 3_000L, 4_000L, 5_000L);
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 0", "0, 3000, 3", "10, 0, 0", "10, 1250, 5", "10, 5000, 10", "10, 8000, 13"})
    void reachesFullRateAtEndOfRamp(int rampSeconds, long writeIndex, int expectedSeconds) {
        var shape = LoadShape.ofRate(1000).setRamp(Duration.ofSeconds(rampSeconds));

        assertThat(Duration.ofNanos(shape.computeSendOffsetNanos(writeIndex))).hasSeconds(expectedSeconds);
    }
}
