package io.twinsite.storage.disk;

import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Describes the background work around a slow commit, which tells the node's own load from a stall of the device. Only
 * the log's writer may use it.
 */
public final class SlowCommitDetector {
    private static final long MIN_SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final DiskScheduler scheduler;
    private Sample olderSample;
    private Sample newerSample;

    private record Sample(long nanos, Map<DiskClass, DiskScheduler.Usage> usageByClass) {}

    public SlowCommitDetector(DiskScheduler scheduler) {
        this.scheduler = scheduler;
        newerSample = new Sample(scheduler.getClock().getNanos(), scheduler.getUsage());
        olderSample = newerSample;
    }

    /** Returns the work since at least a second before the commit's start, or null if the commit was not slow. */
    public @Nullable String recordCommit(long startNanos, long endNanos) {
        String description = endNanos - startNanos < MIN_SLOW_NANOS
                ? null
                : "duration_ms=%d, period_ms=%d, background_kib={%s}"
                        .formatted(
                                TimeUnit.NANOSECONDS.toMillis(endNanos - startNanos),
                                TimeUnit.NANOSECONDS.toMillis(endNanos - olderSample.nanos()),
                                describeWorkSince(olderSample));
        if (endNanos - newerSample.nanos() >= SAMPLE_INTERVAL_NANOS) {
            olderSample = newerSample;
            newerSample = new Sample(endNanos, scheduler.getUsage());
        }
        return description;
    }

    private String describeWorkSince(Sample sample) {
        return sample.usageByClass().entrySet().stream()
                .map(entry -> "%s=%d"
                        .formatted(
                                entry.getKey().name().toLowerCase(Locale.ROOT),
                                (scheduler.getUsage(entry.getKey()).byteCount()
                                                - entry.getValue().byteCount())
                                        >> 10))
                .collect(Collectors.joining(", "));
    }
}
