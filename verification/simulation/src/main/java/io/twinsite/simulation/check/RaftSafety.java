package io.twinsite.simulation.check;

import io.twinsite.partition.api.PartitionStatus;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.simulation.cluster.Branch;
import io.twinsite.simulation.cluster.Disaster;
import io.twinsite.simulation.cluster.Replica;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** Raft: a term has one leader, and replicas that have applied the same index hold the same state. */
final class RaftSafety implements Invariant {
    private final CommitHistory history;
    private final Map<Position, NodeId> leadersByTerm = new HashMap<>();
    private final Map<Position, PartitionStatus> statusesByIndex = new HashMap<>();

    /** A term or an index of one group, in one history and recovery epoch. */
    private record Position(Branch branch, long value) {}

    RaftSafety(CommitHistory history) {
        this.history = history;
    }

    /** A restored site repeats the terms and indexes of its history. */
    void recordDisaster(Disaster disaster) {
        if (disaster.kind() == Disaster.Kind.RESTORE || disaster.kind() == Disaster.Kind.RESTORE_WITH_LINK) {
            Stream.of(leadersByTerm, statusesByIndex)
                    .forEach(map -> map.keySet()
                            .removeIf(position ->
                                    disaster.groups().contains(position.branch().group())));
        }
    }

    @Override
    public void onEntriesApplied(Replica replica) {
        if (history.isIntact(replica.group())) {
            // Without a disaster, a second history or epoch excuses no difference.
            checkReplica(replica, new Branch(replica.group(), /* historyId= */ 0, /* epochTerm= */ -1));
        }
        if (!replica.hasDiscardedState()) {
            checkReplica(replica, replica.getBranch());
        }
    }

    private void checkReplica(Replica replica, Branch branch) {
        if (replica.partition().isLeader()) {
            var term = new Position(branch, replica.getRaftStatus().term());
            var leader = leadersByTerm.computeIfAbsent(term, _ -> replica.node().getId());
            Violation.checkThat(
                    leader.equals(replica.node().getId()), "Raft: a term has two leaders", term, leader, replica);
        }
        var index = new Position(branch, replica.partition().getAppliedIndex());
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
