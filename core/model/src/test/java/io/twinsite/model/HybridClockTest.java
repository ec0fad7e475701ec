package io.twinsite.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HybridClockTest {
    @Test
    void followsWallTimeWithZeroCounter() {
        assertThat(HybridClock.getNextTimestamp(0x1_0007, 0x5_ABCD)).isEqualTo(0x5_0000);
    }

    @Test
    void incrementsCounterWhileWallTimeStallsOrStepsBackward() {
        assertThat(HybridClock.getNextTimestamp(0x5_0000, 0x5_ABCD)).isEqualTo(0x5_0001);
        assertThat(HybridClock.getNextTimestamp(0x5_FFFF, 0x1_0000)).isEqualTo(0x6_0000);
    }

    @Test
    void boundsOnlyFutureTimestamps() {
        assertThat(HybridClock.isBeyondBound(111, 100, 10)).isTrue();
        assertThat(HybridClock.isBeyondBound(110, 100, 10)).isFalse();
        assertThat(HybridClock.isBeyondBound(1, 100, 10)).isFalse();
    }
}
