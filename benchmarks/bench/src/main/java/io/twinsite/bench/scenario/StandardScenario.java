package io.twinsite.bench.scenario;

import static io.twinsite.tools.terminal.Quantities.formatCount;

import io.twinsite.bench.load.Load;
import io.twinsite.bench.load.LoadShape;
import io.twinsite.bench.load.Locking;
import io.twinsite.bench.report.LoadReport;
import io.twinsite.bench.report.ServiceLevel;
import io.twinsite.bench.workload.KeySpace;
import io.twinsite.bench.workload.Mix;
import io.twinsite.model.Site;
import io.twinsite.protocol.config.Durations;
import io.twinsite.tools.Polling;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.terminal.Terminal;
import java.time.Duration;
import java.time.Instant;

/** The standard workload without faults: at a given rate, at the highest rate within the service level, or saturated. */
final class StandardScenario implements Scenario {
    private static final Duration TRIAL_WARMUP = Duration.ofSeconds(3);
    private static final int MAX_CONFIRMATION_COUNT = 3;
    private static final double CONFIRMATION_BACKOFF = 0.85;

    @Override
    public KeySpace createKeySpace(BenchOptions options) {
        return options.createStandardKeySpace();
    }

    @Override
    public LoadReport runScenario(ScenarioRun run) {
        BenchOptions options = run.getOptions();
        waitForStartTime(options);
        startImporters(run);
        if (options.concurrency != null) {
            var shape = LoadShape.ofConcurrency(Math.ceilDiv(options.concurrency, options.clientCount));
            return startLoad(run, shape, options.warmup).finishAfter(options.duration);
        }
        LoadReport load = options.rate != null
                ? startLoad(run, run.createShape().setRamp(options.warmup.dividedBy(2)), options.warmup)
                        .finishAfter(options.duration)
                : runAtHighestRate(run);
        run.expectServiceLevel(load);
        return load;
    }

    static void startImporters(ScenarioRun run) {
        if (!run.getOptions().omitsImporters && run.getOptions().mix != Mix.UPSERT) {
            run.startImporters(/* rewritesBody= */ false, run.getOptions().importDelay);
        }
    }

    static Load startLoad(ScenarioRun run, LoadShape shape, Duration warmup) {
        BenchOptions options = run.getOptions();
        if (options.nearSite != null) {
            shape.setNearSite(Site.fromName(options.nearSite));
        }
        return run.getSession()
                .startLoad(shape.setMix(options.mix)
                        .setWarmup(warmup)
                        .setLocking(Locking.ofStandard(options.lockDuration)));
    }

    /** Short trials find a candidate, which must then hold for the whole duration. */
    private static LoadReport runAtHighestRate(ScenarioRun run) {
        startLoad(run, run.createShape(), run.getOptions().warmup).finish();
        long rate = RateSearch.findHighestRate(
                trialRate -> ServiceLevel.findMisses(runTrial(run, trialRate, ServiceLevel.WINDOW))
                        .isEmpty());
        for (int attemptCount = 1; ; attemptCount++) {
            LoadReport load = runTrial(run, rate, run.getOptions().duration);
            if (ServiceLevel.findMisses(load).isEmpty()
                    || attemptCount == MAX_CONFIRMATION_COUNT
                    || rate <= RateSearch.MIN_RATE) {
                return load;
            }
            rate = Math.round(rate * CONFIRMATION_BACKOFF);
        }
    }

    private static LoadReport runTrial(ScenarioRun run, long rate, Duration duration) {
        run.getSession().waitUntilDrained();
        LoadReport load = startLoad(run, run.createShape(rate), TRIAL_WARMUP).finishAfter(duration);
        Terminal.printDiagnostic("%s writes/s per site for %s: %s"
                .formatted(
                        formatCount(rate),
                        Durations.format(duration),
                        ServiceLevel.findMisses(load).stream().findFirst().orElse("within the service level")));
        return load;
    }

    static void waitForStartTime(BenchOptions options) {
        Instant startTime = options.startTime;
        if (startTime == null) {
            return;
        }
        Instant now = Instant.now();
        if (now.isAfter(startTime)) {
            throw new ToolException(
                    "--start-at passed before the client was ready: start_at=%s, now=%s".formatted(startTime, now));
        }
        Polling.sleep(Duration.between(now, startTime));
    }
}
