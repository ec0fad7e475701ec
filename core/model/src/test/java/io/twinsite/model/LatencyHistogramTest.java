package io.twinsite.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LatencyHistogramTest {
    @Test
    void countsEachDurationInFirstBucketWhoseBoundIsNotLower() {
        var histogram = new LatencyHistogram();

        histogram.recordNanos(0);
        histogram.recordNanos(Duration.ofMillis(8).toNanos());
        histogram.recordNanos(Duration.ofMillis(10).toNanos());
        histogram.recordNanos(Duration.ofMillis(10).toNanos() + 1);
        histogram.recordNanos(Duration.ofMinutes(1).toNanos());

        var countsByBound = new TreeMap<Double, Long>();
        for (int bucket = 0; bucket < LatencyHistogram.BUCKET_COUNT; bucket++) {
            if (histogram.getCount(bucket) > 0) {
                countsByBound.put(LatencyHistogram.getUpperBoundSeconds(bucket), histogram.getCount(bucket));
            }
        }
        assertThat(countsByBound).isEqualTo(Map.of(15e-6, 1L, 0.01, 2L, 0.015, 1L, Double.POSITIVE_INFINITY, 1L));
        assertThat(histogram.getSumSeconds()).isEqualTo(60.028000001);
    }
}
