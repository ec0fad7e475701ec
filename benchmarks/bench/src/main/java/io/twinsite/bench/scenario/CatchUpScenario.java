package io.twinsite.bench.scenario;

import io.twinsite.bench.ClusterObserver;
import io.twinsite.bench.load.Load;
import io.twinsite.bench.load.LoadShape;
import io.twinsite.bench.report.LoadReport;
import io.twinsite.bench.report.ServiceLevel;
import io.twinsite.bench.workload.KeySpace;
import io.twinsite.bench.workload.Mix;
import io.twinsite.protocol.config.Durations;
import io.twinsite.protocol.http.SiteStatus;
import io.twinsite.tools.link.LinkControl;
import java.time.Duration;

/**
 * Measures what an outage and its catch-up cost local writes, without other faults. The same load runs with the link
 * up, with the link cut, and while 10 million further mutations from east are replayed.
 */
final class CatchUpScenario implements Scenario {
    private static final int MUTATION_COUNT = 10_000_000;
    private static final Duration REPLAY_TIMEOUT = Duration.ofMinutes(10);

    @Override
    public KeySpace createKeySpace(BenchOptions options) {
        return new ReplayScenario().createKeySpace(options);
    }

    @Override
    public LoadReport runScenario(ScenarioRun run) {
        BenchOptions options = run.getOptions();
        Load connected = run.getSession().startLoad(createShape(run).setWarmup(options.warmup));
        addFigures(run, "connected", connected.finishAfter(options.duration));

        run.getFaults().changeLink(LinkControl::cutLink);
        addFigures(run, "cut", run.getSession().startLoad(createShape(run)).finishAfter(options.duration));
        LoadReport buffering = Backlog.bufferWrites(run, Mix.CONTENDED, options.scaleCount(MUTATION_COUNT));
        addFigures(run, "buffering", buffering);
        return replayBacklog(run);
    }

    private static LoadReport replayBacklog(ScenarioRun run) {
        Load localWrites = run.getSession().startLoad(createShape(run));
        run.getFaults().restoreLink();
        long healNanos = System.nanoTime();
        boolean isCaughtUp = run.getSession()
                .getObserver()
                .waitForStatus(REPLAY_TIMEOUT, status -> status.sites().stream().allMatch(CatchUpScenario::isCaughtUp));
        run.addFigure("replay_millis", ScenarioRun.measureMillisSince(healNanos));
        run.expectCondition(isCaughtUp, "the replay stalled: timeout=" + Durations.format(REPLAY_TIMEOUT));

        LoadReport report = localWrites.finish();
        if (!run.getOptions().ignoresServiceLevel) {
            run.expectAtMost("error_count_during_replay", report.total().getErrorCount(), 0);
        }
        return report;
    }

    private static boolean isCaughtUp(SiteStatus site) {
        return ClusterObserver.isServing(site) && site.replication().lagMillis() <= ServiceLevel.MAX_LAG_MILLIS;
    }

    private static LoadShape createShape(ScenarioRun run) {
        return run.createShape().disableLagMeasurement();
    }

    private static void addFigures(ScenarioRun run, String phase, LoadReport report) {
        run.addFigure(
                phase + "_write_p99_millis",
                Math.round(report.total().writeLatency().p99Millis()));
        run.addFigure(
                phase + "_write_max_millis",
                Math.round(report.total().writeLatency().maxMillis()));
        run.addFigure(phase + "_cpu_micros_per_write", report.serverCpuMicrosPerWrite());
    }
}
