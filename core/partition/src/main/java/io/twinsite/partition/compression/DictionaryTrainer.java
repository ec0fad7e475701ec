package io.twinsite.partition.compression;

import com.github.luben.zstd.Zstd;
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

    /** The offset of zstd's own 32-bit dictionary ID, which the frames omit (RFC 8878, section 5). */
    private static final int ZSTD_ID_OFFSET = 4;
    /** Marks a dictionary of redacted samples. zstd's trainer assigns no ID below 32,768. */
    private static final byte[] REDACTED_ZSTD_ID = {1, 0, 0, 0};

    private DictionaryTrainer() {}

    static boolean isRedacted(BodyDictionary dictionary) {
        return Arrays.equals(
                dictionary.getBytes(),
                ZSTD_ID_OFFSET,
                ZSTD_ID_OFFSET + REDACTED_ZSTD_ID.length,
                REDACTED_ZSTD_ID,
                0,
                REDACTED_ZSTD_ID.length);
    }

    /** Returns a dictionary that beats {@code current}, or no compression if that is null; otherwise returns null. */
    static byte @Nullable [] trainBetterDictionary(
            List<BodySample> samples, int maxBytes, @Nullable BodyDictionary current) {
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
            System.arraycopy(REDACTED_ZSTD_ID, 0, buffer, ZSTD_ID_OFFSET, REDACTED_ZSTD_ID.length);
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
