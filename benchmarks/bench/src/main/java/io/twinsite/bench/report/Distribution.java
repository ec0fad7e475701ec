package io.twinsite.bench.report;

import io.twinsite.tools.ToolException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.concurrent.TimeUnit;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * Percentiles of a duration.
 *
 * @param histogram the compressed HdrHistogram of microseconds in Base64, which makes merging exact
 */
public record Distribution(
        long count, double p50Millis, double p99Millis, double p999Millis, double maxMillis, String histogram) {
    private static final int SIGNIFICANT_DIGITS = 2;
    private static final double MICROS_PER_MILLI = 1e3;

    public static final Distribution EMPTY = of(createHistogram());

    /** Returns an empty histogram for microseconds. */
    public static Histogram createHistogram() {
        return new Histogram(SIGNIFICANT_DIGITS);
    }

    public static Distribution of(Histogram micros) {
        var buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
        int encodedBytes = micros.encodeIntoCompressedByteBuffer(buffer);
        return new Distribution(
                micros.getTotalCount(),
                micros.getValueAtPercentile(50) / MICROS_PER_MILLI,
                micros.getValueAtPercentile(99) / MICROS_PER_MILLI,
                micros.getValueAtPercentile(99.9) / MICROS_PER_MILLI,
                micros.getMaxValue() / MICROS_PER_MILLI,
                Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), encodedBytes)));
    }

    public long countValuesAbove(Duration limit) {
        return count - decodeHistogram().getCountBetweenValues(0, TimeUnit.MICROSECONDS.convert(limit));
    }

    Distribution mergeWith(Distribution other) {
        Histogram merged = createHistogram();
        merged.add(decodeHistogram());
        merged.add(other.decodeHistogram());
        return of(merged);
    }

    private Histogram decodeHistogram() {
        try {
            return Histogram.decodeFromCompressedByteBuffer(
                    ByteBuffer.wrap(Base64.getDecoder().decode(histogram)), 0);
        } catch (DataFormatException e) {
            throw new ToolException("a report holds a malformed histogram: " + e.getMessage(), e);
        }
    }
}
