package io.twinsite.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadBackRateTest {
    private final ReadBackRate rate = new ReadBackRate();

    @Test
    void fallsToMinimumWhileTicksAreLateAndRecoversWithinOneSecond() {
        assertThat(runTicks(100, 10)).isEqualTo(ReadBackRate.MAX_BYTES_PER_TICK);
        assertThat(runTicks(4, 50)).isEqualTo(ReadBackRate.MIN_BYTES_PER_TICK);
        assertThat(runTicks(100, 50)).isEqualTo(ReadBackRate.MIN_BYTES_PER_TICK);
        assertThat(runTicks(100, 10)).isEqualTo(ReadBackRate.MAX_BYTES_PER_TICK);
    }

    private int runTicks(int tickCount, long elapsedMillis) {
        return IntStream.range(0, tickCount)
                .mapToObj(_ -> rate.adjustBytesPerTick(elapsedMillis))
                .toList()
                .getLast();
    }
}
