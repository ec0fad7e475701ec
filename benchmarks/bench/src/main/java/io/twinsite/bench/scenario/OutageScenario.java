package io.twinsite.bench.scenario;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;

import io.twinsite.bench.BenchSession;
import io.twinsite.bench.ClusterCounters;
import io.twinsite.bench.report.LoadReport;
import io.twinsite.bench.workload.KeySpace;
import io.twinsite.bench.workload.Mix;
import io.twinsite.protocol.config.Bandwidth;
import io.twinsite.tools.Polling;
import io.twinsite.tools.link.LinkControl;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A long outage over a few hot keys ends on a 100 Mbit link, which cannot carry the whole backlog in 60 s. The sites
 * must converge within that time nevertheless (rule 9), and every loser must still be recorded with its body.
 */
final class OutageScenario implements Scenario {
    private static final int HOT_KEY_COUNT = 10_000;
    private static final int MUTATION_COUNT = 4_000_000;
    private static final int LINK_BITS_PER_SECOND = 100_000_000;

    @Override
    public KeySpace createKeySpace(BenchOptions options) {
        int ownCount = options.scaleCount(HOT_KEY_COUNT);
        return options.createKeySpace(ownCount, KeySpace.computeSharedCount(ownCount), 0);
    }

    @Override
    public LoadReport runScenario(ScenarioRun run) {
        BenchOptions options = run.getOptions();
        ClusterCounters initialCounters = run.fetchCounters();
        LoadReport report = Backlog.bufferWrites(run, Mix.UPSERT, options.scaleCount(MUTATION_COUNT));
        run.getWorkers()
                .upsertKeys(
                        "Overwriting at west",
                        WEST,
                        index -> index >= run.getKeys().getSharedIndex(0));

        run.getFaults().changeLink(link -> link.setBandwidth(new Bandwidth(options.scaleCount(LINK_BITS_PER_SECOND))));
        run.getFaults().changeLink(LinkControl::healLink);
        long healNanos = System.nanoTime();
        Polling.waitUntil(BenchSession.MAX_CONVERGENCE_TIME.multipliedBy(2), () -> countDifferingKeys(run) == 0);
        run.expectAtMost(
                "convergence_millis",
                ScenarioRun.measureMillisSince(healNanos),
                BenchSession.MAX_CONVERGENCE_TIME.toMillis());
        run.getSession().waitUntilDrained();
        run.addFigure("drain_millis", ScenarioRun.measureMillisSince(healNanos));

        ClusterCounters counters = run.fetchCounters();
        run.expectAtLeast(
                "elided_mutation_count", counters.getIncrease(ClusterCounters.ELIDED_MUTATIONS, initialCounters), 1);
        run.expectAtMost(
                "discarded_body_count", counters.getIncrease(ClusterCounters.DISCARDED_BODIES, initialCounters), 0);
        return report;
    }

    private static int countDifferingKeys(ScenarioRun run) {
        var count = new AtomicInteger();
        run.getWorkers()
                .sweepKeys(
                        "Comparing the sites",
                        _ -> true,
                        (worker, keyIndex, onCompletion) -> worker.readDocument(
                                EAST,
                                keyIndex,
                                east -> worker.readDocument(WEST, keyIndex, west -> {
                                    count.addAndGet(
                                            east.isSuccessful() && east.vector().equals(west.vector()) ? 0 : 1);
                                    onCompletion.accept(true);
                                })));
        return count.get();
    }
}
