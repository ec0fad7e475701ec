package io.twinsite.bench.workload;

import io.twinsite.model.Limits;
import java.util.random.RandomGenerator;

/**
 * The distribution of document sizes.
 *
 * @param isMixed whether sizes are log-normal (98% of them between 0.2 and 3.4 times the mean) or all equal
 */
public record BodySize(long meanBytes, boolean isMixed) {
    public static final int MIN_BYTES = 100;
    public static final BodySize STANDARD = new BodySize(1_000, true);

    private static final double SIGMA = 0.6;

    public BodySize {
        if (meanBytes < MIN_BYTES || meanBytes > Limits.MAX_BODY_BYTES) {
            throw new IllegalArgumentException("body size must be in [%d, %d] bytes: body_size=%d"
                    .formatted(MIN_BYTES, Limits.MAX_BODY_BYTES, meanBytes));
        }
    }

    int sampleBytes(RandomGenerator random) {
        double factor = isMixed ? Math.exp(SIGMA * random.nextGaussian() - SIGMA * SIGMA / 2) : 1;
        return Math.clamp(Math.round(meanBytes * factor), MIN_BYTES, Limits.MAX_BODY_BYTES);
    }
}
