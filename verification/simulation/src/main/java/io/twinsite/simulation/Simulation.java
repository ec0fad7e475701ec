package io.twinsite.simulation;

import io.twinsite.model.Key;
import io.twinsite.simulation.check.Invariants;
import io.twinsite.simulation.check.Quiescence;
import io.twinsite.simulation.check.Violation;
import io.twinsite.simulation.cluster.ClusterSettings;
import io.twinsite.simulation.cluster.PlacementSettings;
import io.twinsite.simulation.cluster.Scheduler;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import io.twinsite.simulation.fault.Degradation;
import io.twinsite.simulation.fault.DegradationFaults;
import io.twinsite.simulation.fault.FaultInjector;
import io.twinsite.simulation.workload.Profile;
import io.twinsite.simulation.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One run: requests under faults, then recovery, then writes that must succeed, with checks throughout. */
public final class Simulation {
    private static final Duration WARM_UP_DURATION = Duration.ofSeconds(1);
    private static final Duration FAULT_DURATION = Duration.ofSeconds(15);
    private static final Duration CONVERGENCE_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
    /** A restored site looks idle until its handshakes arrive, so quiescence must last for several checks. */
    private static final int QUIESCENT_CHECK_COUNT = 4;

    private static final int NEW_KEY_COUNT = 8;

    /** One seed in this many has planned handovers and no failures. A prime combines them with every profile. */
    private static final int PLANNED_RUN_PERIOD = 11;

    /** One seed in this many starts its faults during the first boot. */
    private static final int EARLY_FAULT_PERIOD = 7;

    /** In each period, the seeds from this one have documents that expire. */
    private static final int FIRST_EXPIRY_SEED = 300;

    private static final int EXPIRY_PERIOD = 500;

    /** One seed in this many has migrated writes. */
    private static final int MIGRATION_PERIOD = 13;

    private static final double DEGRADATION_TRIAL_PROBABILITY = 0.06;

    private final Scheduler scheduler;
    private final SimulatedCluster cluster;
    private final Invariants invariants;
    private final Workload workload;
    private final FaultInjector faults;
    private final boolean isPlanned;
    private final boolean hasEarlyFaults;
    private final Consumer<String> logger;

    /**
     * The outcome of a run.
     *
     * @param traceHash a hash of every frame and its time
     * @param coverage how often each fault and each notable event occurred
     * @param failure the violation or unexpected exception that ended the run, or null
     */
    public record Result(
            long seed,
            long traceHash,
            SortedMap<String, Long> coverage,
            @Nullable Throwable failure) {}

    private Simulation(long seed, int nodesPerSite, boolean hasNewerDisks, Consumer<String> logger) {
        this.logger = logger;
        scheduler = new Scheduler(seed);
        var profile = Profile.ofSeed(seed);
        cluster = new SimulatedCluster(scheduler, ClusterSettings.drawSettings(scheduler, nodesPerSite));
        cluster.setCpuSlowdownFactor(profile.getCpuSlowdownFactor());
        isPlanned = Math.floorMod(seed, PLANNED_RUN_PERIOD) == PLANNED_RUN_PERIOD - 1;
        hasEarlyFaults = !isPlanned && Math.floorMod(seed, EARLY_FAULT_PERIOD) == EARLY_FAULT_PERIOD - 1;
        invariants = new Invariants(cluster);
        cluster.setApplyListener(invariants::onEntriesApplied);
        workload = new Workload(cluster, invariants);
        if (Math.floorMod(seed, EXPIRY_PERIOD) >= FIRST_EXPIRY_SEED) {
            workload.enableExpiry();
        }
        if (Math.floorMod(seed, MIGRATION_PERIOD) == MIGRATION_PERIOD - 1) {
            workload.enableMigration();
        }
        workload.scheduleBurst(profile);
        faults = new FaultInjector(
                cluster,
                isPlanned,
                hasNewerDisks,
                invariants::recordDisaster,
                message -> logger.accept(formatTime() + message));
    }

    /** Runs {@code seed}; {@code nodesPerSite} is 0 to let the seed choose. {@code logger} gets the settings and faults. */
    public static Result runSeed(long seed, int nodesPerSite, Consumer<String> logger) {
        return runSeed(seed, nodesPerSite, /* hasNewerDisks= */ false, logger);
    }

    /** With {@code hasNewerDisks}, the run's disaster is a restore after which newer disks return. */
    static Result runSeed(long seed, int nodesPerSite, boolean hasNewerDisks, Consumer<String> logger) {
        var simulation = new Simulation(seed, nodesPerSite, hasNewerDisks, logger);
        logger.accept(simulation.cluster.getSettings().toString());
        Throwable failure = null;
        try {
            simulation.runPhases();
        } catch (RuntimeException | AssertionError throwable) {
            failure = throwable;
        }
        logger.accept(simulation.formatTime() + "the run ends");
        simulation.cluster.getNodes().forEach(SimulatedNode::killProcess);
        return new Result(seed, simulation.scheduler.getTraceHash(), simulation.scheduler.getCoverage(), failure);
    }

    private String formatTime() {
        return TimeUnit.NANOSECONDS.toMillis(scheduler.getNowNanos()) + " ms: ";
    }

    private void runPhases() {
        boolean hasDegradationTrial = !isPlanned && scheduler.drawBoolean(DEGRADATION_TRIAL_PROBABILITY);
        // A trial's fault must be shorter than the delay after which an unreachable node is replaced.
        PlacementSettings placement = hasDegradationTrial
                ? PlacementSettings.DEFAULTS
                : cluster.getSettings().placement();
        cluster.enableCoordinators(placement.replacementDelay());
        cluster.enableSalvageForwarders();
        cluster.getNodes().forEach(SimulatedNode::startProcess);
        if (hasDegradationTrial) {
            runFor(DegradationTrial.PREPARATION_TIME);
        }
        if (isPlanned) {
            // A burst's clients renew their locks until stopRequests, so the cluster might never become quiescent.
            workload.runWithoutBurst(this::waitUntilQuiescent);
            invariants.checkPlannedHandovers();
            workload.enableRetries();
        }
        workload.startRequests();
        if (!hasEarlyFaults || hasDegradationTrial) {
            runFor(WARM_UP_DURATION);
        }
        if (hasDegradationTrial) {
            runDegradationTrial();
        }
        faults.startFaults(FAULT_DURATION);
        runFor(FAULT_DURATION);

        faults.healFaults();
        workload.stopRequests();
        while (faults.isRestartInProgress()) {
            runFor(CHECK_INTERVAL);
        }
        waitUntilQuiescent();
        invariants.onQuiescence();

        workload.startProbes(cluster.getSettings().partitionCount());
        waitUntilQuiescent();
        invariants.onQuiescence();
        waitUntilRoutingIsChecked();
        probeCorrectedClocks();
    }

    private void runDegradationTrial() {
        Degradation kind = scheduler.pickElement(List.of(Degradation.values()));
        SimulatedNode node = scheduler.pickElement(cluster.getNodes());
        logger.accept(formatTime() + "trial starts: " + kind + " at " + node.getId());
        scheduler.addCoverage("trial." + kind.name().toLowerCase(Locale.ROOT), 1);
        new DegradationTrial(cluster, this::runFor, node, kind.getExpectedReason())
                .checkReaction(new DegradationFaults(cluster).injectFault(kind, node));
    }

    // The routing check has outlasted ClockCorrection's settling time, so these writes must have correct timestamps.
    private void probeCorrectedClocks() {
        if (cluster.getNodes().stream().anyMatch(node -> node.getWallClock().getLastErrorNanos() > 0)) {
            workload.startProbes(IntStream.range(0, NEW_KEY_COUNT)
                    .mapToObj(index -> Key.of("new-" + index))
                    .toList());
            waitUntilQuiescent();
        }
    }

    private void waitUntilRoutingIsChecked() {
        long deadlineNanos = scheduler.getNowNanos() + CONVERGENCE_TIMEOUT.toNanos();
        while (!invariants.isRoutingChecked()) {
            if (scheduler.getNowNanos() > deadlineNanos) {
                throw new Violation("liveness: leaders still change 60 s after the last request");
            }
            runFor(CHECK_INTERVAL);
        }
    }

    private void runFor(Duration duration) {
        // A step ends only when no task is preempted, which takes several intervals in a large cluster.
        long endNanos = scheduler.getNowNanos() + duration.toNanos();
        while (scheduler.getNowNanos() < endNanos) {
            scheduler.runFor(CHECK_INTERVAL);
            invariants.onTimeElapsed(CHECK_INTERVAL.toNanos());
        }
    }

    private void waitUntilQuiescent() {
        long deadlineNanos = scheduler.getNowNanos() + CONVERGENCE_TIMEOUT.toNanos();
        int quiescentCount = 0;
        while (quiescentCount < QUIESCENT_CHECK_COUNT) {
            runFor(CHECK_INTERVAL);
            var busyGroup = Quiescence.findBusyGroup(cluster);
            boolean hasPendingSalvage = cluster.getNodes().stream()
                    .anyMatch(node -> node.getSalvage().hasPendingFiles());
            quiescentCount = workload.isIdle() && busyGroup.isEmpty() && !hasPendingSalvage ? quiescentCount + 1 : 0;
            if (quiescentCount == 0 && scheduler.getNowNanos() > deadlineNanos) {
                throw busyGroup
                        .map(group -> new Violation(
                                "liveness: a partition is busy 60 s after the faults ended",
                                Quiescence.describeReplicas(cluster, group).toArray()))
                        .orElseGet(() -> new Violation(
                                hasPendingSalvage
                                        ? "liveness: salvaged writes are not reinserted 60 s after the faults ended"
                                        : "liveness: a request is unanswered or refused 60 s after the faults ended"));
            }
        }
    }
}
