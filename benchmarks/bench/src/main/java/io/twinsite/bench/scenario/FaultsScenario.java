package io.twinsite.bench.scenario;

import io.twinsite.bench.load.Load;
import io.twinsite.bench.report.LoadReport;
import io.twinsite.bench.workload.KeySpace;
import io.twinsite.model.Site;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.config.Sites;
import io.twinsite.tools.Polling;
import io.twinsite.tools.link.LinkControl;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The standard workload under a sequence of faults that the seed determines. Each round may disturb the link and a
 * clock, disturbs one node at either or both sites, and then waits until every replica has recovered.
 */
final class FaultsScenario implements Scenario {

    private static final int MAX_FAULT_MILLIS = 4_000;

    private static final int MIN_FAULT_MILLIS = 200;
    private static final int MAX_CLOCK_OFFSET_SECONDS = 300;

    private enum NodeFault {
        KILL,
        KILL_AT_BOTH_SITES,
        PAUSE,
        DESTROY_DISK
    }

    private enum EnvironmentFault {
        NONE,
        CUT_LINK,
        CUT_ONE_DIRECTION,
        STEP_CLOCK
    }

    @Override
    public KeySpace createKeySpace(BenchOptions options) {
        return options.createStandardKeySpace();
    }

    @Override
    public LoadReport runScenario(ScenarioRun run) {
        BenchOptions options = run.getOptions();
        StandardScenario.startImporters(run);
        Load load = StandardScenario.startLoad(run, run.createShape(), options.warmup);
        load.waitUntilMeasured(Duration.ZERO);
        var random = new SplittableRandom(options.seed);
        long startNanos = System.nanoTime();
        int roundCount = 0;
        while (ScenarioRun.measureMillisSince(startNanos) < options.duration.toMillis()) {
            runRound(run.getFaults(), random);
            roundCount++;
        }
        run.addFigure("fault_round_count", roundCount);
        return load.finish();
    }

    private static void runRound(FaultInjector faults, SplittableRandom random) {
        Site site = selectRandomly(List.of(Site.values()), random);
        NodeName node = selectRandomly(faults.listNodes(site), random);
        NodeName remoteNode = selectRandomly(faults.listNodes(site.getPeer()), random);
        Duration duration = Duration.ofMillis(random.nextInt(MIN_FAULT_MILLIS, MAX_FAULT_MILLIS));
        switch (selectRandomly(List.of(EnvironmentFault.values()), random)) {
            case NONE -> {}
            case CUT_LINK -> faults.changeLink(LinkControl::cutLink);
            case CUT_ONE_DIRECTION -> faults.changeLink(link -> link.cutLinkFrom(selectRandomly(Sites.NAMES, random)));
            case STEP_CLOCK ->
                faults.setClockOffset(
                        List.of(remoteNode),
                        Duration.ofSeconds(random.nextInt(-MAX_CLOCK_OFFSET_SECONDS, MAX_CLOCK_OFFSET_SECONDS)));
        }
        switch (selectRandomly(List.of(NodeFault.values()), random)) {
            case KILL -> faults.killNode(node);
            case KILL_AT_BOTH_SITES -> List.of(node, remoteNode).forEach(faults::killNode);
            case PAUSE -> faults.pauseNode(node);
            case DESTROY_DISK -> faults.destroyDisk(node);
        }
        Polling.sleep(duration);
        faults.undoFaults();
        faults.waitUntilRecovered();
        Polling.sleep(duration);
    }

    private static <T> T selectRandomly(List<T> choices, SplittableRandom random) {
        return choices.get(random.nextInt(choices.size()));
    }
}
