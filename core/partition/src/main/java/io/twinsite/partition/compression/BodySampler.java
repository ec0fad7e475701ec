package io.twinsite.partition.compression;

import io.twinsite.model.ContentView;
import io.twinsite.model.Key;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/** Collects one set of sample bodies per review interval, from any thread. Between sets it costs one volatile read. */
final class BodySampler {
    /** Long bodies are truncated, so that a set has at least this many samples. */
    private static final int MIN_SAMPLE_COUNT = 64;

    private final CompressionSettings settings;
    private final BiConsumer<List<BodySample>, Instant> sampleConsumer;
    private final List<BodySample> samples = new ArrayList<>();
    private int sampleBytes;
    private Instant firstSampleTime = Instant.EPOCH;
    private volatile long nextSetNanos;

    /** {@code sampleConsumer} receives each set, and the time of its first sample. */
    BodySampler(CompressionSettings settings, BiConsumer<List<BodySample>, Instant> sampleConsumer) {
        this.settings = settings;
        this.sampleConsumer = sampleConsumer;
    }

    void offerBody(Key key, ContentView content, long monotonicNanos, Instant now) {
        if (monotonicNanos >= nextSetNanos) {
            int offset = content.getBodyOffset();
            int length = Math.min(content.getBodyBytes(), settings.sampleBytes() / MIN_SAMPLE_COUNT);
            addSample(
                    new BodySample(key, Arrays.copyOfRange(content.getBodyBuffer(), offset, offset + length)),
                    monotonicNanos,
                    now);
        }
    }

    private synchronized void addSample(BodySample sample, long monotonicNanos, Instant now) {
        // A dictionary is as old as its first sample, so older ones would yield one that is already due for renewal.
        if (samples.isEmpty() || firstSampleTime.until(now).abs().compareTo(settings.getRenewalAge()) >= 0) {
            clearSamples();
            firstSampleTime = now;
        }
        samples.add(sample);
        sampleBytes += sample.body().length;
        if (sampleBytes >= settings.sampleBytes()) {
            nextSetNanos = monotonicNanos + settings.reviewInterval().toNanos();
            sampleConsumer.accept(List.copyOf(samples), firstSampleTime);
            clearSamples();
        }
    }

    private void clearSamples() {
        samples.clear();
        sampleBytes = 0;
    }
}
