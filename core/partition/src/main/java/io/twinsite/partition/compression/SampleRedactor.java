package io.twinsite.partition.compression;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Removes all values, and the names that few documents share, from training samples. A dictionary outlives its documents. */
final class SampleRedactor {
    private static final int NGRAM_BYTES = Long.BYTES;
    private static final int MIN_SHARING_KEY_COUNT = 3;
    private static final double MIN_SHARING_KEY_FRACTION = 0.01;

    /** A JSON string, whose group matches if it is a member's name, a literal, or a structural character. */
    private static final Pattern JSON_TOKEN =
            Pattern.compile("\"(?:[^\"\\\\]++|\\\\.)*+\"?(\\s*+:)?|true|false|null|[{}\\[\\],:\\s]", Pattern.DOTALL);

    private SampleRedactor() {}

    /**
     * Returns the bodies, with each byte in a value or outside the common n-grams replaced. The replacements have the
     * distribution of the replaced bytes, from which zstd derives the dictionary's entropy tables.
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
        offsets.or(findValueOffsets(body));
        return offsets;
    }

    /** Returns the offsets of the numbers and string values, and of whatever is not JSON. */
    private static BitSet findValueOffsets(byte[] body) {
        var offsets = new BitSet();
        offsets.set(0, body.length);
        JSON_TOKEN.matcher(new String(body, ISO_8859_1)).results().forEach(token -> {
            if (body[token.start()] != '"' || token.group(1) != null) {
                offsets.clear(token.start(), token.end());
            } else {
                offsets.clear(token.start());
                offsets.set(token.end() - 1, body[token.end() - 1] != '"');
            }
        });
        return offsets;
    }

    private static LongStream streamNgrams(byte[] body) {
        return IntStream.rangeClosed(0, body.length - NGRAM_BYTES).mapToLong(ByteBuffer.wrap(body)::getLong);
    }
}
