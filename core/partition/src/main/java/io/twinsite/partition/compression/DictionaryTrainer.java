package io.twinsite.partition.compression;

import com.github.luben.zstd.Zstd;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Trains a dictionary, and accepts it only if it does clearly better on samples that it was not trained on. */
final class DictionaryTrainer {
    private static final double TRAINING_FRACTION = 0.75;
    /** Every partition stores each accepted dictionary while a body uses it, so a small gain does not justify one. */
    private static final double MAX_RELATIVE_SIZE = 0.9;
    /** A small dictionary has shorter match offsets, so it wins on documents with little structure. */
    private static final int SMALL_CANDIDATE_DIVISOR = 8;

    private DictionaryTrainer() {}

    /** Returns a dictionary that beats {@code current}, or no compression if that is null; otherwise returns null. */
    static byte @Nullable [] trainBetterDictionary(
            List<BodySample> samples, Instant sampleTime, int maxBytes, @Nullable BodyDictionary current) {
        int trainingCount = (int) (samples.size() * TRAINING_FRACTION);
        byte[][] trainingSamples = SampleRedactor.redactSamples(samples.subList(0, trainingCount));
        var testSamples = samples.subList(trainingCount, samples.size()).stream()
                .map(BodySample::body)
                .toList();
        double bestStoredBytes = MAX_RELATIVE_SIZE * measureStoredBytes(testSamples, current);
        byte[] bestDictionary = null;
        for (int dictionaryBytes : new int[] {maxBytes / SMALL_CANDIDATE_DIVISOR, maxBytes}) {
            byte[] buffer = new byte[dictionaryBytes];
            long result = Zstd.trainFromBuffer(trainingSamples, buffer, false, BodyCompressor.ZSTD_LEVEL);
            if (Zstd.isError(result)) {
                // zstd reports samples from which no dictionary of this size can be built as an error.
                continue;
            }
            BodyDictionary.setSampleTime(buffer, sampleTime);
            try (var candidate = new BodyDictionary(Arrays.copyOf(buffer, (int) result))) {
                int storedBytes = measureStoredBytes(testSamples, candidate);
                if (storedBytes < bestStoredBytes) {
                    bestStoredBytes = storedBytes;
                    bestDictionary = candidate.getBytes();
                }
            }
        }
        return bestDictionary;
    }

    private static int measureStoredBytes(List<byte[]> bodies, @Nullable BodyDictionary dictionary) {
        try (var compressor = new BodyCompressor()) {
            return bodies.stream()
                    .mapToInt(body -> dictionary == null
                            ? body.length
                            : Math.min(body.length, compressor.compressBody(body, 0, body.length, dictionary)))
                    .sum();
        }
    }
}
