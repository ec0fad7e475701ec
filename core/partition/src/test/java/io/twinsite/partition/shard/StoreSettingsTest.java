package io.twinsite.partition.shard;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StoreSettingsTest {
    @Test
    void replacesOnlyTheNamedComponents() {
        var settings = new StoreSettings(ofSeconds(1), ofSeconds(2), ofSeconds(3), 6, 4, 5, 7, 8, 9);

        assertThat(settings.withRetentions(ofSeconds(10), null))
                .isEqualTo(new StoreSettings(ofSeconds(10), null, ofSeconds(3), 6, 4, 5, 7, 8, 9));
        assertThat(settings.withMemoryBudgets(40, 70).withEntryFragmentBytes(90))
                .isEqualTo(new StoreSettings(ofSeconds(1), ofSeconds(2), ofSeconds(3), 6, 40, 5, 70, 8, 90));
        assertThat(settings.withClockSkewBound(ofSeconds(30)).withBacklogBudget(80))
                .isEqualTo(new StoreSettings(ofSeconds(1), ofSeconds(2), ofSeconds(30), 6, 4, 5, 7, 80, 9));
    }
}
