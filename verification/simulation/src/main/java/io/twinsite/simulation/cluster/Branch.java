package io.twinsite.simulation.cluster;

import io.twinsite.raft.GroupStatus;
import io.twinsite.raft.RecoveryEpochs;

/** One history and recovery epoch of a group. A restored site repeats the branch of its backup. */
public record Branch(GroupId group, long historyId, long epochTerm) {
    public static Branch of(GroupId group, GroupStatus status) {
        return new Branch(group, status.historyId(), status.term() - RecoveryEpochs.getElectionCount(status.term()));
    }
}
