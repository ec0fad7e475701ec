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
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The standard workload while {@code --fault-node} returns with a current, an empty and an old disk. Each kind of transfer is
 * timed once, and then repeated with its receiver and with a source killed halfway.
 */
final class TransferScenario implements Scenario {
    /** Lets the clients notice a kill, so that no probe is sent to the killed node. */
    private static final Duration PROBE_DELAY = Duration.ofSeconds(1);

    /** Outlasts the elections, and ends before a write can exceed P4's limit. */
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(6);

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
     * A recovering replica either does not vote or cannot append yet, so its partition has no majority while the source is
     * down. That lasts longer than P4's limit, which then counts from the source's return for those partitions only.
     */
    private static void waitWithoutMajority(ScenarioRun run, Load load, Disk disk, long recoveringCount) {
        long killNanos = System.nanoTime();
        Site site = Site.fromName(run.getOptions().faultNode.site());
        Polling.sleep(PROBE_DELAY);
        Set<Integer> partitions = findUnwritablePartitions(run, site);
        load.recordLostMajority(site, killNanos, partitions);
        run.expectTimedAtMost(
                disk.name().toLowerCase(Locale.ROOT) + "_disk_source_kill_unwritable_count",
                partitions.size(),
                recoveringCount);
        Polling.sleep(Locking.MAX_DELAY.minus(PROBE_DELAY).minus(PROBE_TIMEOUT));
    }

    private static Set<Integer> findUnwritablePartitions(ScenarioRun run, Site site) {
        Set<Integer> partitions = run.getWorkers().runAction((worker, result) -> {
            Set<Integer> pending = ConcurrentHashMap.newKeySet();
            worker.findMarkerIndexes(site).forEach((partition, keyIndex) -> {
                pending.add(partition);
                worker.upsertDocument(site, keyIndex, write -> {
                    if (write.isSuccessful()) {
                        pending.remove(partition);
                    }
                });
            });
            result.accept(pending);
        });
        Polling.sleep(PROBE_TIMEOUT);
        return Set.copyOf(partitions);
    }

    private static long countRecoveringReplicas(ScenarioRun run) {
        return run.getSession().getObserver().fetchStatus().sites().stream()
                .flatMap(site -> site.nodes().stream())
                .mapToLong(NodeStatus::recoveringReplicaCount)
                .sum();
    }
}
