package io.twinsite.bench.scenario;

import io.twinsite.bench.load.Load;
import io.twinsite.bench.load.LoadShape;
import io.twinsite.bench.report.FaultSummary;
import io.twinsite.bench.report.LoadReport;
import io.twinsite.bench.report.Timeline;
import io.twinsite.bench.workload.KeySpace;

/** The standard workload before, during and after one fault of one node. The first client injects and observes it. */
final class NodeFaultScenario implements Scenario {
    @Override
    public KeySpace createKeySpace(BenchOptions options) {
        options.validateFaultPeriod();
        return options.createStandardKeySpace();
    }

    @Override
    public LoadReport runScenario(ScenarioRun run) {
        BenchOptions options = run.getOptions();
        var period = new Timeline.FaultPeriod(
                run.getClusterFile().getNode(options.faultNode).name().toString(),
                (int) options.faultStart.toSeconds(),
                (int) options.getFaultEnd().toSeconds());
        StandardScenario.waitForStartTime(options);
        StandardScenario.startImporters(run);
        LoadShape shape = run.createShape().setRamp(options.warmup.dividedBy(2)).setWindow(Timeline.RESOLUTION);
        Load load = StandardScenario.startLoad(run, shape, options.warmup);
        try (var recorder = new TimelineRecorder(run, load)) {
            if (options.clientIndex == 0 && !options.isFaultExternal) {
                load.waitUntilMeasured(options.faultStart);
                options.fault.injectFault(run.getFaults(), options.faultNode);
                load.waitUntilMeasured(options.getFaultEnd());
                run.getFaults().undoFaults();
            }
            LoadReport report = load.finishAfter(options.duration);
            Timeline timeline = recorder.createTimeline(report.windows(), period);
            run.setTimeline(timeline);
            checkSummary(run, FaultSummary.fromTimeline(timeline, period));
            return report.mergeSecondsIntoWindows();
        }
    }

    private static void checkSummary(ScenarioRun run, FaultSummary summary) {
        BenchOptions options = run.getOptions();
        if (options.fault.isPlanned() || options.fault == NodeFault.SLOW_CPU) {
            run.expectAtMost("error_count", summary.mergeAffectedPeriods().getErrorCount(), 0);
        }
        // A slow node keeps the leaderships that it can serve.
        if (options.clientIndex == 0 && options.fault != NodeFault.SLOW_CPU) {
            run.expectCondition(
                    summary.handoverMillis() != null,
                    "the leaderships did not move during the fault: node=" + options.faultNode);
            run.expectCondition(
                    options.fault.isPlanned() || summary.alert() != null,
                    "no alert named the node during the fault: node=" + options.faultNode);
        }
    }
}
