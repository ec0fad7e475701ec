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
    void backdatesTimestampAboveFloorAndWithinLimit() {
        long timestamp = 1_800_000_000_000_000_000L;
        for (long distance : new long[] {1, 2, 1 << 16, (1 << 16) + 1, 1_000_000_000, timestamp}) {
            long floor = timestamp - distance;

            var version = new Version(HybridClock.backdateTimestamp(timestamp, floor, Long.MAX_VALUE), Site.EAST);

            assertThat(version.timestamp()).isGreaterThan(floor).isLessThanOrEqualTo(timestamp);
            assertThat(version.hasArrivedBy(timestamp - 1)).isFalse();
            assertThat(version.hasArrivedBy(timestamp + HybridClock.MAX_BACKDATING_NANOS))
                    .isTrue();
        }
    }

    @Test
    void backdatesLaterArrivalToHigherTimestamp() {
        assertThat(HybridClock.backdateTimestamp(2_100_000_000, 1_000_000_000, Long.MAX_VALUE))
                .isGreaterThan(HybridClock.backdateTimestamp(2_000_000_000, 1_000_000_000, Long.MAX_VALUE))
                .isLessThan(1_002_000_000);
    }

    @Test
    void boundsOnlyFutureTimestamps() {
        assertThat(HybridClock.isBeyondBound(111, 100, 10)).isTrue();
        assertThat(HybridClock.isBeyondBound(110, 100, 10)).isFalse();
        assertThat(HybridClock.isBeyondBound(1, 100, 10)).isFalse();
    }
}
