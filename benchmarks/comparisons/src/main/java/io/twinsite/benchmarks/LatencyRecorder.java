package io.twinsite.benchmarks;

import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Accumulates the latencies and outcomes of requests. Thread-safe. */
final class LatencyRecorder {
    private final Histogram latencyNanos = new ConcurrentHistogram(3);
    private final LongAdder errorCount = new LongAdder();

    void recordResponse(long sendNanos, boolean isSuccess) {
        latencyNanos.recordValue(System.nanoTime() - sendNanos);
        errorCount.add(isSuccess ? 0 : 1);
    }

    long getSuccessCount() {
        return latencyNanos.getTotalCount() - errorCount.sum();
    }

    long getErrorCount() {
        return errorCount.sum();
    }

    /** Returns the successful requests per second. */
    double computeSuccessRate(long elapsedNanos) {
        return (double) getSuccessCount() * 1e9 / (double) elapsedNanos;
    }

    String formatSummary() {
        return "p50_ms=%.1f p99_ms=%.1f max_ms=%.0f errors=%d"
                .formatted(
                        (double) latencyNanos.getValueAtPercentile(50) / 1e6,
                        (double) latencyNanos.getValueAtPercentile(99) / 1e6,
                        (double) latencyNanos.getMaxValue() / 1e6,
                        errorCount.sum());
    }
}
