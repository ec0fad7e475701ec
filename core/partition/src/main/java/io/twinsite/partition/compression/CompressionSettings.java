package io.twinsite.partition.compression;

import java.time.Duration;

/**
 * The tuning of body compression. See journal/body-compression.md.
 *
 * @param dictionaryBytes the maximum size of a trained dictionary
 * @param sampleBytes the amount of bodies from which one is trained
 * @param reviewInterval the time between checks of whether a new dictionary would compress better, and the
 *     minimum between searches for unused ones
 * @param dictionaryLifetime the age at which the bodies that use a dictionary are encoded again, so that it can be
 *     removed. See journal/dictionary-secrets.md
 */
public record CompressionSettings(
        int dictionaryBytes, int sampleBytes, Duration reviewInterval, Duration dictionaryLifetime) {
    public static final CompressionSettings DEFAULTS =
            new CompressionSettings(16 << 10, 1 << 20, Duration.ofMinutes(5), Duration.ofDays(30));

    /** Returns the age from which a node replaces its dictionary even without a gain. */
    Duration getRenewalAge() {
        return dictionaryLifetime.dividedBy(2);
    }

    /** Returns the age from which a dictionary gets no new bodies. */
    Duration getRetirementAge() {
        return dictionaryLifetime.multipliedBy(3).dividedBy(4);
    }
}
