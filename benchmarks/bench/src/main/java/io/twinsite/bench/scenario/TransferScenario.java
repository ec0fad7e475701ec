package io.twinsite.bench.scenario;

import io.twinsite.bench.load.Load;
import io.twinsite.bench.load.Locking;
import io.twinsite.bench.report.LoadReport;
import io.twinsite.bench.workload.KeySpace;
import io.twinsite.model.Site;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.http.NodeStatus;
import io.twinsite.tools.Polling;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The standard workload while {@code --fault-node} returns with a current, an empty and an old disk. Each kind of transfer is
 * timed once, and then repeated with its receiver and with a source killed halfway.
 */
final class TransferScenario implements Scenario {
    /** Outlasts the elections after a kill, and leaves the checker time to learn of those that have failed. */
    private static final Duration ELECTION_WAIT = Locking.MAX_DELAY.dividedBy(2);

    private enum Disk {
        CURRENT,
        EMPTY,
        OLD
    }

    @Override
    public KeySpace createKeySpace(BenchOptions options) {
        return options.createStandardKeySpace();
    }

    @Override
    public LoadReport runScenario(ScenarioRun run) {
        BenchOptions options = run.getOptions();
        NodeName receiver = options.faultNode;
        NodeName source = run.getFaults().listNodes(Site.fromName(receiver.site())).stream()
                .filter(name -> !name.equals(receiver))
                .findFirst()
                .orElseThrow();
        run.getFaults().saveDisk(receiver);
        run.getFaults().restartNodes();
        StandardScenario.startImporters(run);
        Load load = StandardScenario.startLoad(run, run.createShape(), options.warmup);
        load.waitUntilMeasured(Duration.ZERO);
        for (Disk disk : Disk.values()) {
            long durationMillis = runTransfer(run, load, disk, null, Duration.ZERO);
            run.addFigure(disk.name().toLowerCase(Locale.ROOT) + "_disk_recovery_millis", durationMillis);
            for (NodeName victim : List.of(receiver, source)) {
                var _ = runTransfer(run, load, disk, victim, Duration.ofMillis(durationMillis / 2));
            }
        }
        run.getFaults().deleteSavedDisk(receiver);
        return load.finish();
    }

    /** Returns the milliseconds from the receiver's start until every replica has recovered. */
    private static long runTransfer(
            ScenarioRun run, Load load, Disk disk, @Nullable NodeName victim, Duration killDelay) {
        FaultInjector faults = run.getFaults();
        NodeName receiver = run.getOptions().faultNode;
        switch (disk) {
            case CURRENT -> {
                faults.killNode(receiver);
                Polling.sleep(run.getOptions().duration);
            }
            case EMPTY -> faults.destroyDisk(receiver);
            case OLD -> faults.restoreSavedDisk(receiver);
        }
        faults.startKilledNodes();
        long startNanos = System.nanoTime();
        if (victim != null) {
            Polling.sleep(killDelay);
            String figure = "%s_disk_%s_kill_recovering_count"
                    .formatted(disk.name().toLowerCase(Locale.ROOT), victim.equals(receiver) ? "receiver" : "source");
            long recoveringCount = countRecoveringReplicas(run);
            run.addFigure(figure, recoveringCount);
            faults.killNode(victim);
            if (!victim.equals(receiver)) {
                waitWithoutMajority(run, load, disk, recoveringCount);
            }
            faults.startKilledNodes();
        }
        faults.waitUntilRecovered();
        return ScenarioRun.measureMillisSince(startNanos);
    }

    /**
     * A recovering replica does not vote, so its partition has no majority while the source is down. That lasts longer than
     * P4's limit, which then counts from the source's return, and without interruption for the other partitions.
     */
    private static void waitWithoutMajority(ScenarioRun run, Load load, Disk disk, long recoveringCount) {
        long killNanos = System.nanoTime();
        Site site = Site.fromName(run.getOptions().faultNode.site());
        Polling.sleep(ELECTION_WAIT);
        Set<Integer> partitions = run.getSession().getObserver().fetchLeaderlessPartitions(site);
        load.recordLostMajority(site, killNanos, partitions);
        run.expectTimedAtMost(
                disk.name().toLowerCase(Locale.ROOT) + "_disk_source_kill_leaderless_count",
                partitions.size(),
                recoveringCount);
        Polling.sleep(Locking.MAX_DELAY.minus(ELECTION_WAIT));
    }

    private static long countRecoveringReplicas(ScenarioRun run) {
        return run.getSession().getObserver().fetchStatus().sites().stream()
                .flatMap(site -> site.nodes().stream())
                .mapToLong(NodeStatus::recoveringReplicaCount)
                .sum();
    }
}
