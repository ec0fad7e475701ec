package io.twinsite.simulation.fault;

import io.twinsite.simulation.cluster.Disaster;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.Scheduler;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Injects overlapping faults. Each run enables a random subset of the kinds, so that rare combinations get dense runs. */
public final class FaultInjector {
    private static final double DISASTER_RUN_PROBABILITY = 0.2;
    private static final Set<String> PLANNED_FAULT_NAMES = Set.of("drain_node", "remove_node", "leadership_transfer");
    private static final int BACKUP_COUNT = 3;
    private static final List<Duration> MAX_INTERVALS =
            List.of(Duration.ofMillis(400), Duration.ofSeconds(1), Duration.ofSeconds(3));
    private static final List<Duration> MAX_DURATIONS =
            List.of(Duration.ofMillis(50), Duration.ofMillis(1500), Duration.ofSeconds(5));

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final Consumer<String> logger;
    private final Backups backups;
    private final DamageOperator damageOperator;
    private final GracefulStop gracefulStop;
    private final Duration maxInterval;
    private final List<Fault> faults = new ArrayList<>();
    private final SortedMap<Integer, Runnable> undoActions = new TreeMap<>();
    private int injectedCount;
    private boolean isStopped;

    /**
     * {@code isPlanned} selects only planned handovers. {@code disasterListener} runs before a site goes backward as a
     * whole.
     */
    public FaultInjector(
            SimulatedCluster cluster,
            boolean isPlanned,
            boolean hasNewerDisks,
            Consumer<Disaster> disasterListener,
            Consumer<String> logger) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.logger = logger;
        this.backups = new Backups(cluster);
        this.maxInterval = scheduler.pickElement(MAX_INTERVALS);
        faults.addAll(new ProcessFaults(cluster).listFaults());
        var diskFaults = new DiskFaults(cluster, backups);
        faults.addAll(diskFaults.listFaults());
        faults.addAll(new NetworkFaults(cluster).listFaults());
        faults.addAll(new DegradationFaults(cluster).listFaults());

        damageOperator = new DamageOperator(cluster, disasterListener);
        gracefulStop = new GracefulStop(cluster);
        if (isPlanned) {
            faults.removeIf(fault -> !PLANNED_FAULT_NAMES.contains(fault.name()));
            faults.add(new Fault("graceful_stop", gracefulStop::stopNode));
            return;
        }
        double enabledShare = scheduler.getRandom().nextDouble(0.15, 0.8);
        faults.removeIf(_ -> !scheduler.drawBoolean(enabledShare));
        if (hasNewerDisks) {
            new Disasters(cluster, backups, diskFaults, disasterListener).addNewerDiskFaults(faults);
        } else if (scheduler.drawBoolean(DISASTER_RUN_PROBABILITY)) {
            new Disasters(cluster, backups, diskFaults, disasterListener).addRandomFault(faults);
        }
    }

    /** Injects faults until {@link #healFaults}, which is expected after {@code duration}. */
    public void startFaults(Duration duration) {
        backups.takeBackup();
        for (int count = 1; count < BACKUP_COUNT; count++) {
            scheduler.scheduleWithin(duration, backups::takeBackup);
        }
        scheduler.scheduleWithin(maxInterval, this::injectFault);
    }

    public void healFaults() {
        isStopped = true;
        damageOperator.scheduleInspection();
        List.copyOf(undoActions.keySet()).forEach(this::undoFault);
    }

    public boolean isRestartInProgress() {
        return gracefulStop.isInProgress();
    }

    private void injectFault() {
        if (isStopped || faults.isEmpty()) {
            return;
        }
        var fault = scheduler.pickElement(faults);
        var node = pickNode();
        var undoAction = fault.injector().apply(node);
        if (undoAction != Fault.SKIPPED) {
            int number = ++injectedCount;
            logger.accept("fault " + number + " starts: " + fault.name() + " at " + node.getId());
            scheduler.addCoverage("fault." + fault.name(), 1);
            undoActions.put(number, undoAction);
            scheduler.scheduleWithin(scheduler.pickElement(MAX_DURATIONS), () -> undoFault(number));
        }
        scheduler.scheduleWithin(maxInterval, this::injectFault);
    }

    private SimulatedNode pickNode() {
        var node = scheduler.pickElement(cluster.getNodes());
        return scheduler.drawBoolean(0.5)
                ? node
                : cluster.findLeader(scheduler.pickElement(cluster.getGroups()))
                        .map(Replica::node)
                        .orElse(node);
    }

    private void undoFault(int number) {
        var undoAction = undoActions.remove(number);
        if (undoAction != null) {
            logger.accept("fault " + number + " ends");
            undoAction.run();
        }
    }
}
