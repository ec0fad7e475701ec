package io.twinsite.partition.compression;

import io.twinsite.model.ContentView;
import io.twinsite.model.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Collects one set of sample bodies per review interval, from any thread. Between sets it costs one volatile read. */
final class BodySampler {
    /** Long bodies are truncated, so that a set has at least this many samples. */
    private static final int MIN_SAMPLE_COUNT = 64;

    private final CompressionSettings settings;
    private final Consumer<List<BodySample>> sampleConsumer;
    private final List<BodySample> samples = new ArrayList<>();
    private int sampleBytes;
    private volatile long nextSetNanos;

    BodySampler(CompressionSettings settings, Consumer<List<BodySample>> sampleConsumer) {
        this.settings = settings;
        this.sampleConsumer = sampleConsumer;
    }

    void offerBody(Key key, ContentView content, long monotonicNanos) {
        if (monotonicNanos >= nextSetNanos) {
            int offset = content.getBodyOffset();
            int length = Math.min(content.getBodyBytes(), settings.sampleBytes() / MIN_SAMPLE_COUNT);
            addSample(
                    new BodySample(key, Arrays.copyOfRange(content.getBodyBuffer(), offset, offset + length)),
                    monotonicNanos);
        }
    }

    private synchronized void addSample(BodySample sample, long monotonicNanos) {
        samples.add(sample);
        sampleBytes += sample.body().length;
        if (sampleBytes >= settings.sampleBytes()) {
            nextSetNanos = monotonicNanos + settings.reviewInterval().toNanos();
            sampleConsumer.accept(List.copyOf(samples));
            samples.clear();
            sampleBytes = 0;
        }
    }
}
