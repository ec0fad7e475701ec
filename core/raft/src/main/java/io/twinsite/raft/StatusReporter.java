package io.twinsite.raft;

import io.twinsite.raft.GroupStatus.BlockedCause;
import io.twinsite.raft.GroupStatus.FollowerStatus;
import io.twinsite.raft.GroupStatus.Role;
import java.util.Arrays;
import java.util.List;

/** Describes a replica, and diagnoses why its group is blocked. */
final class StatusReporter {
    private record Diagnosis(BlockedCause cause, List<Integer> awaitedNodes) {}

    private StatusReporter() {}

    static GroupStatus createStatus(RaftGroup group) {
        Replica replica = group.replica;
        Leader leader = group.getLeader();
        List<FollowerStatus> followers = leader == null
                ? List.of()
                : Arrays.stream(leader.getFollowers().getAll())
                        .map(FollowerProgress::getStatus)
                        .toList();
        Diagnosis diagnosis = leader == null ? diagnoseReplica(group) : diagnoseLeader(leader.getFollowers());
        return new GroupStatus(
                replica.groupId,
                getRole(group),
                replica.getHistoryId(),
                replica.getTerm(),
                group.getLeaderId(),
                replica.getMemberships().getLatest(),
                replica.log.getBaseIndex() + 1,
                replica.log.getLastIndex(),
                replica.log.getLastPosition().term(),
                replica.getCommitIndex(),
                replica.getAppliedIndex(),
                isRecovering(group),
                diagnosis.cause(),
                diagnosis.awaitedNodes(),
                followers,
                replica.getDamage(),
                replica.isDamaged() ? replica.shard.host.describeRetainedState(replica.groupId) : null);
    }

    private static boolean isRecovering(RaftGroup group) {
        boolean isRebuilding = group.follower.getLeaderId() != 0 && !group.election.isLogComplete();
        return isRebuilding
                || group.isSuspended()
                || needsRepair(group.replica)
                || group.replica.isReplaying()
                || (group.readmission.isRecovering() && !group.isRemoved());
    }

    private static boolean needsRepair(Replica replica) {
        return replica.isDamaged() || replica.isMembershipUncertain();
    }

    private static Role getRole(RaftGroup group) {
        if (group.getLeader() != null) {
            return Role.LEADER;
        } else if (group.isRemoved()) {
            return Role.REMOVED;
        } else if (group.election.isCampaigning()) {
            return Role.CANDIDATE;
        }
        return group.replica.getMemberships().getLatest().isVoter(group.replica.shard.nodeId)
                ? Role.FOLLOWER
                : Role.LEARNER;
    }

    private static Diagnosis diagnoseLeader(FollowerSet followers) {
        if (followers.hasAvailableQuorum()) {
            return new Diagnosis(BlockedCause.NONE, List.of());
        }
        return new Diagnosis(
                BlockedCause.QUORUM_UNAVAILABLE,
                Arrays.stream(followers.getVoters())
                        .filter(voter -> !voter.isAvailable())
                        .map(voter -> voter.peer.nodeId)
                        .toList());
    }

    private static Diagnosis diagnoseReplica(RaftGroup group) {
        if (group.getLeaderId() != 0 || group.isRemoved()) {
            return new Diagnosis(BlockedCause.NONE, List.of());
        }
        ReportTable reports = group.readmission.reports;
        boolean isDamaged = needsRepair(group.replica) || group.readmission.findUnmatchedLogEnd() != null;
        if (isDamaged && reports.findMissingNodes().isEmpty()) {
            return new Diagnosis(BlockedCause.DATA_DAMAGED, List.of());
        } else if (reports.isMajorityLost()) {
            return new Diagnosis(BlockedCause.MAJORITY_LOST, List.of());
        } else if (!group.readmission.isRecovering()) {
            return diagnoseElection(group);
        } else if (reports.hasNewerHistory()) {
            return new Diagnosis(BlockedCause.CONFLICTING_HISTORIES, List.of());
        }
        List<Integer> missingNodes = reports.findMissingNodes();
        if (reports.isGroupEmpty()) {
            missingNodes = group.replica.shard.host.findPossibleReplicaNodes(group.replica.groupId);
        }
        return new Diagnosis(
                missingNodes.isEmpty() ? BlockedCause.LOG_INCOMPLETE : BlockedCause.AWAITING_REPORTS, missingNodes);
    }

    private static Diagnosis diagnoseElection(RaftGroup group) {
        // Followers that have had no reason to contact each other count as unreachable below.
        if (group.election.isHandover()) {
            return new Diagnosis(BlockedCause.ELECTION_IN_PROGRESS, List.of());
        }
        ReportTable reports = group.readmission.reports;
        Membership membership = group.replica.getMemberships().getLatest();
        List<Integer> unavailableVoters = membership.voters().stream()
                .filter(nodeId ->
                        !group.replica.shard.peers.isReachable(nodeId) || reports.isReportedRecovering(nodeId))
                .toList();
        boolean lacksReportedEntries =
                !group.election.isLogComplete() && reports.findMissingNodes().isEmpty();
        if (!membership.isQuorum(nodeId -> !unavailableVoters.contains(nodeId)) && !lacksReportedEntries) {
            return new Diagnosis(BlockedCause.QUORUM_UNAVAILABLE, unavailableVoters);
        }
        return group.election.isLogComplete()
                ? new Diagnosis(BlockedCause.ELECTION_IN_PROGRESS, List.of())
                : new Diagnosis(BlockedCause.LOG_INCOMPLETE, unavailableVoters);
    }
}
