package io.twinsite.bench.report;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The measurements of one load, without its warm-up. Rates and costs count acknowledged writes at both sites.
 *
 * @param lockDelay from the release of a lock until a write that it deferred has landed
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
        List<WindowReport> mergedWindows = IntStream.range(0, Math.max(windows.size(), other.windows.size()))
                .mapToObj(index -> getWindow(index).mergeWith(other.getWindow(index)))
                .toList();
        return of(
                Math.max(durationSeconds, other.durationSeconds),
                mergedWindows,
                lockDelay.mergeWith(other.lockDelay),
                server.mergeWith(other.server));
    }

    private WindowReport getWindow(int index) {
        return index < windows.size() ? windows.get(index) : WindowReport.EMPTY;
    }
}
