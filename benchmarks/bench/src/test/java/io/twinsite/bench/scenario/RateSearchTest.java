package io.twinsite.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RateSearchTest {
    @ParameterizedTest
    @ValueSource(longs = {300, 4_000, 123_456})
    void findsCapacityWithinTenPercent(long capacity) {
        assertThat(RateSearch.findHighestRate(rate -> rate <= capacity)).isBetween(capacity * 9 / 10, capacity);
    }

    @Test
    void toleratesOneFailedTrialAtEachRate() {
        var triedRates = new HashSet<Long>();

        assertThat(RateSearch.findHighestRate(rate -> !triedRates.add(rate) && rate <= 64_000))
                .isEqualTo(64_000);
    }

    @Test
    void endsWhenNoTrialPasses() {
        assertThat(RateSearch.findHighestRate(_ -> false)).isEqualTo(RateSearch.MIN_RATE);
    }
}
