package io.twinsite.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LoadShapeTest {
    @ParameterizedTest
    @CsvSource({"0, 0, 0", "0, 3000, 3", "10, 0, 0", "10, 1250, 5", "10, 5000, 10", "10, 8000, 13"})
    void reachesFullRateAtEndOfRamp(int rampSeconds, long writeIndex, int expectedSeconds) {
        var shape = LoadShape.ofRate(1000).setRamp(Duration.ofSeconds(rampSeconds));

        assertThat(Duration.ofNanos(shape.computeSendOffsetNanos(writeIndex))).hasSeconds(expectedSeconds);
    }
}
