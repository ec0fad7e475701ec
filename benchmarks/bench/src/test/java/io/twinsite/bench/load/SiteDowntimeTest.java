package io.twinsite.bench.load;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SiteDowntimeTest {
    private static final int PARTITION = 7;

    private final SiteDowntime downtime = new SiteDowntime();

    /** The site is down from second 100 to second 130. */
    @ParameterizedTest
    @CsvSource({"95, 44, 9", "95, 46, 11", "110, 31, 11", "85, 46, 46", "80, 15, 15", "135, 12, 12", "110, 5, 0"})
    void countsDelayFromReturnUnlessWriteWasAlreadyLate(long dueSeconds, long delaySeconds, long expectedSeconds) {
        downtime.recordSample(SECONDS.toNanos(100), 1, 3);
        downtime.recordSample(SECONDS.toNanos(110), 0, 3);
        downtime.recordSample(SECONDS.toNanos(130), 2, 3);

        assertThat(computeCountedSeconds(dueSeconds, delaySeconds)).isEqualTo(expectedSeconds);
    }

    @Test
    void countsNothingWhileSiteIsDown() {
        downtime.recordSample(SECONDS.toNanos(100), 0, 3);

        assertThat(computeCountedSeconds(95, 60)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"2, 3", "2, 48", "1, 1"})
    void exemptsNothingWhileMajorityIsPossible(int connectedNodeCount, int nodeCount) {
        downtime.recordSample(SECONDS.toNanos(100), connectedNodeCount, nodeCount);

        assertThat(computeCountedSeconds(95, 60)).isEqualTo(60);
    }

    @Test
    void exemptsOnlyPartitionsWithoutMajorityUntilLastNodeReturns() {
        downtime.recordSample(SECONDS.toNanos(101), 1, 3);
        downtime.recordSample(SECONDS.toNanos(102), 2, 3);
        downtime.recordLostMajority(SECONDS.toNanos(100), Set.of(PARTITION));
        downtime.recordSample(SECONDS.toNanos(110), 2, 3);
        downtime.recordSample(SECONDS.toNanos(130), 3, 3);
        downtime.recordSample(SECONDS.toNanos(135), 3, 3);

        assertThat(computeCountedSeconds(105, 36)).isEqualTo(11);
        assertThat(computeCountedSeconds(85, 50)).isEqualTo(50);
        assertThat(downtime.computeCountedDelay(PARTITION + 1, SECONDS.toNanos(105), SECONDS.toNanos(36)))
                .isEqualTo(SECONDS.toNanos(36));
    }

    private long computeCountedSeconds(long dueSeconds, long delaySeconds) {
        return downtime.computeCountedDelay(PARTITION, SECONDS.toNanos(dueSeconds), SECONDS.toNanos(delaySeconds))
                / SECONDS.toNanos(1);
    }
}
