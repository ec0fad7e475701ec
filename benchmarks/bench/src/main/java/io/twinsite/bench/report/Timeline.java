package io.twinsite.bench.report;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A load second by second, and the cluster's status meanwhile.
 *
 * @param startEpochMillis the wall-clock time at which the first second begins
 * @param fault null if the scenario has no node fault
 */
public record Timeline(
        long startEpochMillis,
        List<WindowReport> seconds,
        List<StatusSample> samples,
        @Nullable FaultPeriod fault) {
    public static final Duration RESOLUTION = Duration.ofSeconds(1);

    /** The time after a change from which latency should be normal again. */
    public static final int SETTLE_SECONDS = 5;

    /** A fault of {@code node} in the seconds [startSecond, endSecond). */
    public record FaultPeriod(String node, int startSecond, int endSecond) {}

    /** Returns the operations that were scheduled in the seconds [startSecond, endSecond). */
    public WindowReport mergeSeconds(int startSecond, int endSecond) {
        return seconds.stream().limit(endSecond).skip(startSecond).reduce(WindowReport.EMPTY, WindowReport::mergeWith);
    }

    /** Combines two simultaneous timelines, of which at most one has samples. */
    Timeline mergeWith(Timeline other) {
        return new Timeline(
                startEpochMillis,
                WindowReport.mergeLists(seconds, other.seconds),
                samples.isEmpty() ? other.samples : samples,
                fault);
    }
}
