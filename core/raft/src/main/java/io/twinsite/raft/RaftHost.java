package io.twinsite.raft;

import io.twinsite.model.LatencyHistogram;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

    /** Returns the nodes that hold a group or have not denied that. Its empty initial members wait for them. */
    default List<Integer> findPossibleReplicaNodes(int groupId) {
        return List.of();
    }

    /** Returns whether {@code failure}, which a state machine threw, means only that its stored state is damaged. */
    default boolean isDamage(RuntimeException failure) {
        return false;
    }

    /** Reports that a state machine must not be used until it is cleared or replaced. Its leadership ends with this turn. */
    default void onStateDamaged(int groupId, String cause) {}

    /** Describes the state of a damaged replica, or returns null if only its log is damaged. */
    default GroupStatus.@Nullable RetainedState describeRetainedState(int groupId) {
        return null;
    }

    /** Starts to save what a replica must discard although it may be committed. Returns null to save nothing. */
    default @Nullable Salvage startSalvage(int groupId) {
        return null;
    }

    /** Starts to keep a damaged state through a forced recovery. Returns null if it is readable, or must be discarded. */
    default @Nullable LossAcceptance startLossAcceptance(int groupId) {
        return null;
    }

    /** Reports a newly committed membership, which need not contain the local node. */
    default void onMembershipChanged(int groupId, Membership membership) {}

    /**
     * Returns whether this follower has room for more entries. If not, it ignores them, and the leader repeats them.
     *
     * @param isCatchUp whether the entries were committed without this replica
     */
    default boolean canStoreEntries(int groupId, boolean isCatchUp) {
        return true;
    }

    /** Returns whether the group may start to receive a snapshot beside {@code runningCount} others. If not, the offer waits. */
    default boolean canAcceptSnapshotOffer(int groupId, int runningCount) {
        return true;
    }

    /** Returns whether a snapshot import may begin or continue now. If not, its next chunk waits. */
    default boolean canImportSnapshot(int groupId) {
        return true;
    }

    /** Returns a counter that rises with every operation of a group that this replica leads. */
    default long getOperationCount(int groupId) {
        return 0;
    }

    /** Returns the times for which requests have waited for admission. */
    default LatencyHistogram getAdmissionDelays() {
        return new LatencyHistogram();
    }

    /** Returns the last known shard count of another node. */
    default int getShardCount(int nodeId) {
        return 1;
    }
}
