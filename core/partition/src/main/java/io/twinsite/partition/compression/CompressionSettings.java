package io.twinsite.partition.compression;

import java.time.Duration;

/**
 * The tuning of body compression. See journal/body-compression.md.
 *
 * @param dictionaryBytes the maximum size of a trained dictionary
 * @param sampleBytes the amount of bodies from which one is trained
 * @param reviewInterval the time between checks of whether a new dictionary would compress better, and the
 *     minimum between searches for unused ones
 */
public record CompressionSettings(int dictionaryBytes, int sampleBytes, Duration reviewInterval) {
    public static final CompressionSettings DEFAULTS =
            new CompressionSettings(16 << 10, 1 << 20, Duration.ofMinutes(5));
}
