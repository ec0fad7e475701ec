package io.twinsite.bench.report;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** The limits that must hold in every window of an open-loop load. */
public final class ServiceLevel {
    public static final Duration WINDOW = Duration.ofSeconds(10);
    public static final long MAX_LAG_MILLIS = 2_000;

    private record Limit(String name, ToDoubleFunction<WindowReport> measure, long maximum) {}

    private static final List<Limit> LIMITS = List.of(
            new Limit("error_count", window -> (double) window.getErrorCount(), 0),
            new Limit("write_p99_ms", window -> window.writeLatency().p99Millis(), 10),
            new Limit("lag_p99_ms", window -> window.replicationLag().p99Millis(), 100),
            new Limit("lag_p99.9_ms", window -> window.replicationLag().p999Millis(), 500),
            new Limit("lag_max_ms", window -> window.replicationLag().maxMillis(), MAX_LAG_MILLIS));

    private ServiceLevel() {}

    /** Returns one message for each limit that {@code load} exceeded. */
    public static List<String> findMisses(LoadReport load) {
        var misses = new ArrayList<String>();
        for (Limit limit : LIMITS) {
            var excess = load.windows().stream()
                    .mapToDouble(limit.measure)
                    .filter(value -> value > limit.maximum)
                    .summaryStatistics();
            if (excess.getCount() > 0) {
                misses.add("service level missed in %d of %d windows: %s=%.1f, limit=%d"
                        .formatted(
                                excess.getCount(), load.windows().size(), limit.name, excess.getMax(), limit.maximum));
            }
        }
        // The sampled writes can miss one stalled partition; the servers' own figure cannot.
        if (load.server().peakLagMillis() > MAX_LAG_MILLIS) {
            misses.add("service level missed: status_lag_ms=%d, limit=%d"
                    .formatted(load.server().peakLagMillis(), MAX_LAG_MILLIS));
        }
        return misses;
    }
}
