package io.twinsite.bench.scenario;

import io.twinsite.bench.load.Load;
import io.twinsite.bench.load.LoadShape;
import io.twinsite.bench.load.Worker;
import io.twinsite.bench.report.LoadReport;
import io.twinsite.bench.report.Timeline;
import io.twinsite.bench.report.WindowReport;
import io.twinsite.bench.workload.KeySpace;

/** Measures the saturation rate, and then offers 70% of it, with a surge to 200% in the period of {@code --fault-at}. */
final class SurgeScenario implements Scenario {
    private static final double NORMAL_UTILIZATION = 0.7;
    private static final double SURGE_UTILIZATION = 2;

    @Override
    public KeySpace createKeySpace(BenchOptions options) {
        options.validateFaultPeriod();
        return options.createStandardKeySpace();
    }

    @Override
    public LoadReport runScenario(ScenarioRun run) {
        BenchOptions options = run.getOptions();
        StandardScenario.waitForStartTime(options);
        StandardScenario.startImporters(run);
        double saturationRate = options.rate != null
                ? options.rate / NORMAL_UTILIZATION
                : (double) OverloadScenario.measureCapacity(run, options.mix);
        LoadShape shape = run.createShape(Math.round(NORMAL_UTILIZATION * saturationRate))
                .setRamp(options.warmup.dividedBy(2))
                .setWindow(Timeline.RESOLUTION)
                .setSurge(options.faultStart, options.faultDuration, SURGE_UTILIZATION / NORMAL_UTILIZATION);

        run.getWorkers().getClients().forEach(client -> client.setRetriesRefusals(false));
        Load load = StandardScenario.startLoad(run, shape, options.warmup);
        try (var recorder = new TimelineRecorder(run, load)) {
            LoadReport report = load.finishAfter(options.duration);
            Timeline timeline = recorder.createTimeline(report.windows(), null);
            run.setTimeline(timeline);
            if (options.clientIndex == 0) {
                addFigures(
                        run,
                        timeline,
                        saturationRate * run.getClusterFile().sites().size() / options.clientCount);
            }
            return report.mergeSecondsIntoWindows();
        } finally {
            run.getWorkers().getClients().forEach(client -> client.setRetriesRefusals(true));
        }
    }

    private static void addFigures(ScenarioRun run, Timeline timeline, double clientSaturationRate) {
        int startSecond = (int) run.getOptions().faultStart.toSeconds();
        int endSecond = (int) run.getOptions().getFaultEnd().toSeconds();
        WindowReport surge = timeline.mergeSeconds(startSecond, endSecond);
        WindowReport recovery = timeline.mergeSeconds(
                endSecond + Timeline.SETTLE_SECONDS, timeline.seconds().size());
        // A lower bound, because late refusals are subtracted too.
        long timelyCount =
                Math.max(0, surge.acknowledgedCount() - surge.writeLatency().countValuesAbove(Worker.SDK_TIMEOUT));
        run.addFigure(
                "surge_goodput_percent",
                Math.round(100.0 * timelyCount / (clientSaturationRate * (endSecond - startSecond))));
        run.addFigure("surge_indeterminate_count", surge.indeterminateCount());
        run.addFigure(
                "write_p99_millis_before_surge",
                Math.round(
                        timeline.mergeSeconds(0, startSecond - 1).writeLatency().p99Millis()));
        run.addFigure(
                "write_p99_millis_after_surge",
                Math.round(recovery.writeLatency().p99Millis()));
        run.addFigure("error_count_after_surge", recovery.getErrorCount());
    }
}
