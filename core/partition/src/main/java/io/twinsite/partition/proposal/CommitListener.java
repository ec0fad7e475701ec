package io.twinsite.partition.proposal;

import io.twinsite.raft.ProposalOutcome;

/** Learns the outcome of a proposed entry, through either {@link #onCommitted} or {@link #onLeadershipLost}. */
@FunctionalInterface
public interface CommitListener {
    static CommitListener ofEitherOutcome(Runnable action) {
        return new CommitListener() {
            @Override
            public void onCommitted() {
                action.run();
            }

            @Override
            public void onLeadershipLost() {
                action.run();
            }
        };
    }

    void onCommitted();

    /** Leadership ended first; the entry may still commit under another leader. */
    default void onLeadershipLost() {}

    /** Follows {@link #onLeadershipLost} exactly once. {@code outcome} is still pending after a timeout. */
    default void onResolved(ProposalOutcome outcome) {}
}
