package io.twinsite.partition.compression;

import io.twinsite.model.ContentView;
import io.twinsite.model.Key;
import java.time.Duration;
import java.time.Instant;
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
    private volatile Instant now = Instant.EPOCH;

    /** {@code trainingExecutor} gets up to 1 s of work per review interval, so it must not be a shard's thread. */
    public DictionaryRegistry(CompressionSettings settings, Executor trainingExecutor) {
        this.settings = settings;
        this.sampler = new BodySampler(
                settings, (samples, sampleTime) -> trainingExecutor.execute(() -> reviewSamples(samples, sampleTime)));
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

    /** Sets the time by which dictionaries age. Every leader calls it periodically, so that no write reads a clock. */
    public void setWallNanos(long wallNanos) {
        now = Instant.EPOCH.plusNanos(wallNanos);
        preferredDictionary.updateAndGet(dictionary -> dictionary == null || isRetired(dictionary) ? null : dictionary);
    }

    /** Returns whether {@code dictionary} gets no new bodies, because it expires soon or has expired. */
    public boolean isRetired(BodyDictionary dictionary) {
        return dictionary.hasReachedAge(settings.getRetirementAge(), now);
    }

    /** Returns whether the bodies that use {@code dictionary} must be encoded again. */
    public boolean isExpired(BodyDictionary dictionary) {
        return dictionary.hasReachedAge(settings.dictionaryLifetime(), now);
    }

    /** Prefers a stored dictionary if the node has none, so that a restart does not add an equivalent one. */
    public void adoptDictionary(BodyDictionary dictionary) {
        if (!isRetired(dictionary)) {
            preferredDictionary.compareAndSet(null, dictionary);
        }
    }

    public Duration getReviewInterval() {
        return settings.reviewInterval();
    }

    public void offerSample(Key key, ContentView content, long monotonicNanos) {
        sampler.offerBody(key, content, monotonicNanos, now);
    }

    /** Frees the native memory. The shards and the training executor must have stopped. */
    @Override
    public void close() {
        compressors.forEach(BodyCompressor::close);
        dictionariesById.values().forEach(BodyDictionary::close);
    }

    private void reviewSamples(List<BodySample> samples, Instant sampleTime) {
        BodyDictionary current = getPreferredDictionary();
        boolean isRenewalDue = current == null || current.hasReachedAge(settings.getRenewalAge(), now);
        byte[] bytes = DictionaryTrainer.trainBetterDictionary(
                samples, sampleTime, settings.dictionaryBytes(), isRenewalDue ? null : current);
        if (bytes != null) {
            preferredDictionary.set(registerDictionary(bytes));
        }
    }
}
