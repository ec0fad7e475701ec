package io.twinsite.shard.health;

import java.util.Arrays;

/** The median of the last {@link #SAMPLE_COUNT} samples, which are initially 0. */
final class MovingMedian {
    static final int SAMPLE_COUNT = 7;

    private final long[] samples = new long[SAMPLE_COUNT];
    private int nextIndex;

    void addSample(long sample) {
        samples[nextIndex] = sample;
        nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
    }

    long computeMedian() {
        long[] sorted = samples.clone();
        Arrays.sort(sorted);
        return sorted[SAMPLE_COUNT / 2];
    }
}
