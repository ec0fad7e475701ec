package io.twinsite.bench.scenario;

import static io.twinsite.model.Site.EAST;

import io.twinsite.bench.ClusterCounters;
import io.twinsite.bench.load.Load;
import io.twinsite.bench.load.Locking;
import io.twinsite.bench.report.Distribution;
import io.twinsite.bench.report.LoadReport;
import io.twinsite.bench.report.ServerUsage;
import io.twinsite.bench.report.ServiceLevel;
import io.twinsite.bench.report.WindowReport;
import io.twinsite.bench.workload.KeySpace;
import java.util.List;

/**
 * 50,000 documents are locked for nearly the whole lock duration and locked again at once, while both sites write
 * them. The first period has no fault, and the second starts with the death of a node.
 */
final class LocksScenario implements Scenario {
    private static final double MIN_HOLD_FRACTION = 0.9;
    private static final double LOCKED_WRITE_FRACTION = 0.2;

    /** One read, and a second one if the first swap fails (rule 3). */
    private static final int MAX_READS_PER_1000_WRITES = 2_000;

    @Override
    public KeySpace createKeySpace(BenchOptions options) {
        return options.createScaledKeySpace(options.scaleCount(BenchOptions.CUSTOMER_LOCKED_KEY_COUNT));
    }

    @Override
    public LoadReport runScenario(ScenarioRun run) {
        BenchOptions options = run.getOptions();
        Locking locking = createLocking(options);
        ClusterCounters initialCounters = run.fetchCounters();
        Load load = run.getSession()
                .startLoad(run.createShape().setWarmup(options.warmup).setLocking(locking));
        load.waitUntilMeasured(options.duration.plusMillis(ServiceLevel.MAX_LAG_MILLIS));
        checkReplicationCost(run, initialCounters, load);

        run.getFaults().killNode(run.getFaults().listNodes(EAST).getLast());
        LoadReport report = load.finishAfter(options.duration.multipliedBy(2));

        int faultFreeWindowCount = (int) options.duration.dividedBy(ServiceLevel.WINDOW);
        List<WindowReport> faultFreeWindows = report.windows().subList(0, faultFreeWindowCount);
        run.expectServiceLevel(
                LoadReport.of(report.durationSeconds() / 2, faultFreeWindows, Distribution.EMPTY, ServerUsage.NONE));
        run.expectAtLeast("measured_deferred_writes", report.lockDelay().count(), 1);
        return report;
    }

    static Locking createLocking(BenchOptions options) {
        return new Locking(options.lockDuration, MIN_HOLD_FRACTION, LOCKED_WRITE_FRACTION);
    }

    /** Neither cost may depend on how long the locks are held. */
    private static void checkReplicationCost(ScenarioRun run, ClusterCounters initialCounters, Load load) {
        ClusterCounters counters = run.fetchCounters();
        long writeCount = Math.max(1, load.getAcknowledgedCount());
        long readCount = counters.getIncrease(ClusterCounters.METADATA_READS, initialCounters);

        run.expectAtMost("metadata_reads_per_1000_writes", 1_000 * readCount / writeCount, MAX_READS_PER_1000_WRITES);
        run.expectEachWriteSentOnce(initialCounters, load);
    }
}
