package io.twinsite.raft;

import java.util.List;

/**
 * Finds the terms whose logs contradict this replica's committed entries. Several old disks can fork a group without
 * changing its history ID. The branches have different terms, because of {@link RecoveryEpochs#createTermAfterRestart}.
 */
final class ForkDetector {
    private final Replica replica;
    private final GroupLog log;

    /** The highest term whose leader's log is known to contradict a local committed entry, or 0. */
    private long forkedTerm;

    ForkDetector(Replica replica) {
        this.replica = replica;
        this.log = replica.log;
    }

    /** Returns whether the present term's leader, which sent {@code message}, is known to be on another branch. */
    boolean checkLeaderMessage(Message.FromLeader message) {
        if (contradictsMessage(message)) {
            forkedTerm = replica.getTerm();
        }
        return forkedTerm == replica.getTerm();
    }

    /** Compares committed positions of one other log, highest first, with the local log. */
    void checkPositions(List<LogPosition> positions) {
        if (contradictsPositions(positions)) {
            forkedTerm = Math.max(forkedTerm, positions.getFirst().term());
        }
    }

    /** Returns whether {@code term} belongs to another branch, and follows every local committed entry. */
    boolean isTermOfLaterBranch(long term) {
        return term == forkedTerm
                && term > log.getPosition(replica.getLastCommittedLogIndex()).term();
    }

    /** Returns whether another branch is known to have a term that follows every local committed entry. */
    boolean hasLaterBranch() {
        return isTermOfLaterBranch(forkedTerm);
    }

    void forgetFork() {
        forkedTerm = 0;
    }

    private boolean contradictsMessage(Message.FromLeader message) {
        if (message instanceof Message.Append append) {
            long index = append.previous().index();
            long overlapCount = Math.min(append.entries().size(), replica.getLastCommittedLogIndex() - index);
            for (int offset = 0; offset < overlapCount; offset++) {
                if (contradictsEntry(append.entries().get(offset).term(), index + offset + 1)) {
                    return true;
                }
            }
            return contradictsEntry(append.previous().term(), index);
        }
        return message instanceof Message.SnapshotOffer offer
                && (contradictsEntry(offer.position().term(), offer.position().index())
                        || contradictsPositions(offer.boundaries()));
    }

    private boolean contradictsPositions(List<LogPosition> positions) {
        return positions.stream().anyMatch(position -> contradictsEntry(position.term(), position.index()));
    }

    // Terms never decrease along a log.
    private boolean contradictsEntry(long term, long index) {
        long nearestIndex = Math.clamp(index, log.getBaseIndex(), replica.getLastCommittedLogIndex());
        int termOrder = Long.compare(term, log.getPosition(nearestIndex).term());
        return termOrder != 0 && termOrder != Long.compare(index, nearestIndex);
    }
}
