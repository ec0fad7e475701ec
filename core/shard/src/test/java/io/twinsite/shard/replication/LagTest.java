package io.twinsite.shard.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.replicator.api.ReplicatorSettings;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LagTest {
    private final PartitionPair pair = new PartitionPair(1, PartitionPair.STORE_SETTINGS, ReplicatorSettings.DEFAULTS);

    @ParameterizedTest
    @ValueSource(ints = {-300, 300})
    void ignoresClockStepBeforeAndAfterFailover(int stepSeconds) {
        pair.advanceTime(Duration.ofSeconds(2));
        pair.setLinkStalled(true);
        pair.east.writeDocument("pallet", "1");
        pair.advanceTime(Duration.ofMillis(500));

        pair.east.clockOffsetNanos = Duration.ofSeconds(stepSeconds).toNanos();
        assertThat(pair.east.getLagMillis()).isBetween(300L, 500L);

        pair.east.failOver();
        pair.advanceTime(Duration.ofSeconds(5));
        assertThat(pair.east.getLagMillis()).isBetween(5_000L, 5_500L);
    }
}
