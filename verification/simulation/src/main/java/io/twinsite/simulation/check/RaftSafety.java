package io.twinsite.simulation.check;

import io.twinsite.partition.api.PartitionStatus;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.Replica;
import java.util.HashMap;
import java.util.Map;

/** Raft: a term has one leader, and replicas that have applied the same index hold the same state. */
final class RaftSafety implements Invariant {
    private final CommitHistory history;
    private final Map<Position, NodeId> leadersByTerm = new HashMap<>();
    private final Map<Position, PartitionStatus> statusesByIndex = new HashMap<>();

    /** A term or an index of one group. */
    private record Position(GroupId group, long value) {}

    RaftSafety(CommitHistory history) {
        this.history = history;
    }

    @Override
    public void onEntriesApplied(Replica replica) {
        if (!history.isIntact(replica.group().site())) {
            return;
        }
        if (replica.partition().isLeader()) {
            var term = new Position(replica.group(), replica.getRaftStatus().term());
            var leader = leadersByTerm.computeIfAbsent(term, _ -> replica.node().getId());
            Violation.checkThat(
                    leader.equals(replica.node().getId()), "Raft: a term has two leaders", term, leader, replica);
        }
        var index = new Position(replica.group(), replica.partition().getAppliedIndex());
        var status = replica.getQueries().getStatus();
        var expectedStatus = statusesByIndex.computeIfAbsent(index, _ -> status);
        Violation.checkThat(
                status.equals(expectedStatus),
                "Raft: replicas differ at one applied index",
                replica,
                index,
                status,
                expectedStatus);
    }
}
