package io.twinsite.raft;

/**
 * A state machine's handle on its group. {@link #propose} and {@link #requestReadIndex} are valid from {@link
 * StateMachine#onLeadershipAcquired} until {@link StateMachine#onLeadershipLost}, also from within callbacks, and throw
 * {@link IllegalStateException} otherwise.
 */
public interface ReplicatedLog {
    /** Appends {@code payload} and returns its index. Raft's own entries may lie between two proposals. */
    long propose(byte[] payload);

    /**
     * Calls back once a quorum has confirmed this leadership after this call, and every entry committed before this call
     * is applied. All requests of one turn share one round trip.
     */
    void requestReadIndex(ReadIndexCallback callback);

    /**
     * Returns whether the leader is draining its log in order to hand over. The state machine should then refuse new
     * requests as "not leader". It may still propose what it has accepted, so that no outcome is ambiguous.
     */
    default boolean isTransferringLeadership() {
        return false;
    }

    /** Returns a number that is 0 at first and rises with each {@link MultiRaft#forceRecovery} of the group. */
    default long getRecoveryEpoch() {
        return 0;
    }

    /** Returns an index up to which every entry was already in this replica's log when the process started. */
    default long getRecoveredIndex() {
        return 0;
    }
}
