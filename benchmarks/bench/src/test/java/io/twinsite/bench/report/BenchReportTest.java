package io.twinsite.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.bench.check.CheckReport;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.tools.Share;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class BenchReportTest {
    @Test
    void oneSlowWindowMissesServiceLevelAlthoughTotalMeetsIt() {
        LoadReport load = createLoad(createWindow(10_000, 0), createWindow(980, 20));

        assertThat(load.total().writeLatency().p99Millis()).isLessThan(10);
        assertThat(ServiceLevel.findMisses(load)).singleElement().asString().contains("1 of 2 windows", "write_p99_ms");
    }

    @Test
    void mergesHistogramsAndNotPercentiles() {
        BenchReport merged = BenchReport.mergeReports(List.of(
                createReport(1, createWindow(980, 20), Map.of()), createReport(0, createWindow(9_000, 0), Map.of())));

        assertThat(merged.passed()).isTrue();
        assertThat(merged.load().writesPerSecond()).isEqualTo(1_000);
        assertThat(merged.load().total().writeLatency().p999Millis()).isBetween(50.0, 51.0);
    }

    @Test
    void violationAtOneClientFailsMergedReport() {
        BenchReport merged = BenchReport.mergeReports(List.of(
                createReport(0, createWindow(10, 0), Map.of()),
                createReport(1, createWindow(10, 0), Map.of("P1 dropped_write", 1L))));

        assertThat(merged.passed()).isFalse();
    }

    @Test
    void refusesToMergeWithoutEveryClient() {
        BenchReport report = createReport(0, createWindow(10, 0), Map.of());

        assertThatThrownBy(() -> BenchReport.mergeReports(List.of(report, report)))
                .hasMessageContaining("client_indexes=[0, 0]");
    }

    private static BenchReport createReport(int clientIndex, WindowReport window, Map<String, Long> violationCounts) {
        var check = new CheckReport(1, 1, 1, 0, 0, 0, 0, violationCounts, List.of());
        var report = new BenchReport(
                BenchReport.FORMAT_VERSION,
                true,
                "standard",
                1,
                List.of(new Share(clientIndex, 2)),
                500,
                Map.of(),
                List.of(),
                check,
                createLoad(window),
                null);
        return ApiJson.fromBytes(ApiJson.toBytes(report), BenchReport.class);
    }

    private static LoadReport createLoad(WindowReport... windows) {
        return LoadReport.of(10.0 * windows.length, List.of(windows), Distribution.EMPTY, ServerUsage.NONE);
    }

    static WindowReport createWindow(long fastCount, long slowCount) {
        Histogram latency = Distribution.createHistogram();
        latency.recordValueWithCount(2_000, fastCount);
        latency.recordValueWithCount(50_000, slowCount);
        return new WindowReport(
                fastCount + slowCount, 0, 0, 0, 0, Distribution.of(latency), Distribution.EMPTY, Distribution.EMPTY);
    }
}
