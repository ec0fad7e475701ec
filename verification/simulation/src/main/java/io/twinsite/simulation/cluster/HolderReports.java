package io.twinsite.simulation.cluster;

import io.twinsite.model.NodeClock;
import io.twinsite.shard.placement.PossibleHolders;
import java.time.Duration;
import java.util.List;

/** Supplies one process's {@link PossibleHolders} with reports, as the server's membership service does. */
final class HolderReports {
    private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(200);

    private final SimulatedCluster cluster;
    private final SimulatedNode node;
    private final NodeProcess process;
    private final List<Integer> members;
    private final PossibleHolders holders;

    private HolderReports(SimulatedCluster cluster, SimulatedNode node, NodeProcess process, NodeClock clock) {
        this.cluster = cluster;
        this.node = node;
        this.process = process;
        this.members = cluster.getNodes(node.getId().site()).stream()
                .map(member -> member.getId().number())
                .toList();
        this.holders = new PossibleHolders(clock, members);
    }

    /** Collects reports on request until {@code process} ends. */
    static PossibleHolders startCollecting(
            SimulatedCluster cluster, SimulatedNode node, NodeProcess process, NodeClock clock) {
        var reports = new HolderReports(cluster, node, process, clock);
        reports.schedulePoll();
        return reports.holders;
    }

    private void schedulePoll() {
        cluster.getScheduler().scheduleWithin(MAX_POLL_INTERVAL, () -> {
            if (process.isClosed()) {
                return;
            }
            if (!process.isPaused() && holders.pollRequest()) {
                holders.recordReports(
                        members, cluster.collectReplicas(node.getId().site()));
            }
            schedulePoll();
        });
    }
}
