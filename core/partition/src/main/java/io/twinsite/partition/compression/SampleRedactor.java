package io.twinsite.partition.compression;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Removes the content that few documents share from training samples, because a dictionary outlives its documents. */
final class SampleRedactor {
    private static final int NGRAM_BYTES = Long.BYTES;
    private static final int MIN_SHARING_KEY_COUNT = 3;
    private static final double MIN_SHARING_KEY_FRACTION = 0.01;

    private SampleRedactor() {}

    /**
     * Returns the bodies, with each byte outside the common n-grams replaced. The replacements have the distribution of
     * the replaced bytes, from which zstd derives the dictionary's entropy tables.
     */
    static byte[][] redactSamples(List<BodySample> samples) {
        long[] commonNgrams = findCommonNgrams(samples);
        byte[][] bodies = samples.stream().map(sample -> sample.body().clone()).toArray(byte[][]::new);
        List<BitSet> rareOffsets = Arrays.stream(bodies)
                .map(body -> findRareOffsets(body, commonNgrams))
                .toList();
        int[] rareBytes = IntStream.range(0, bodies.length)
                .flatMap(index -> rareOffsets.get(index).stream().map(offset -> bodies[index][offset]))
                .sorted()
                .toArray();
        var random = new SplittableRandom(0);
        for (int index = 0; index < bodies.length; index++) {
            byte[] body = bodies[index];
            rareOffsets.get(index).stream()
                    .forEach(offset -> body[offset] = (byte) rareBytes[random.nextInt(rareBytes.length)]);
        }
        return bodies;
    }

    /** Returns the n-grams that occur under enough distinct keys, in ascending order. */
    private static long[] findCommonNgrams(List<BodySample> samples) {
        var samplesByKey = samples.stream().collect(Collectors.groupingBy(BodySample::key));
        int minKeyCount = Math.max(MIN_SHARING_KEY_COUNT, (int) (samplesByKey.size() * MIN_SHARING_KEY_FRACTION));
        long[] ngrams = samplesByKey.values().stream()
                .flatMapToLong(versions -> versions.stream()
                        .flatMapToLong(sample -> streamNgrams(sample.body()))
                        .distinct())
                .sorted()
                .toArray();
        return IntStream.rangeClosed(0, ngrams.length - minKeyCount)
                .filter(index -> ngrams[index] == ngrams[index + minKeyCount - 1])
                .mapToLong(index -> ngrams[index])
                .distinct()
                .toArray();
    }

    private static BitSet findRareOffsets(byte[] body, long[] commonNgrams) {
        var offsets = new BitSet();
        offsets.set(0, body.length);
        long[] ngrams = streamNgrams(body).toArray();
        for (int offset = 0; offset < ngrams.length; offset++) {
            if (Arrays.binarySearch(commonNgrams, ngrams[offset]) >= 0) {
                offsets.clear(offset, offset + NGRAM_BYTES);
            }
        }
        return offsets;
    }

    private static LongStream streamNgrams(byte[] body) {
        return IntStream.rangeClosed(0, body.length - NGRAM_BYTES).mapToLong(ByteBuffer.wrap(body)::getLong);
    }
}
