package io.twinsite.partition.proposal;

/** Learns the outcome of a proposed entry, through exactly one of its methods. */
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
}
