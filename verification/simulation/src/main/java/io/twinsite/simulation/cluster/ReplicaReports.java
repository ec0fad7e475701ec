package io.twinsite.simulation.cluster;

import io.twinsite.model.NodeClock;
import io.twinsite.shard.placement.PossibleReplicaNodes;
import java.time.Duration;
import java.util.List;

/** Supplies one process's {@link PossibleReplicaNodes} with reports, as the server's membership service does. */
final class ReplicaReports {
    private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(200);

    private final SimulatedCluster cluster;
    private final SimulatedNode node;
    private final NodeProcess process;
    private final List<Integer> members;
    private final PossibleReplicaNodes possibleNodes;

    private ReplicaReports(SimulatedCluster cluster, SimulatedNode node, NodeProcess process, NodeClock clock) {
        this.cluster = cluster;
        this.node = node;
        this.process = process;
        this.members = cluster.getNodes(node.getId().site()).stream()
                .map(member -> member.getId().number())
                .toList();
        this.possibleNodes = new PossibleReplicaNodes(clock, members);
    }

    /** Collects reports on request until {@code process} ends. */
    static PossibleReplicaNodes startCollecting(
            SimulatedCluster cluster, SimulatedNode node, NodeProcess process, NodeClock clock) {
        var reports = new ReplicaReports(cluster, node, process, clock);
        reports.schedulePoll();
        return reports.possibleNodes;
    }

    private void schedulePoll() {
        cluster.getScheduler().scheduleWithin(MAX_POLL_INTERVAL, () -> {
            if (process.isClosed()) {
                return;
            }
            if (!process.isPaused() && possibleNodes.pollRequest()) {
                possibleNodes.recordReports(
                        members, cluster.collectReplicas(node.getId().site()));
            }
            schedulePoll();
        });
    }
}
