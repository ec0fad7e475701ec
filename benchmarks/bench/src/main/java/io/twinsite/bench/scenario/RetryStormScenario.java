package io.twinsite.bench.scenario;

import io.twinsite.bench.BenchSession;
import io.twinsite.bench.ClusterCounters;
import io.twinsite.bench.load.Load;
import io.twinsite.bench.load.LoadShape;
import io.twinsite.bench.load.Locking;
import io.twinsite.bench.load.Worker;
import io.twinsite.bench.report.LoadReport;
import io.twinsite.bench.report.ServiceLevel;
import io.twinsite.bench.workload.KeySpace;
import io.twinsite.bench.workload.Mix;
import io.twinsite.model.Site;
import java.time.Duration;
import java.util.List;

/** Measures the saturation rate, and then offers 2 and 5 times as much from clients that retry as the SDKs do. */
final class RetryStormScenario implements Scenario {
    private static final List<Integer> OVERLOAD_FACTORS = List.of(2, 5);
    private static final int MIN_GOODPUT_PERCENT = 90;

    /** Fills the clients' retry queues. */
    private static final Duration SETTLE_TIME = Worker.SDK_TIMEOUT.multipliedBy(2);

    @Override
    public KeySpace createKeySpace(BenchOptions options) {
        return options.createStandardKeySpace();
    }

    @Override
    public LoadReport runScenario(ScenarioRun run) {
        long capacity = OverloadScenario.measureCapacity(run, Mix.UPSERT);
        setTimeout(run, Worker.SDK_TIMEOUT);
        try {
            return OVERLOAD_FACTORS.stream()
                    .map(factor -> applyOverload(run, capacity, factor))
                    .toList()
                    .getLast();
        } finally {
            setTimeout(run, Worker.DEFAULT_TIMEOUT);
        }
    }

    private static LoadReport applyOverload(ScenarioRun run, long capacity, int factor) {
        BenchOptions options = run.getOptions();
        BenchSession session = run.getSession();
        ClusterCounters initialCounters = run.fetchCounters();
        LoadShape shape = run.createShape(factor * capacity)
                .setMix(Mix.UPSERT)
                .setWarmup(SETTLE_TIME)
                .setMinBacklog(SETTLE_TIME);
        if (run.getKeys().lockedCount() > 0) {
            shape.setLocking(Locking.ofStandard(options.lockDuration));
        }
        // Overload refuses the reads that sample the lag, so the servers' own figure counts.
        Load load = session.startLoad(shape.disableLagMeasurement());
        LoadReport report = load.finishAfter(options.duration);
        session.waitUntilDrained();

        String suffix = "_at_%dx".formatted(factor);
        long goodputPercent = 100 * report.writesPerSecond() / (Site.values().length * capacity);
        run.expectTimedAtLeast("goodput_percent" + suffix, goodputPercent, MIN_GOODPUT_PERCENT);
        run.expectTimedAtMost("peak_lag_millis" + suffix, report.server().peakLagMillis(), ServiceLevel.MAX_LAG_MILLIS);
        run.expectTimedAtMost(
                "lost_leader_count" + suffix,
                run.fetchCounters().getIncrease(ClusterCounters.LOST_LEADERS, initialCounters),
                0);
        run.addFigure("unsent_count" + suffix, report.total().unsentCount());
        return report;
    }

    private static void setTimeout(ScenarioRun run, Duration timeout) {
        var _ = run.getWorkers().callWorkers(worker -> worker.setTimeout(timeout));
    }
}
