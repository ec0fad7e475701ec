package io.twinsite.bench.report;

import static io.twinsite.tools.terminal.Quantities.formatCount;
import static io.twinsite.tools.terminal.Terminal.printLine;

import io.twinsite.bench.check.CheckReport;
import io.twinsite.tools.terminal.Quantities;
import io.twinsite.tools.terminal.Table;
import java.util.Locale;

/** Prints a report as text, with the summary last. */
public final class BenchPrinter {
    private BenchPrinter() {}

    public static void printReport(BenchReport report) {
        if (!report.load().windows().isEmpty()) {
            Timeline timeline = report.timeline();
            if (timeline == null) {
                printWindows(report.load());
            } else {
                TimelinePrinter.printTimeline(timeline);
            }
            printLine("");
            printLoad(report.load());
        }
        FaultSummary summary = report.getFaultSummary();
        if (summary != null) {
            TimelinePrinter.printSummary(summary);
        }
        report.figures().forEach((name, value) -> printLine(name + ": " + formatCount(value)));
        printCheck(report.check());
        report.failures().forEach(failure -> printLine("FAILURE " + failure));
        printLine("%s: scenario=%s, rate_per_site=%d, writes_per_second=%d, seed=%d"
                .formatted(
                        report.passed() ? "PASSED" : "FAILED",
                        report.scenario(),
                        report.ratePerSite(),
                        report.load().writesPerSecond(),
                        report.seed()));
    }

    public static void printLoad(LoadReport load) {
        WindowReport total = load.total();
        var table = new Table("MILLISECONDS", "COUNT", "P50", "P99", "P99.9", "MAX");
        addDistribution(table, "write latency", total.writeLatency());
        addDistribution(table, "read latency", total.readLatency());
        addDistribution(table, "replication lag", total.replicationLag());
        addDistribution(table, "delay after lock", load.lockDelay());
        table.print();
        printLine("Writes: %s acknowledged (%s/s, both sites), %s failed their condition."
                .formatted(
                        formatCount(total.acknowledgedCount()),
                        formatCount(load.writesPerSecond()),
                        formatCount(total.conditionFailedCount())));
        printLine("Errors: %s refused, %s indeterminate, %s unsent."
                .formatted(
                        formatCount(total.refusedCount()),
                        formatCount(total.indeterminateCount()),
                        formatCount(total.unsentCount())));
        ServerUsage server = load.server();
        if (!server.equals(ServerUsage.NONE)) {
            printLine("Per write: %d us of server CPU, %d link bytes."
                    .formatted(load.serverCpuMicrosPerWrite(), load.linkBytesPerWrite()));
            printLine("Server peaks: lag %s, backlog %s, locks %s, heap %s."
                    .formatted(
                            Quantities.formatMillis(server.peakLagMillis()),
                            formatCount(server.peakBacklogCount()),
                            formatCount(server.peakLockCount()),
                            Quantities.formatBytes(server.peakHeapBytes())));
        }
    }

    public static void printCheck(CheckReport check) {
        printLine("History: %s operations on %s keys; %s writes acknowledged, %s indeterminate."
                .formatted(
                        formatCount(check.operationCount()),
                        formatCount(check.keyCount()),
                        formatCount(check.acknowledgedWriteCount()),
                        formatCount(check.indeterminateWriteCount())));
        printLine("Conflicts: %s losers predicted, %s recorded."
                .formatted(formatCount(check.predictedLoserCount()), formatCount(check.conflictRecordCount())));
        check.violations().forEach(violation -> printLine("  " + violation));
        check.violationCounts().forEach((label, count) -> printLine("VIOLATION " + label + ": " + formatCount(count)));
        if (check.isPassed()) {
            printLine("Promises: no violation.");
        }
    }

    private static void printWindows(LoadReport load) {
        var table = new Table("SECOND", "WRITES", "ERRORS", "WRITE P99 MS", "WRITE MAX MS", "LAG P99 MS", "LAG MAX MS");
        for (int index = 0; index < load.windows().size(); index++) {
            WindowReport window = load.windows().get(index);
            table.addRow(
                    index * ServiceLevel.WINDOW.toSeconds(),
                    formatCount(window.acknowledgedCount()),
                    formatCount(window.getErrorCount()),
                    formatDecimal(window.writeLatency().p99Millis()),
                    formatDecimal(window.writeLatency().maxMillis()),
                    formatDecimal(window.replicationLag().p99Millis()),
                    formatDecimal(window.replicationLag().maxMillis()));
        }
        table.print();
    }

    private static void addDistribution(Table table, String name, Distribution distribution) {
        if (distribution.count() > 0) {
            table.addRow(
                    name,
                    formatCount(distribution.count()),
                    formatDecimal(distribution.p50Millis()),
                    formatDecimal(distribution.p99Millis()),
                    formatDecimal(distribution.p999Millis()),
                    formatDecimal(distribution.maxMillis()));
        }
    }

    static String formatDecimal(double value) {
        return String.format(Locale.ROOT, "%.1f", value);
    }
}
