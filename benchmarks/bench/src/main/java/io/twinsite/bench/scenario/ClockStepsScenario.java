package io.twinsite.bench.scenario;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;

import io.twinsite.bench.load.Load;
import io.twinsite.bench.report.LoadReport;
import io.twinsite.bench.workload.KeySpace;
import io.twinsite.model.Site;
import io.twinsite.protocol.config.NodeName;
import java.time.Duration;
import java.util.List;

/** Under the standard workload, each site's clocks step by minutes in both directions, and then one node's by a year. */
final class ClockStepsScenario implements Scenario {
    private record Step(Site site, int maxNodeCount, Duration offset) {}

    private static final List<Step> STEPS = List.of(
            new Step(EAST, Integer.MAX_VALUE, Duration.ofMinutes(3)),
            new Step(EAST, Integer.MAX_VALUE, Duration.ofMinutes(-3)),
            new Step(WEST, Integer.MAX_VALUE, Duration.ofMinutes(5)),
            new Step(WEST, Integer.MAX_VALUE, Duration.ofMinutes(-5)),
            new Step(EAST, 1, Duration.ofDays(365)));

    @Override
    public KeySpace createKeySpace(BenchOptions options) {
        return options.createStandardKeySpace();
    }

    @Override
    public LoadReport runScenario(ScenarioRun run) {
        BenchOptions options = run.getOptions();
        StandardScenario.startImporters(run);
        Load load = StandardScenario.startLoad(run, run.createShape(), options.warmup);
        for (int index = 0; index < STEPS.size(); index++) {
            load.waitUntilMeasured(options.duration.multipliedBy(index).dividedBy(STEPS.size()));
            Step step = STEPS.get(index);
            List<NodeName> nodes = run.getFaults().listNodes(step.site).stream()
                    .limit(step.maxNodeCount)
                    .toList();
            run.getFaults().setClockOffset(nodes, step.offset);
        }
        return load.finishAfter(options.duration);
    }
}
