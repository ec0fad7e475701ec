package io.twinsite.bench.report;

import static io.twinsite.bench.report.BenchReportTest.createWindow;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.protocol.http.Alert;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FaultSummaryTest {
    private static final Timeline.FaultPeriod FAULT = new Timeline.FaultPeriod("east-1", 3, 10);

    @Test
    void separatesLatencyOfEachPeriodAcrossClients() {
        List<WindowReport> seconds = IntStream.range(0, 12)
                .mapToObj(second -> createWindow(10, second == 7 ? 10 : 0))
                .toList();
        var timeline = new Timeline(0, seconds, List.of(), FAULT);

        var summary = FaultSummary.fromTimeline(timeline.mergeWith(timeline), FAULT);

        assertThat(List.of(summary.normal(), summary.onset(), summary.settled(), summary.recovery()))
                .extracting(WindowReport::acknowledgedCount)
                .containsExactly(40L, 140L, 40L, 40L);
        assertThat(summary.onset().writeLatency().p99Millis()).isGreaterThanOrEqualTo(50);
        assertThat(summary.settled().writeLatency().p99Millis()).isLessThan(3);
    }

    @Test
    void measuresHandoverReturnAndAlertFromStatusSamples() {
        var summary = summarizeSamples(
                createSample(500, Map.of("east-1", 10, "east-2", 10, "west-1", 20)),
                createSample(3_500, Map.of("east-2", 15, "west-1", 20), "east-10 does not answer"),
                createSample(4_500, Map.of("east-2", 19), "east-1 does not answer"),
                createSample(5_500, Map.of("east-2", 20)),
                createSample(10_500, Map.of("east-1", 8, "east-2", 12)),
                createSample(11_500, Map.of("east-1", 9, "east-2", 11)));

        assertThat(summary.alertMillis()).isEqualTo(1_500);
        assertThat(summary.handoverMillis()).isEqualTo(2_500);
        assertThat(summary.returnMillis()).isEqualTo(1_500);
    }

    @Test
    void reportsNoHandoverOrAlertThatFollowsTheFault() {
        var summary = summarizeSamples(
                createSample(500, Map.of("east-1", 10, "east-2", 10)),
                createSample(9_500, Map.of("east-1", 1, "east-2", 19)),
                createSample(10_500, Map.of("east-2", 20), "east-1 does not answer"));

        assertThat(summary.handoverMillis()).isNull();
        assertThat(summary.alert()).isNull();
    }

    @Test
    void ignoresUnrelatedAlertsThatMentionTheNode() {
        var alerts = List.of(
                new Alert(Alert.Cause.DISK_LOW, "east", "the disk of east-1 is filling"),
                new Alert(Alert.Cause.NODE_UNHEALTHY, "west", "west-1 is unhealthy: first_node=east-1"));

        assertThat(summarizeSamples(new StatusSample(3_500, Map.of(), alerts)).alert())
                .isNull();
    }

    private static FaultSummary summarizeSamples(StatusSample... samples) {
        return FaultSummary.fromTimeline(new Timeline(0, List.of(), List.of(samples), FAULT), FAULT);
    }

    private static StatusSample createSample(long offsetMillis, Map<String, Integer> leaderCounts, String... messages) {
        return new StatusSample(
                offsetMillis,
                leaderCounts,
                Stream.of(messages)
                        .map(message -> new Alert(Alert.Cause.NODE_UNREACHABLE, "east", message))
                        .toList());
    }
}
