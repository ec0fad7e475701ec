package io.twinsite.simulation.check;

import io.twinsite.model.Site;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.raft.GroupStatus;
import io.twinsite.shard.Readiness;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.simulation.cluster.NodeProcess;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import io.twinsite.simulation.workload.Operation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** In a run without failures, no outcome is unknown and a ready process stays ready. */
final class PlannedHandovers implements Invariant {
    private final SimulatedCluster cluster;
    private final Map<NodeId, NodeProcess> readyProcesses = new HashMap<>();

    PlannedHandovers(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    @Override
    public void onOperationCompleted(Operation operation) {
        Violation.checkThat(
                !operation.hasErrorCode(ErrorCode.AMBIGUOUS),
                "a planned handover caused an unknown outcome",
                operation);
    }

    @Override
    public void onTimeElapsed(long elapsedNanos) {
        for (var node : cluster.getNodes()) {
            var process = node.getProcess();
            if (process == null) {
                continue;
            }
            boolean hasBeenReady = process.equals(readyProcesses.get(node.getId()));
            var unreadyReplicas = new ArrayList<GroupStatus>();
            process.deliverToAllShards(
                    shard -> unreadyReplicas.addAll(Readiness.listUnreadyReplicas(shard, hasBeenReady)));
            if (unreadyReplicas.isEmpty()) {
                readyProcesses.put(node.getId(), process);
            } else if (hasBeenReady && !hasRecentPause(node.getId().site())) {
                throw new Violation("a planned handover made a node unready", node.getId(), unreadyReplicas);
            }
        }
    }

    // On a slowed CPU, one large entry can keep both followers silent for the election timeout, which is a failure.
    private boolean hasRecentPause(Site site) {
        long sinceNanos = cluster.getScheduler().getNowNanos()
                - TimeUnit.MILLISECONDS.toNanos(cluster.getSettings().raft().electionTimeoutMillis());
        return cluster.getNodes(site).stream()
                .map(SimulatedNode::getProcess)
                .anyMatch(process -> process != null && process.wasPausedByFrameSince(sinceNanos));
    }
}
