package io.twinsite.raft;

/** The owner of a {@link MultiRaft}. Callbacks run on its thread and must not call its mutating methods. */
public interface RaftHost {
    /**
     * Opens the state machine of a group that is stored, bootstrapped or first named by a peer. Called at most once per
     * group: a removed replica keeps its cleared state machine. {@code log} is usable after this call returns.
     */
    StateMachine openStateMachine(int groupId, ReplicatedLog log);

    /**
     * Reports the leader known to this replica, or {@code leaderId} 0 for none. The local node is reported right after
     * {@link StateMachine#onLeadershipAcquired}.
     */
    void onLeaderChanged(int groupId, int leaderId, long term);

    /** Reports a newly committed membership, which need not contain the local node. */
    default void onMembershipChanged(int groupId, Membership membership) {}
}
