package io.twinsite.bench.scenario;

import static java.util.Objects.requireNonNullElse;

import io.twinsite.bench.ClusterCounters;
import io.twinsite.bench.load.LoadShape;
import io.twinsite.bench.report.LoadReport;
import io.twinsite.bench.workload.KeySpace;
import io.twinsite.bench.workload.Mix;
import io.twinsite.protocol.http.NodeStatus;
import java.time.Duration;

/** Compares the CPU time of a write at saturation while the sites write separate keys, and while they write the same. */
final class SameKeysScenario implements Scenario {
    private static final int KEY_COUNT = 1_000;
    private static final int DEFAULT_CONCURRENCY = 2_048;
    private static final int MAX_COST_PERCENT = 200;
    private static final long MAX_WRITE_MILLIS = 1_000;

    private record Phase(LoadReport report, long cpuMicrosPerWrite) {}

    @Override
    public KeySpace createKeySpace(BenchOptions options) {
        KeySpace keys = options.createKeySpace(KEY_COUNT, KEY_COUNT, 0);
        return new KeySpace(keys.prefix(), keys.ownCount(), keys.sharedCount(), 0, /* zipfExponent= */ 0);
    }

    @Override
    public LoadReport runScenario(ScenarioRun run) {
        long separateMicros = measurePhase(run, Mix.IMPORT, "separate_keys").cpuMicrosPerWrite();
        Phase shared = measurePhase(run, Mix.SHARED, "same_keys");

        run.expectTimedAtMost(
                "cpu_cost_percent", 100 * shared.cpuMicrosPerWrite() / Math.max(1, separateMicros), MAX_COST_PERCENT);
        return shared.report();
    }

    /** The CPU time includes the backlog's drain, because a loser costs most at the other site. */
    private static Phase measurePhase(ScenarioRun run, Mix mix, String name) {
        runUntilDrained(run, mix, run.getOptions().warmup);
        ClusterCounters initialCounters = run.fetchCounters();
        long initialCpuMillis = fetchCpuMillis(run);
        LoadReport report = runUntilDrained(run, mix, run.getOptions().duration);
        long writeCount = Math.max(1, report.total().acknowledgedCount());
        long cpuMicrosPerWrite = 1_000 * (fetchCpuMillis(run) - initialCpuMillis) / writeCount;
        ClusterCounters counters = run.fetchCounters();

        run.addFigure(name + "_cpu_micros_per_write", cpuMicrosPerWrite);
        run.addFigure(name + "_writes_per_second", report.writesPerSecond());
        run.addFigure(
                name + "_loser_percent",
                100 * counters.getIncrease(ClusterCounters.LOST_CONFLICTS, initialCounters) / writeCount);
        run.addFigure(name + "_peak_lag_millis", report.server().peakLagMillis());
        run.expectTimedAtMost(
                name + "_refusal_count", counters.getIncrease(ClusterCounters.OVERLOAD_REFUSALS, initialCounters), 0);
        run.expectTimedAtMost(
                name + "_max_write_millis",
                Math.round(report.total().writeLatency().maxMillis()),
                MAX_WRITE_MILLIS);
        return new Phase(report, cpuMicrosPerWrite);
    }

    private static LoadReport runUntilDrained(ScenarioRun run, Mix mix, Duration duration) {
        BenchOptions options = run.getOptions();
        int concurrency = requireNonNullElse(options.concurrency, options.scaleCount(DEFAULT_CONCURRENCY));
        LoadReport report = run.getSession()
                .startLoad(LoadShape.ofConcurrency(concurrency).setMix(mix).disableLagMeasurement())
                .finishAfter(duration);
        run.getSession().waitUntilDrained();
        return report;
    }

    private static long fetchCpuMillis(ScenarioRun run) {
        return run.getSession().getObserver().fetchStatus().sites().stream()
                .flatMap(site -> site.nodes().stream())
                .mapToLong(NodeStatus::processCpuMillis)
                .sum();
    }
}
