package io.twinsite.partition.compression;

import io.twinsite.model.ContentView;
import io.twinsite.model.Key;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A node's dictionaries in memory, shared by all its partitions, and the one with which its leaders should compress.
 * Thread-safe. It is only a cache: each partition stores the dictionaries that its bodies need.
 */
public final class DictionaryRegistry implements AutoCloseable {
    private final CompressionSettings settings;
    private final BodySampler sampler;
    private final Map<Long, BodyDictionary> dictionariesById = new ConcurrentHashMap<>();
    private final ConcurrentLinkedQueue<BodyCompressor> compressors = new ConcurrentLinkedQueue<>();
    private final AtomicReference<@Nullable BodyDictionary> preferredDictionary = new AtomicReference<>();

    /** {@code trainingExecutor} gets up to 1 s of work per review interval, so it must not be a shard's thread. */
    public DictionaryRegistry(CompressionSettings settings, Executor trainingExecutor) {
        this.settings = settings;
        this.sampler = new BodySampler(settings, samples -> trainingExecutor.execute(() -> reviewSamples(samples)));
    }

    /** Returns a compressor for one thread, which is closed with this registry. */
    public BodyCompressor createCompressor() {
        var compressor = new BodyCompressor();
        compressors.add(compressor);
        return compressor;
    }

    public BodyDictionary registerDictionary(byte[] bytes) {
        return dictionariesById.computeIfAbsent(BodyDictionary.computeId(bytes), _ -> new BodyDictionary(bytes));
    }

    @Nullable
    BodyDictionary findDictionary(long id) {
        return dictionariesById.get(id);
    }

    public @Nullable BodyDictionary getPreferredDictionary() {
        return preferredDictionary.get();
    }

    /**
     * Prefers a stored dictionary if the node has none, so that a restart does not add an equivalent one. One of an earlier
     * release may hold the values of single documents, so it gets no new bodies.
     */
    public void adoptDictionary(BodyDictionary dictionary) {
        if (DictionaryTrainer.isRedacted(dictionary)) {
            preferredDictionary.compareAndSet(null, dictionary);
        }
    }

    public Duration getReviewInterval() {
        return settings.reviewInterval();
    }

    public void offerSample(Key key, ContentView content, long monotonicNanos) {
        sampler.offerBody(key, content, monotonicNanos);
    }

    /** Frees the native memory. The shards and the training executor must have stopped. */
    @Override
    public void close() {
        compressors.forEach(BodyCompressor::close);
        dictionariesById.values().forEach(BodyDictionary::close);
    }

    private void reviewSamples(List<BodySample> samples) {
        byte[] bytes =
                DictionaryTrainer.trainBetterDictionary(samples, settings.dictionaryBytes(), getPreferredDictionary());
        if (bytes != null) {
            preferredDictionary.set(registerDictionary(bytes));
        }
    }
}
