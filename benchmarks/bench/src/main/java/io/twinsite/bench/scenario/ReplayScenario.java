package io.twinsite.bench.scenario;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;

import io.twinsite.bench.ClusterObserver;
import io.twinsite.bench.load.Load;
import io.twinsite.bench.report.LoadReport;
import io.twinsite.bench.report.ServiceLevel;
import io.twinsite.bench.workload.KeySpace;
import io.twinsite.bench.workload.Mix;
import io.twinsite.protocol.config.Durations;
import io.twinsite.protocol.http.ReplicationSummary;
import java.time.Duration;
import java.util.function.Predicate;

/**
 * East buffers 10 million mutations while the link is cut, and west then overwrites some of their keys. During the
 * replay a node dies at each site and the streams are rewound, while both sites take the standard workload.
 */
final class ReplayScenario implements Scenario {
    private static final int MUTATION_COUNT = 10_000_000;
    private static final int KEY_COUNT = 2_000_000;
    private static final int KEYS_PER_OVERWRITE = 25;
    private static final double BACKLOG_FRACTION_AT_KILL = 0.8;
    private static final double BACKLOG_FRACTION_AT_REWIND = 0.5;
    private static final Duration REPLAY_TIMEOUT = Duration.ofMinutes(10);

    /** The longest that a failover may stall a local write. */
    private static final long MAX_STALL_MILLIS = 3_000;

    @Override
    public KeySpace createKeySpace(BenchOptions options) {
        return options.createKeySpace(options.scaleCount(options.keyCount), options.scaleCount(KEY_COUNT), 0);
    }

    @Override
    public LoadReport runScenario(ScenarioRun run) {
        int mutationCount = run.getOptions().scaleCount(MUTATION_COUNT);
        FaultInjector faults = run.getFaults();
        LoadReport buffering = Backlog.bufferWrites(run, Mix.CONTENDED, mutationCount);
        run.addFigure("peak_heap_bytes_while_buffering", buffering.server().peakHeapBytes());
        int firstSharedIndex = run.getKeys().getSharedIndex(0);
        run.getWorkers()
                .upsertKeys(
                        "Overwriting at west",
                        WEST,
                        index -> index >= firstSharedIndex && index % KEYS_PER_OVERWRITE == 0);

        Load localWrites = run.getSession().startLoad(run.createShape().disableLagMeasurement());
        faults.restoreLink();
        long healNanos = System.nanoTime();
        waitForEastStream(run, stream -> stream.backlogCount() <= BACKLOG_FRACTION_AT_KILL * mutationCount);
        faults.killNode(faults.listNodes(EAST).getLast());
        faults.killNode(faults.listNodes(WEST).getFirst());
        waitForEastStream(run, stream -> stream.backlogCount() <= BACKLOG_FRACTION_AT_REWIND * mutationCount);
        faults.rewindStreams(EAST);
        waitForEastStream(run, stream -> stream.lagMillis() <= ServiceLevel.MAX_LAG_MILLIS);
        run.addFigure("replay_millis", ScenarioRun.measureMillisSince(healNanos));
        faults.rewindStreams(EAST);

        LoadReport report = localWrites.finish();
        run.expectAtLeast(
                "local_writes_during_replay",
                report.total().acknowledgedCount(),
                1 + report.total().getErrorCount());
        if (!run.getOptions().ignoresServiceLevel) {
            run.expectAtMost(
                    "longest_local_write_millis",
                    Math.round(report.total().writeLatency().maxMillis()),
                    MAX_STALL_MILLIS);
        }
        return report;
    }

    /** A partition without a leader is missing from the status, so the condition counts only while all of them serve. */
    private static void waitForEastStream(ScenarioRun run, Predicate<ReplicationSummary> condition) {
        boolean isMet = run.getSession()
                .getObserver()
                .waitForStatus(
                        REPLAY_TIMEOUT,
                        status -> status.sites().stream()
                                .anyMatch(site -> site.name().equals(EAST.getName())
                                        && ClusterObserver.isServing(site)
                                        && condition.test(site.replication())));
        run.expectCondition(isMet, "the replay stalled: timeout=" + Durations.format(REPLAY_TIMEOUT));
    }
}
