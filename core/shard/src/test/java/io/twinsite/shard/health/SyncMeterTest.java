package io.twinsite.shard.health;

import static io.twinsite.shard.health.SyncMeter.Source.LOG;
import static io.twinsite.shard.health.SyncMeter.Source.PROBE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SyncMeterTest {
    private final SyncMeter meter = new SyncMeter();

    @Test
    void burstOfFastSyncsDoesNotHideThrottledOne() {
        for (long startNanos = 0; startNanos < 10; startNanos++) {
            recordSync(startNanos, startNanos + 1);
        }
        recordSync(10, 100);

        assertThat(meter.takeSampleNanos(100)).isEqualTo(81);
    }

    @Test
    void unfinishedSyncCountsWithItsAge() {
        meter.recordStart(PROBE, 0);
        recordSync(498, 499);

        assertThat(meter.takeSampleNanos(500)).isEqualTo(500);
        assertThat(meter.isProbeDue(TimeUnit.SECONDS.toNanos(5))).isFalse();
    }

    private void recordSync(long startNanos, long endNanos) {
        meter.recordStart(LOG, startNanos);
        meter.recordEnd(LOG, endNanos);
    }
}
