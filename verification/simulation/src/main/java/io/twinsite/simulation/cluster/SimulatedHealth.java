package io.twinsite.simulation.cluster;

import io.twinsite.model.NodeClock;
import io.twinsite.shard.health.HealthMonitor;
import io.twinsite.shard.health.NodeHealth;
import io.twinsite.shard.health.SyncMeter;
import io.twinsite.shard.peer.NodeId;

/** Drives a process's {@link HealthMonitor} and disk probe as the server does. */
final class SimulatedHealth {
    private static final long INTERVAL_NANOS = HealthMonitor.CHECK_INTERVAL.toNanos();

    private final Scheduler scheduler;
    private final NodeProcess process;
    private final NodeClock clock;
    private final NodeHealth health = new NodeHealth();
    private final HealthMonitor monitor;

    SimulatedHealth(SimulatedCluster cluster, SimulatedNode node, NodeProcess process, NodeClock clock) {
        this.scheduler = cluster.getScheduler();
        this.process = process;
        this.clock = clock;
        monitor = new HealthMonitor(
                node.getId(),
                health,
                clock,
                (target, frame) -> cluster.sendToProcess(
                        node,
                        cluster.getNode(target),
                        receiver -> receiver.getHealthDriver().receiveFrame(node.getId(), frame)));
        monitor.setMembers(cluster.getNodes().stream().map(SimulatedNode::getId).toList());
    }

    NodeHealth getHealth() {
        return health;
    }

    void scheduleCheck() {
        scheduler.scheduleAfter(INTERVAL_NANOS, () -> process.runStep(this::checkHealth));
    }

    /** Runs {@code onCompletion} after the duration of one sync. */
    void runSync(SyncMeter.Source source, Runnable onCompletion) {
        health.getSyncMeter().recordStart(source, clock.getMonotonicNanos());
        scheduler.scheduleAfter(
                process.drawSyncNanos(),
                () -> process.runStep(() -> {
                    health.getSyncMeter().recordEnd(source, clock.getMonotonicNanos());
                    onCompletion.run();
                }));
    }

    private void checkHealth() {
        monitor.checkHealth();
        health.getStatus()
                .findings()
                .forEach(finding ->
                        scheduler.addCoverage("health." + finding.reason().getLabel(), 1));
        if (health.getSyncMeter().isProbeDue(clock.getMonotonicNanos())) {
            runSync(SyncMeter.Source.PROBE, () -> {});
        }
        scheduleCheck();
    }

    private void receiveFrame(NodeId sender, byte[] frame) {
        process.runStep(() -> monitor.receiveFrame(sender, frame, frame.length));
    }
}
