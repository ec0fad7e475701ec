package io.twinsite.raft;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A state machine's handle on its group. {@link #propose} and {@link #requestReadIndex} are valid from {@link
 * StateMachine#onLeadershipAcquired} until {@link StateMachine#onLeadershipLost}, also from within callbacks, and throw
 * {@link IllegalStateException} otherwise.
 */
public interface ReplicatedLog {
    /** Appends {@code payload} and returns its index. Raft's own entries may lie between two proposals. */
    default long propose(byte[] payload) {
        return propose(payload, payload.length);
    }

    /**
     * Like {@link #propose(byte[])}, for the start of an array from {@link #allocatePayload}. The caller may read it until
     * the entry is applied or the leadership ends.
     */
    long propose(byte[] buffer, int length);

    /** Returns an array of at least {@code length} bytes, with arbitrary content. */
    default byte[] allocatePayload(int length) {
        return new byte[length];
    }

    /**
     * Returns a query for the outcome of the unapplied proposal at {@code index}. Call this during {@link
     * StateMachine#onLeadershipLost}; the query stays valid afterwards.
     */
    default Supplier<ProposalOutcome> watchProposal(long index) {
        return () -> ProposalOutcome.UNKNOWN;
    }

    /**
     * Calls back once a quorum has confirmed this leadership after this call, and every entry committed before this call
     * is applied. All requests of one round share one round trip.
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

    /**
     * Returns whether an empty state machine must prove that it is new before it serves. False for a group that a
     * release before 0.2.0 started, and that has had no forced recovery.
     */
    default boolean isProofRequired() {
        return false;
    }

    /** Identifies the group's first boot. Returns 0 if a release before 0.2.0 started it. */
    default long getHistoryId() {
        return 0;
    }

    /** Returns an index up to which every entry was already in this replica's log when the process started. */
    default long getRecoveredIndex() {
        return 0;
    }

    /**
     * Reports that the state machine cannot read its state. From then on proposals are dropped and no entry is applied.
     * A leadership ends with this turn, and a snapshot replaces the state. Valid at any time.
     */
    default void reportDamage(String cause) {
        throw new UnsupportedOperationException("this log cannot repair its state machine: cause=" + cause);
    }

    /** Returns the term of the entry at {@code index}, committed or not, or 0 if the log does not hold it. */
    default long findEntryTerm(long index) {
        return 0;
    }

    /**
     * Returns the payload of an entry that the log holds, which is empty for Raft's own. Returns null if the entry is
     * damaged, is still loading or must wait for a time slice.
     */
    default byte @Nullable [] tryReadPayload(long index) {
        return null;
    }

    /** Returns whether this replica waits for a snapshot that replaces its state. */
    default boolean isDamaged() {
        return false;
    }

    /**
     * Returns whether the log may lack committed entries because a majority returned with old or empty disks. True from
     * a restart or rebuild of any of the group's replicas until {@link #confirmHistory}.
     */
    default boolean isHistoryUnconfirmed() {
        return false;
    }

    /** Reports that the leader which proposed the applied entry at {@code index} had evidence that the log is complete. */
    default void confirmHistory(long index) {}

    /** Returns the time since this replica first led or followed after the process started, or 0 if it has not. */
    default long getMillisSinceFirstLeader() {
        return Long.MAX_VALUE;
    }
}
