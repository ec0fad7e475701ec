package io.twinsite.partition.api;

import java.util.List;

/**
 * The branches of one partition's change history, and how far back its feed reaches.
 *
 * @param branches newest first; never empty
 * @param firstSequence the oldest change that the feed retains
 * @param removedSequence an upper bound on the sequences of the purged tombstones
 */
public record FailoverLog(List<Branch> branches, long firstSequence, long lastSequence, long removedSequence) {
    /** The changes after {@code startSequence}, up to the start of the next branch. {@code id} is never 0. */
    public record Branch(long id, long startSequence) {}

    public long getCurrentId() {
        return branches.getFirst().id();
    }

    /** Returns the last sequence that this history shares with {@code branchId}, which is 0 for an unknown branch. */
    public long findSharedSequence(long branchId) {
        long endSequence = lastSequence;
        for (Branch branch : branches) {
            if (branch.id() == branchId) {
                return endSequence;
            }
            endSequence = branch.startSequence();
        }
        return 0;
    }

    /** Returns whether a delete after {@code sequence} may be neither a retained change nor a tombstone. */
    public boolean omitsDeletesAfter(long sequence) {
        return removedSequence > sequence && firstSequence > sequence + 1;
    }
}
