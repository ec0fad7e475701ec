package io.twinsite.bench.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReplicationProbeTest {
    @Test
    @SuppressWarnings("NullAway") // The probe sends no read.
    void excludesDowntimeAndFailedReadsFromIntervalBetweenReads() {
        var downtime = new SiteDowntime();
        downtime.recordSample(SECONDS.toNanos(1), 0, 3);
        downtime.recordSample(SECONDS.toNanos(52), 3, 3);
        var probe = new ReplicationProbe(
                null, null, 0, elapsed -> downtime.computeCountedDelay(0, 0, elapsed), _ -> false, _ -> {});

        assertThat(probe.computeIntervalNanos(SECONDS.toNanos(56), 0)).isEqualTo(SECONDS.toNanos(4) / 8);
        assertThat(probe.computeIntervalNanos(SECONDS.toNanos(56), SECONDS.toNanos(10)))
                .isEqualTo(MILLISECONDS.toNanos(1));
    }
}
