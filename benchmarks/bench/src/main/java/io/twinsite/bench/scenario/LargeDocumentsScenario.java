package io.twinsite.bench.scenario;

import static java.util.Objects.requireNonNullElse;

import io.twinsite.bench.load.LoadShape;
import io.twinsite.bench.report.LoadReport;
import io.twinsite.bench.report.ServiceLevel;
import io.twinsite.bench.workload.KeySpace;
import io.twinsite.bench.workload.Mix;

/** Both sites write large documents as fast as they are acknowledged, and replication must keep up. */
final class LargeDocumentsScenario implements Scenario {
    private static final long DEFAULT_BODY_BYTES = 200_000;
    private static final long DOCUMENT_BYTES_PER_SITE = 60_000_000;
    private static final long IN_FLIGHT_BYTES_PER_SITE = 6_400_000;

    @Override
    public long getDefaultBodyBytes() {
        return DEFAULT_BODY_BYTES;
    }

    @Override
    public KeySpace createKeySpace(BenchOptions options) {
        long keyCount = Math.ceilDiv(DOCUMENT_BYTES_PER_SITE, options.getBodyBytes(this));
        return options.createKeySpace(options.scaleCount(keyCount), 1, 0);
    }

    @Override
    public LoadReport runScenario(ScenarioRun run) {
        BenchOptions options = run.getOptions();
        long bodyBytes = options.getBodyBytes(this);
        int concurrency = requireNonNullElse(
                options.concurrency, options.scaleCount(Math.ceilDiv(IN_FLIGHT_BYTES_PER_SITE, bodyBytes)));
        LoadReport report = run.getSession()
                .startLoad(LoadShape.ofConcurrency(concurrency)
                        .setMix(Mix.IMPORT)
                        .setWarmup(options.warmup)
                        .disableLagMeasurement())
                .finishAfter(options.duration);
        run.addFigure(
                "body_bytes_per_second",
                Math.round(report.total().acknowledgedCount() * bodyBytes / report.durationSeconds()));
        run.expectAtMost(
                "peak_lag_millis",
                report.server().peakLagMillis(),
                options.ignoresServiceLevel ? Long.MAX_VALUE : ServiceLevel.MAX_LAG_MILLIS);
        return report;
    }
}
