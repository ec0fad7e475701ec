package io.twinsite.model;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Counts durations in fixed buckets, without allocation or locks. One thread records, and any thread may read. */
public final class LatencyHistogram {
    private static final long[] UPPER_BOUNDS_NANOS = LongStream.iterate(1_000, scale -> scale * 10)
            .limit(6)
            .flatMap(scale -> LongStream.of(15, 20, 30, 50, 70, 100).map(step -> step * scale))
            .toArray();

    /** The buckets end at 15 µs to 10 s, and the last one is unbounded. */
    public static final int BUCKET_COUNT = UPPER_BOUNDS_NANOS.length + 1;

    private static final int SUM_INDEX = BUCKET_COUNT;
    private static final double NANOS_PER_SECOND = 1e9;

    private final AtomicLongArray values = new AtomicLongArray(BUCKET_COUNT + 1);
    private int lastBucket;

    /** Returns the inclusive upper bound of a bucket. */
    public static double getUpperBoundSeconds(int bucket) {
        return bucket == UPPER_BOUNDS_NANOS.length
                ? Double.POSITIVE_INFINITY
                : UPPER_BOUNDS_NANOS[bucket] / NANOS_PER_SECOND;
    }

    public void recordNanos(long nanos) {
        // The requests of a batch have similar times.
        if ((lastBucket < UPPER_BOUNDS_NANOS.length && nanos > UPPER_BOUNDS_NANOS[lastBucket])
                || (lastBucket > 0 && nanos <= UPPER_BOUNDS_NANOS[lastBucket - 1])) {
            int index = Arrays.binarySearch(UPPER_BOUNDS_NANOS, nanos);
            lastBucket = index >= 0 ? index : -index - 1;
        }
        addValue(lastBucket, 1);
        addValue(SUM_INDEX, nanos);
    }

    public long getCount(int bucket) {
        return values.getOpaque(bucket);
    }

    public double getSumSeconds() {
        return getSumNanos() / NANOS_PER_SECOND;
    }

    public long getTotalCount() {
        return IntStream.range(0, BUCKET_COUNT).mapToLong(this::getCount).sum();
    }

    public long getSumNanos() {
        return values.getOpaque(SUM_INDEX);
    }

    private void addValue(int index, long increase) {
        values.setOpaque(index, values.getPlain(index) + increase);
    }
}
