package io.twinsite.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One replica's view of its group.
 *
 * @param historyId identifies the first boot of the group, and is higher for a later one; 0 if unknown
 * @param leaderId the known leader, or 0
 * @param membership the newest membership, which may be uncommitted
 * @param isRecovering whether the restarted-replica rule still excludes this replica from votes and quorums, its
 *     leader is still rebuilding it, or it is replaying its log
 * @param awaitedNodes the nodes whose return or answer would resolve {@code blockedCause}
 * @param followers the other replicas, on the leader only
 * @param damage why this replica needs a snapshot from an intact one, or null
 * @param retainedState null unless the state machine is damaged
 */
public record GroupStatus(
        int groupId,
        Role role,
        long historyId,
        long term,
        int leaderId,
        Membership membership,
        long firstIndex,
        long lastIndex,
        long lastTerm,
        long commitIndex,
        long appliedIndex,
        boolean isRecovering,
        BlockedCause blockedCause,
        List<Integer> awaitedNodes,
        List<FollowerStatus> followers,
        @Nullable String damage,
        @Nullable RetainedState retainedState) {

    /** Creates the status of a replica whose state machine is intact. */
    public GroupStatus(
            int groupId,
            Role role,
            long historyId,
            long term,
            int leaderId,
            Membership membership,
            long firstIndex,
            long lastIndex,
            long lastTerm,
            long commitIndex,
            long appliedIndex,
            boolean isRecovering,
            BlockedCause blockedCause,
            List<Integer> awaitedNodes,
            List<FollowerStatus> followers,
            @Nullable String damage) {
        this(
                groupId,
                role,
                historyId,
                term,
                leaderId,
                membership,
                firstIndex,
                lastIndex,
                lastTerm,
                commitIndex,
                appliedIndex,
                isRecovering,
                blockedCause,
                awaitedNodes,
                followers,
                damage,
                null);
    }

    public boolean hasData() {
        return lastIndex > 0 || appliedIndex > 0;
    }

    /**
     * What remains of a damaged state.
     *
     * @param appliedIndex the index from which a forced recovery would continue, or 0 if it would discard the state
     * @param isRepairRunning whether another replica may still supply a part of what the state lacks
     * @param losses descriptions of what a forced recovery from this state would lose
     */
    public record RetainedState(long appliedIndex, boolean isRepairRunning, List<String> losses) {}

    /** The replica's current function in its group. */
    public enum Role {
        LEADER,
        CANDIDATE,
        FOLLOWER,
        LEARNER,
        /** Holds no data, only the membership that excludes it. */
        REMOVED
    }

    /** Why the group cannot serve requests, as far as this replica can tell. */
    public enum BlockedCause {
        NONE("the group has a leader"),
        ELECTION_IN_PROGRESS("an election is in progress"),
        QUORUM_UNAVAILABLE("a majority of the voters is unreachable or has restarted"),
        AWAITING_REPORTS("this replica restarted and cannot trust its disk until every other replica has answered"),
        LOG_INCOMPLETE("this replica may lack committed entries, and no replica that has them leads"),
        CONFLICTING_HISTORIES("some replicas have disks from before the partition was started again from empty disks;"
                + " put the current disks back or run `cluster recover`"),
        MAJORITY_LOST("a majority of the replicas lost their data, and the rest may lack acknowledged writes;"
                + " put a lost disk back or run `cluster recover`"),
        DATA_DAMAGED(
                "this replica is damaged, and no intact replica leads; start every node and keep every data directory");

        private final String description;

        BlockedCause(String description) {
            this.description = description;
        }

        public String getDescription() {
            return description;
        }
    }

    /**
     * The leader's view of another replica.
     *
     * @param isCaughtUp whether the replica is reachable, is not recovering and lacks at most the entries in flight
     */
    public record FollowerStatus(
            int nodeId,
            long matchIndex,
            boolean isReachable,
            boolean isRecovering,
            boolean isReceivingSnapshot,
            boolean isCaughtUp) {}
}
