package io.twinsite.bench.report;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.stream.Gatherers;

/**
 * The measurements of one load, without its warm-up. Rates and costs count acknowledged writes at both sites.
 *
 * @param lockDelay from the release of a lock until a write that it deferred is applied
 * @param windows consecutive periods of {@link ServiceLevel#WINDOW}
 */
public record LoadReport(
        double durationSeconds,
        long writesPerSecond,
        long serverCpuMicrosPerWrite,
        long linkBytesPerWrite,
        WindowReport total,
        Distribution lockDelay,
        ServerUsage server,
        List<WindowReport> windows) {

    /** The report of a scenario that applies no timed load. */
    public static final LoadReport NONE = of(0, List.of(), Distribution.EMPTY, ServerUsage.NONE);

    public static LoadReport of(
            double durationSeconds, List<WindowReport> windows, Distribution lockDelay, ServerUsage server) {
        WindowReport total = windows.stream().reduce(WindowReport.EMPTY, WindowReport::mergeWith);
        long writeCount = Math.max(1, total.acknowledgedCount());
        return new LoadReport(
                durationSeconds,
                Math.round(total.acknowledgedCount() / durationSeconds),
                MILLISECONDS.toMicros(server.cpuMillis()) / writeCount,
                server.linkBytes() / writeCount,
                total,
                lockDelay,
                server,
                windows);
    }

    public LoadReport withServerUsage(ServerUsage usage) {
        return of(durationSeconds, windows, lockDelay, usage);
    }

    /** Combines two simultaneous loads, of which at most one has observed the servers. */
    public LoadReport mergeWith(LoadReport other) {

        return of(
                Math.max(durationSeconds, other.durationSeconds),
                WindowReport.mergeLists(windows, other.windows),
                lockDelay.mergeWith(other.lockDelay),
                server.mergeWith(other.server));
    }

    /** Converts a report whose windows are the seconds of a {@link Timeline}. */
    public LoadReport mergeSecondsIntoWindows() {
        List<WindowReport> mergedWindows = windows.stream()
                .gather(Gatherers.windowFixed((int) ServiceLevel.WINDOW.dividedBy(Timeline.RESOLUTION)))
                .map(seconds -> seconds.stream().reduce(WindowReport.EMPTY, WindowReport::mergeWith))
                .toList();
        return of(durationSeconds, mergedWindows, lockDelay, server);
    }
}
