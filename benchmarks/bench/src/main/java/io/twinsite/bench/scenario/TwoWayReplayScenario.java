package io.twinsite.bench.scenario;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;

import io.twinsite.bench.ClusterObserver;
import io.twinsite.bench.load.Load;
import io.twinsite.bench.load.LoadShape;
import io.twinsite.bench.report.LoadReport;
import io.twinsite.bench.report.ServiceLevel;
import io.twinsite.bench.workload.KeySpace;
import io.twinsite.bench.workload.Mix;
import io.twinsite.model.Site;
import io.twinsite.protocol.config.Durations;
import io.twinsite.protocol.http.ClusterStatus;
import io.twinsite.protocol.http.ReplicationSummary;
import io.twinsite.tools.link.LinkControl;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Times the replay of 10 million mutations from each site after a cut of the link, while both take writes. Then replays as
 * many from east alone, to show what that does to the lag of west's writes.
 */
final class TwoWayReplayScenario implements Scenario {
    private static final int MUTATION_COUNT = 10_000_000;
    private static final Duration REPLAY_TIMEOUT = Duration.ofMinutes(10);

    /** Exceeds the lag of a stream without a backlog. */
    private static final long CAUGHT_UP_LAG_MILLIS = 1_000;

    private static final int TAIL_PERCENT = 17;

    private record Sample(long elapsedMillis, ReplicationSummary east, ReplicationSummary west) {
        long getBacklogCount() {
            return east.backlogCount() + west.backlogCount();
        }
    }

    @Override
    public KeySpace createKeySpace(BenchOptions options) {
        return options.createKeySpace(options.keyCount, KeySpace.computeSharedCount(options.keyCount), 0);
    }

    @Override
    public LoadReport runScenario(ScenarioRun run) {
        BenchOptions options = run.getOptions();
        int mutationCount = options.scaleCount(MUTATION_COUNT);
        var _ = run.getSession().startLoad(createShape(run)).finishAfter(options.warmup);

        run.getFaults().changeLink(LinkControl::cutLink);
        Load outage = run.getSession().startLoad(createShape(run));
        var _ = outage.finishAfter(options.faultDuration);
        var _ = Backlog.writeAtSaturation(run, Mix.IMPORT, 2L * mutationCount, List.of(EAST, WEST));
        Load load = run.getSession().startLoad(createShape(run));
        run.getFaults().restoreLink();
        addReplayFigures(run, sampleReplay(run));
        LoadReport report = load.finish();

        run.getFaults().pauseStreams(EAST);
        var _ = Backlog.writeAtSaturation(run, Mix.IMPORT, mutationCount, List.of(EAST));
        measureOppositeLag(run);
        if (!options.ignoresServiceLevel) {
            run.expectAtMost("error_count_during_replay", report.total().getErrorCount(), 0);
        }
        return report;
    }

    private static void measureOppositeLag(ScenarioRun run) {
        Load load = run.getSession().startLoad(createShape(run));
        run.getFaults().resumeStreams(EAST);
        List<Sample> samples = sampleReplay(run);
        LoadReport report = load.finish();
        run.addFigure("one_way_replay_millis", samples.getLast().elapsedMillis());
        run.addFigure(
                "one_way_write_p99_millis",
                Math.round(report.total().writeLatency().p99Millis()));
        run.expectAtMost(
                "opposite_lag_millis",
                samples.stream()
                        .mapToLong(sample -> sample.west().lagMillis())
                        .max()
                        .orElseThrow(),
                run.getOptions().ignoresServiceLevel ? Long.MAX_VALUE : ServiceLevel.MAX_LAG_MILLIS);
    }

    /** Returns at least one sample. */
    private static List<Sample> sampleReplay(ScenarioRun run) {
        long startNanos = System.nanoTime();
        var samples = new ArrayList<Sample>();
        boolean isCaughtUp = run.getSession().getObserver().waitForStatus(REPLAY_TIMEOUT, status -> {
            if (!status.sites().stream().allMatch(ClusterObserver::isServing)) {
                return false;
            }
            var sample = new Sample(
                    ScenarioRun.measureMillisSince(startNanos), getStream(status, EAST), getStream(status, WEST));
            samples.add(sample);
            return Math.max(sample.east().lagMillis(), sample.west().lagMillis()) <= CAUGHT_UP_LAG_MILLIS;
        });
        run.expectCondition(isCaughtUp, "the replay stalled: timeout=" + Durations.format(REPLAY_TIMEOUT));
        if (samples.isEmpty()) {
            throw new IllegalStateException("a site has not served: timeout=" + Durations.format(REPLAY_TIMEOUT));
        }
        return samples;
    }

    private static void addReplayFigures(ScenarioRun run, List<Sample> samples) {
        long peakCount =
                samples.stream().mapToLong(Sample::getBacklogCount).max().orElseThrow();
        int peakIndex = IntStream.range(0, samples.size())
                .filter(index -> samples.get(index).getBacklogCount() == peakCount)
                .findFirst()
                .orElseThrow();
        List<Sample> decline = samples.subList(peakIndex, samples.size());
        run.addFigure("backlog_count", peakCount);
        run.addFigure("replay_start_millis", findMillis(decline, count -> count < peakCount));
        run.addFigure("replay_half_millis", findMillis(decline, count -> count <= peakCount / 2));
        run.addFigure(
                "replay_tail_start_millis", findMillis(decline, count -> count <= peakCount * TAIL_PERCENT / 100));
        run.addFigure("replay_millis", samples.getLast().elapsedMillis());
    }

    private static long findMillis(List<Sample> samples, LongPredicate backlogCondition) {
        return samples.stream()
                .filter(sample -> backlogCondition.test(sample.getBacklogCount()))
                .findFirst()
                .orElseGet(samples::getLast)
                .elapsedMillis();
    }

    private static ReplicationSummary getStream(ClusterStatus status, Site site) {
        return status.sites().stream()
                .filter(siteStatus -> siteStatus.name().equals(site.getName()))
                .findFirst()
                .orElseThrow()
                .replication();
    }

    private static LoadShape createShape(ScenarioRun run) {
        return run.createShape().disableLagMeasurement();
    }
}
