package io.twinsite.bench.scenario;

import static java.util.Objects.requireNonNullElse;

import io.twinsite.bench.load.LoadShape;
import io.twinsite.bench.report.LoadReport;
import io.twinsite.bench.workload.KeySpace;
import io.twinsite.bench.workload.Mix;

/** Compares the CPU time of a write at saturation while the sites write separate keys, and while they write the same. */
final class SameKeysScenario implements Scenario {
    private static final int KEY_COUNT = 1_000;
    private static final int DEFAULT_CONCURRENCY = 2_048;
    private static final int MAX_COST_PERCENT = 200;

    @Override
    public KeySpace createKeySpace(BenchOptions options) {
        KeySpace keys = options.createKeySpace(KEY_COUNT, KEY_COUNT, 0);
        return new KeySpace(keys.prefix(), keys.ownCount(), keys.sharedCount(), 0, /* zipfExponent= */ 0);
    }

    @Override
    public LoadReport runScenario(ScenarioRun run) {
        long separateMicros = runLoad(run, Mix.IMPORT).serverCpuMicrosPerWrite();
        LoadReport report = runLoad(run, Mix.SHARED);
        run.addFigure("separate_keys_cpu_micros_per_write", separateMicros);
        run.expectAtMost(
                "cpu_cost_percent",
                100 * report.serverCpuMicrosPerWrite() / Math.max(1, separateMicros),
                run.getOptions().ignoresServiceLevel ? Long.MAX_VALUE : MAX_COST_PERCENT);
        return report;
    }

    private static LoadReport runLoad(ScenarioRun run, Mix mix) {
        BenchOptions options = run.getOptions();
        int concurrency = requireNonNullElse(options.concurrency, options.scaleCount(DEFAULT_CONCURRENCY));
        return run.getSession()
                .startLoad(LoadShape.ofConcurrency(concurrency)
                        .setMix(mix)
                        .setWarmup(options.warmup)
                        .disableLagMeasurement())
                .finishAfter(options.duration);
    }
}
