package io.twinsite.bench.load;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.twinsite.bench.history.Operation;
import io.twinsite.bench.report.Distribution;
import io.twinsite.bench.report.LoadReport;
import io.twinsite.bench.report.ServerUsage;
import io.twinsite.bench.report.WindowReport;
import io.twinsite.model.Site;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** One worker's measurements. An operation belongs to the window in which it was scheduled. */
final class LoadMetrics {

    private final long startNanos;
    private final long windowNanos;
    private final @Nullable Site distantSite;
    private final LongAdder totalAcknowledgedCount;
    private final Window warmup = new Window();
    private final List<Window> windows = new ArrayList<>();
    private final Histogram lockDelay = Distribution.createHistogram();

    /** Operations that are scheduled before {@code startNanos} are the warm-up. */
    LoadMetrics(long startNanos, Duration window, @Nullable Site distantSite, LongAdder totalAcknowledgedCount) {
        this.totalAcknowledgedCount = totalAcknowledgedCount;
        this.startNanos = startNanos;
        this.windowNanos = window.toNanos();
        this.distantSite = distantSite;
    }

    void countOutcome(long scheduledNanos, Operation operation) {
        Window window = findWindow(scheduledNanos);
        switch (operation.outcome()) {
            case SUCCEEDED -> {
                if (operation.type().isWrite()) {
                    window.acknowledgedCount++;
                    totalAcknowledgedCount.increment();
                }
            }
            case CAS_MISMATCH, NOT_FOUND, LOST_TO_HOLDER -> window.conditionFailedCount++;
            case REFUSED -> window.refusedCount++;
            case INDETERMINATE -> window.indeterminateCount++;
        }
    }

    void recordLatency(long scheduledNanos, Operation operation, long latencyNanos) {

        if (operation.site() != distantSite) {
            Window window = findWindow(scheduledNanos);
            recordNanos(operation.type().isWrite() ? window.writeLatency : window.readLatency, latencyNanos);
        }
    }

    void countUnsentWrite(long scheduledNanos) {
        findWindow(scheduledNanos).unsentCount++;
    }

    void recordLag(long scheduledNanos, long lagNanos) {

        recordNanos(findWindow(scheduledNanos).replicationLag, lagNanos);
    }

    void recordLockDelay(long delayNanos) {
        recordNanos(lockDelay, delayNanos);
    }

    LoadReport createReport(long endNanos) {
        return LoadReport.of(
                (double) Math.max(1, endNanos - startNanos) / SECONDS.toNanos(1),
                windows.stream()
                        .limit(Math.ceilDiv(endNanos - startNanos, windowNanos))
                        .map(Window::createReport)
                        .toList(),
                Distribution.of(lockDelay),
                ServerUsage.NONE);
    }

    private Window findWindow(long scheduledNanos) {
        if (scheduledNanos < startNanos) {
            return warmup;
        }
        int index = (int) ((scheduledNanos - startNanos) / windowNanos);
        while (windows.size() <= index) {
            windows.add(new Window());
        }
        return windows.get(index);
    }

    private static void recordNanos(Histogram histogram, long nanos) {
        histogram.recordValue(NANOSECONDS.toMicros(Math.max(0, nanos)));
    }

    private static final class Window {
        final Histogram writeLatency = Distribution.createHistogram();
        final Histogram readLatency = Distribution.createHistogram();
        final Histogram replicationLag = Distribution.createHistogram();
        long acknowledgedCount;
        long conditionFailedCount;
        long refusedCount;
        long indeterminateCount;
        long unsentCount;

        WindowReport createReport() {
            return new WindowReport(
                    acknowledgedCount,
                    conditionFailedCount,
                    refusedCount,
                    indeterminateCount,
                    unsentCount,
                    Distribution.of(writeLatency),
                    Distribution.of(readLatency),
                    Distribution.of(replicationLag));
        }
    }
}
