package io.twinsite.bench.scenario;

import io.twinsite.bench.load.LoadShape;
import io.twinsite.bench.load.Locking;
import io.twinsite.bench.report.LoadReport;
import io.twinsite.bench.workload.KeySpace;
import io.twinsite.bench.workload.Mix;

/**
 * Compares other keys' latency at 70% of the saturation rate without and with the 50,000 locked documents of {@link
 * LocksScenario}, and then keeps the locks at the saturation rate, where P4 must still hold.
 */
final class HotLocksScenario implements Scenario {
    private static final double UTILIZATION = 0.7;
    private static final int MAX_P99_PERCENT = 150;

    @Override
    public KeySpace createKeySpace(BenchOptions options) {
        return new LocksScenario().createKeySpace(options);
    }

    @Override
    public LoadReport runScenario(ScenarioRun run) {
        BenchOptions options = run.getOptions();
        long capacity = OverloadScenario.measureCapacity(run, Mix.UPSERT);
        long rate = Math.round(UTILIZATION * (double) capacity);
        Locking locking = LocksScenario.createLocking(options);

        double controlMillis = getP99Millis(applyLoad(run, createShape(run, rate)));
        // The probes would add a load that the control lacks.
        LoadReport locked = applyLoad(run, createShape(run, rate).setLocking(locking.withoutRemoteTiming()));
        LoadReport saturated = applyLoad(run, createShape(run, capacity).setLocking(locking));

        run.addFigure("write_p99_micros_without_locks", Math.round(1e3 * controlMillis));
        run.addFigure("write_p99_micros_with_locks", Math.round(1e3 * getP99Millis(locked)));
        run.expectTimedAtMost(
                "write_p99_percent_of_control",
                Math.round(100 * getP99Millis(locked) / controlMillis),
                MAX_P99_PERCENT);
        run.addFigure("peak_lock_count", locked.server().peakLockCount());
        run.addFigure(
                "max_lock_delay_millis_at_saturation",
                Math.round(saturated.lockDelay().maxMillis()));
        run.expectAtLeast(
                "measured_deferred_writes_at_saturation", saturated.lockDelay().count(), 1);
        return locked;
    }

    private static LoadShape createShape(ScenarioRun run, long rate) {
        return run.createShape(rate).setMix(Mix.UPSERT).setWarmup(run.getOptions().warmup);
    }

    private static LoadReport applyLoad(ScenarioRun run, LoadShape shape) {
        LoadReport report = run.getSession().startLoad(shape).finishAfter(run.getOptions().duration);
        run.getSession().waitUntilDrained();
        return report;
    }

    private static double getP99Millis(LoadReport report) {
        return report.total().writeLatency().p99Millis();
    }
}
