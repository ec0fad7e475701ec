package io.twinsite.bench.scenario;

import io.twinsite.bench.BenchSession;
import io.twinsite.bench.ClusterCounters;
import io.twinsite.bench.load.Load;
import io.twinsite.bench.report.LoadReport;
import io.twinsite.bench.workload.KeySpace;
import io.twinsite.tools.Polling;
import io.twinsite.tools.importer.Importer;
import java.time.Duration;
import java.util.function.ToLongFunction;

/** An importer at each site rewrites every change at once, body included. Nothing that it does may cross the link. */
final class ImportEchoScenario implements Scenario {
    private static final Duration QUIET_PERIOD = Duration.ofSeconds(2);

    @Override
    public KeySpace createKeySpace(BenchOptions options) {
        return options.createScaledKeySpace(0);
    }

    @Override
    public LoadReport runScenario(ScenarioRun run) {
        ClusterCounters initialCounters = run.fetchCounters();
        run.startImporters(/* rewritesBody= */ true, Duration.ZERO);
        Load load = run.getSession().startLoad(run.createShape().setWarmup(run.getOptions().warmup));
        LoadReport report = load.finishAfter(run.getOptions().duration);

        long stopNanos = System.nanoTime();
        boolean isQuiet = Polling.waitUntil(BenchSession.MAX_CONVERGENCE_TIME, () -> isQuiet(run));
        run.expectCondition(isQuiet, "the link or the importers stayed active after the writes had stopped");
        run.addFigure("millis_until_quiet", ScenarioRun.measureMillisSince(stopNanos) - QUIET_PERIOD.toMillis());
        run.expectAtLeast("import_count", run.sumImporterCounter(Importer.Statistics::importCount), 1);
        run.expectEachWriteSentOnce(initialCounters, load);
        return report;
    }

    private static boolean isQuiet(ScenarioRun run) {
        ToLongFunction<Importer.Statistics> eventCount =
                statistics -> statistics.changeCount() + statistics.importCount();
        long initialEventCount = run.sumImporterCounter(eventCount);
        ClusterCounters initialCounters = run.fetchCounters();
        Polling.sleep(QUIET_PERIOD);
        return run.sumImporterCounter(Importer.Statistics::pendingCount) == 0
                && run.sumImporterCounter(eventCount) == initialEventCount
                && run.fetchCounters().getIncrease(ClusterCounters.SENT_MUTATIONS, initialCounters) == 0;
    }
}
