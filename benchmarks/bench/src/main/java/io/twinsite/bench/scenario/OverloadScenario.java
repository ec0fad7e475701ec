package io.twinsite.bench.scenario;

import io.twinsite.bench.BenchSession;
import io.twinsite.bench.load.LoadShape;
import io.twinsite.bench.report.LoadReport;
import io.twinsite.bench.workload.KeySpace;
import io.twinsite.bench.workload.Mix;

/**
 * Measures the capacity, and then offers three times as much while other clients read slowly or not at all. No node
 * may fail, what was acknowledged must replicate, and a light load must succeed afterwards.
 */
final class OverloadScenario implements Scenario {
    private static final int SATURATION_CONCURRENCY = 4_096;
    private static final int OVERLOAD_FACTOR = 3;
    private static final int RECOVERY_LOAD_DIVISOR = 5;

    @Override
    public KeySpace createKeySpace(BenchOptions options) {
        return options.createScaledKeySpace(0);
    }

    @Override
    public LoadReport runScenario(ScenarioRun run) {
        BenchOptions options = run.getOptions();
        BenchSession session = run.getSession();
        long capacity = measureCapacity(run, Mix.UPSERT);

        LoadReport overload = applyOverload(run, OVERLOAD_FACTOR * capacity);
        long stopNanos = System.nanoTime();
        session.waitUntilDrained();
        run.expectAtMost(
                "drain_millis",
                ScenarioRun.measureMillisSince(stopNanos),
                BenchSession.MAX_CONVERGENCE_TIME.toMillis());
        run.expectCondition(
                session.getObserver().waitUntilRecovered(BenchSession.MAX_CONVERGENCE_TIME),
                "a node did not survive the overload");

        LoadReport recovery = session.startLoad(LoadShape.ofRate((double) capacity / RECOVERY_LOAD_DIVISOR))
                .finishAfter(options.duration.dividedBy(OVERLOAD_FACTOR));
        run.expectAtMost("error_count_after_overload", recovery.total().getErrorCount(), 0);
        run.addFigure(
                "write_p99_millis_after_overload",
                Math.round(recovery.total().writeLatency().p99Millis()));
        return overload;
    }

    /** Returns the writes per second and site of a closed loop. */
    static long measureCapacity(ScenarioRun run, Mix mix) {
        BenchOptions options = run.getOptions();
        LoadShape saturation =
                LoadShape.ofConcurrency(SATURATION_CONCURRENCY).setMix(mix).setWarmup(options.warmup);
        LoadReport load =
                run.getSession().startLoad(saturation).finishAfter(options.duration.dividedBy(OVERLOAD_FACTOR));
        long capacity = Math.ceilDiv(load.writesPerSecond() + 1, 2);
        run.addFigure("capacity_per_site", capacity);
        run.getSession().waitUntilDrained();
        return capacity;
    }

    private static LoadReport applyOverload(ScenarioRun run, long rate) {
        run.getWorkers().getClients().forEach(client -> client.setRetriesRefusals(false));
        try (var _ = new SlowClients(run)) {
            return run.getSession().startLoad(run.createShape(rate)).finishAfter(run.getOptions().duration);
        } finally {
            run.getWorkers().getClients().forEach(client -> client.setRetriesRefusals(true));
        }
    }
}
