package io.twinsite.bench.report;

import static io.twinsite.bench.report.BenchPrinter.formatDecimal;
import static io.twinsite.tools.terminal.Quantities.formatCount;
import static io.twinsite.tools.terminal.Terminal.printLine;

import io.twinsite.protocol.http.Alert;
import io.twinsite.tools.terminal.Quantities;
import io.twinsite.tools.terminal.Table;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Prints a {@link Timeline} and a {@link FaultSummary} as text. */
final class TimelinePrinter {
    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("HH:mm:ss.S", Locale.ROOT).withZone(ZoneOffset.UTC);

    private TimelinePrinter() {}

    static void printTimeline(Timeline timeline) {
        List<String> nodes = timeline.samples().stream()
                .flatMap(sample -> sample.leaderCounts().keySet().stream())
                .distinct()
                .toList();
        var samplesBySecond = new HashMap<Long, StatusSample>();
        timeline.samples()
                .forEach(sample -> samplesBySecond.put(TimeUnit.MILLISECONDS.toSeconds(sample.offsetMillis()), sample));
        var table = new Table(
                "SECOND",
                "UTC",
                "WRITES",
                "FAILED",
                "UNKNOWN",
                "WRITE P99 MS",
                "WRITE MAX MS",
                "LAG P99 MS",
                "LEADERS",
                "ALERTS");
        for (int second = 0; second < timeline.seconds().size(); second++) {
            WindowReport window = timeline.seconds().get(second);
            StatusSample sample = samplesBySecond.get((long) second);
            table.addRow(
                    second,
                    TIME_FORMAT.format(
                            Instant.ofEpochMilli(timeline.startEpochMillis()).plusSeconds(second)),
                    formatCount(window.acknowledgedCount()),
                    formatCount(window.refusedCount() + window.unsentCount()),
                    formatCount(window.indeterminateCount()),
                    formatDecimal(window.writeLatency().p99Millis()),
                    formatDecimal(window.writeLatency().maxMillis()),
                    formatDecimal(window.replicationLag().p99Millis()),
                    sample == null ? "" : formatLeaderCounts(sample, nodes),
                    sample == null ? "" : formatAlertCauses(sample));
        }
        table.print();
        printLine("LEADERS lists " + String.join(", ", nodes) + ".");
    }

    static void printSummary(FaultSummary summary) {
        var table = new Table("PERIOD", "WRITES", "ERRORS", "WRITE P99 MS", "X NORMAL", "LAG P99 MS", "X NORMAL");
        addPeriod(table, "normal", summary.normal(), summary.normal());
        addPeriod(
                table, "first %d s of the fault".formatted(Timeline.SETTLE_SECONDS), summary.onset(), summary.normal());
        addPeriod(table, "rest of the fault", summary.settled(), summary.normal());
        addPeriod(table, "after the fault", summary.recovery(), summary.normal());
        table.print();
        WindowReport affected = summary.mergeAffectedPeriods();
        printLine("Longest write: %s ms. Unknown outcomes: %s."
                .formatted(
                        formatDecimal(affected.writeLatency().maxMillis()),
                        formatCount(affected.indeterminateCount())));
        printLine("Leaderships moved: %s. Returned: %s."
                .formatted(formatDelay(summary.handoverMillis()), formatDelay(summary.returnMillis())));
        Alert alert = summary.alert();
        printLine("Alert: " + formatDelay(summary.alertMillis()) + (alert == null ? "." : ": " + alert.message()));
    }

    private static void addPeriod(Table table, String name, WindowReport period, WindowReport normal) {
        if (period.acknowledgedCount() + period.getErrorCount() > 0) {
            table.addRow(
                    name,
                    formatCount(period.acknowledgedCount()),
                    formatCount(period.getErrorCount()),
                    formatDecimal(period.writeLatency().p99Millis()),
                    formatRatio(period.writeLatency(), normal.writeLatency()),
                    formatDecimal(period.replicationLag().p99Millis()),
                    formatRatio(period.replicationLag(), normal.replicationLag()));
        }
    }

    private static String formatRatio(Distribution measured, Distribution normal) {
        return measured.count() == 0 || normal.count() == 0
                ? "-"
                : formatDecimal(measured.p99Millis() / normal.p99Millis());
    }

    private static String formatDelay(@Nullable Long delayMillis) {
        return delayMillis == null ? "not observed" : "within " + Quantities.formatMillis(delayMillis);
    }

    private static String formatLeaderCounts(StatusSample sample, List<String> nodes) {
        return nodes.stream()
                .map(node -> Objects.toString(sample.leaderCounts().get(node), "-"))
                .collect(Collectors.joining("/"));
    }

    private static String formatAlertCauses(StatusSample sample) {
        return sample.alerts().stream()
                .map(alert -> alert.cause().name().toLowerCase(Locale.ROOT))
                .distinct()
                .collect(Collectors.joining(","));
    }
}
