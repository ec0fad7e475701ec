package io.twinsite.simulation.fault;

import io.twinsite.model.Site;
import io.twinsite.shard.handover.ExitCondition;
import io.twinsite.shard.handover.ShardActivity;
import io.twinsite.simulation.cluster.NodeProcess;
import io.twinsite.simulation.cluster.Scheduler;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Set;

/** One step of a rolling restart: {@code ok-to-stop}, SIGTERM, and a start after the exit. */
final class GracefulStop {
    private static final Duration MAX_DOWNTIME = Duration.ofSeconds(2);

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final Set<Site> restartingSites = new HashSet<>();

    GracefulStop(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
    }

    Runnable stopNode(SimulatedNode node) {
        var site = node.getId().site();
        var process = node.getProcess();
        if (process == null
                || !cluster.collectReplicas(site)
                        .findPartitionsDependingOn(Set.of(node.getId().number()), Set.of())
                        .isEmpty()
                || !restartingSites.add(site)) {
            return Fault.SKIPPED;
        }
        pollExitCondition(node, process, new ExitCondition(scheduler.getNowNanos()));
        return Fault.NO_UNDO;
    }

    boolean isInProgress() {
        return !restartingSites.isEmpty();
    }

    private void pollExitCondition(SimulatedNode node, NodeProcess process, ExitCondition condition) {
        var activities = new ArrayList<ShardActivity>();
        process.deliverToAllShards(shard -> {
            shard.setDrained(true);
            activities.add(shard.getActivity());
        });
        if (!condition.pollCondition(scheduler.getNowNanos(), activities, process.hasQueuedRequests())) {
            scheduler.scheduleAfter(
                    ExitCondition.POLL_INTERVAL.toNanos(), () -> pollExitCondition(node, process, condition));
            return;
        }
        node.killProcess();
        scheduler.scheduleWithin(MAX_DOWNTIME, () -> {
            node.startProcess();
            restartingSites.remove(node.getId().site());
        });
    }
}
