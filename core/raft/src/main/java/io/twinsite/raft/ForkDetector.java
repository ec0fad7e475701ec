package io.twinsite.raft;

import java.util.ArrayList;
import java.util.List;

/**
 * Finds the terms whose logs contradict this replica's committed entries. Several old disks can fork a group without
 * changing its history ID. The branches have different terms, because of {@link RecoveryEpochs#createTermAfterRestart}.
 */
final class ForkDetector {
    private static final int MAX_TERM_START_COUNT = 16;

    private final Replica replica;
    private final GroupLog log;

    /** The highest term whose leader's log is known to contradict a local committed entry, or 0. */
    private long forkedTerm;

    ForkDetector(Replica replica) {
        this.replica = replica;
        this.log = replica.log;
    }

    /** Returns the first known committed entry of each recent term, highest first. */
    List<LogPosition> listTermStarts() {
        var positions = new ArrayList<LogPosition>();
        long firstIndex = Math.max(1, log.getBaseIndex());
        for (long index = replica.getCommitIndex(); index >= firstIndex && positions.size() < MAX_TERM_START_COUNT; ) {
            long term = log.getPosition(index).term();
            index = log.findPossibleMatch(new LogPosition(term - 1, index));
            positions.add(new LogPosition(term, index + 1));
        }
        for (LogPosition saved : replica.getSavedTermStarts()) {
            if (!positions.isEmpty() && saved.index() < positions.getLast().index()) {
                positions.removeIf(position -> position.term() == saved.term());
                positions.add(saved);
            }
        }
        return positions.stream().limit(MAX_TERM_START_COUNT).toList();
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
        if (positions.stream().anyMatch(position -> contradictsEntry(position.term(), position.index()))) {
            forkedTerm = Math.max(forkedTerm, positions.getFirst().term());
        }
    }

    /** Returns whether {@code term} belongs to another branch, and follows every local committed entry. */
    boolean isTermOfLaterBranch(long term) {
        return term == forkedTerm
                && term > log.getPosition(replica.getLastCommittedLogIndex()).term();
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
                && contradictsEntry(offer.position().term(), offer.position().index());
    }

    // Terms never decrease along a log.
    private boolean contradictsEntry(long term, long index) {
        long nearestIndex = Math.clamp(index, log.getBaseIndex(), replica.getLastCommittedLogIndex());
        int termOrder = Long.compare(term, log.getPosition(nearestIndex).term());
        return termOrder != 0 && termOrder != Long.compare(index, nearestIndex);
    }
}
