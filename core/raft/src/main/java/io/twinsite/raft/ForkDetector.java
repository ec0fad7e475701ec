package io.twinsite.raft;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the terms whose logs contradict this replica's committed entries. Several old disks can fork a group without
 * changing its history ID. The branches have different terms, because of {@link RecoveryEpochs#createTermAfterRestart}.
 *
 * <p>A fork that is only suspected {@link #needsSalvage needs a salvage}, after which the replica follows the leader. It must
 * not refuse that leader, whose next commit may need it.
 */
final class ForkDetector {
    private final Replica replica;
    private final GroupLog log;

    /** The highest term whose leader's log is known to contradict a local committed entry, or 0. */
    private long forkedTerm;

    /** {@link TermBoundaries#listPositions} of the latest report. */
    private List<LogPosition> reportedPositions = List.of();

    /** The end of the local log at its last salvage for a suspected fork. */
    private @Nullable LogPosition salvagedLogEnd;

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

    /** Returns whether {@code message} would replace unsaved data that another branch may have committed. */
    boolean needsSalvage(Message.FromLeader message) {
        boolean isSuspected = switch (message) {
            case Message.Append append -> findEndedTermIndex(append) != 0;
            case Message.SnapshotOffer offer -> isForkSuspected(offer.boundaries());
            default -> false;
        };
        return isSuspected && !log.getLastPosition().equals(salvagedLogEnd);
    }

    void markLogSalvaged() {
        salvagedLogEnd = log.getLastPosition();
    }

    /** Compares committed positions of one other log, highest first, with the local log. */
    void checkPositions(List<LogPosition> positions) {
        if (contradictsPositions(positions)) {
            forkedTerm = Math.max(forkedTerm, positions.getFirst().term());
        }
    }

    /** As {@link #checkPositions}, for {@link TermBoundaries#listPositions}. */
    void checkBoundaries(List<LogPosition> positions) {
        reportedPositions = positions;
        checkPositions(positions);
    }

    /** Returns whether {@code term} belongs to another branch, and follows every local committed entry. */
    boolean isTermOfLaterBranch(long term) {
        return term == forkedTerm
                && term > log.getPosition(replica.getLastCommittedLogIndex()).term();
    }

    /** Returns whether another branch may have a term that follows every local committed entry. */
    boolean hasLaterBranch() {
        return isTermOfLaterBranch(forkedTerm) || isForkSuspected(reportedPositions);
    }

    void forgetFork() {
        forkedTerm = 0;
        reportedPositions = List.of();
        salvagedLogEnd = null;
    }

    private boolean contradictsMessage(Message.FromLeader message) {
        if (message instanceof Message.Append append) {
            long index = append.previous().index();
            long knownIndex = Math.max(replica.getLastCommittedLogIndex(), replica.getAppliedIndex());
            long overlapCount = Math.min(append.entries().size(), knownIndex - index);
            for (int offset = 0; offset < overlapCount; offset++) {
                if (contradictsEntry(append.entries().get(offset).term(), index + offset + 1)) {
                    return true;
                }
            }
            // An append cannot replace the entries that the state machine has applied.
            long endedTermIndex = findEndedTermIndex(append);
            return contradictsEntry(append.previous().term(), index)
                    || (endedTermIndex != 0 && endedTermIndex <= replica.getAppliedIndex());
        }
        return message instanceof Message.SnapshotOffer offer
                && (contradictsEntry(offer.position().term(), offer.position().index())
                        || contradictsPositions(offer.boundaries()));
    }

    private boolean contradictsPositions(List<LogPosition> positions) {
        return positions.stream().anyMatch(position -> contradictsEntry(position.term(), position.index()));
    }

    private boolean isForkSuspected(List<LogPosition> boundaries) {
        return isUnverifiable(TermBoundaries.findOldestListedTerm(boundaries))
                || IntStream.range(1, boundaries.size())
                        .anyMatch(index -> continuesEndedTerm(boundaries.get(index), boundaries.get(index - 1)));
    }

    /** Returns the index of the first local entry that continues a term which {@code append} ends, or 0. */
    private long findEndedTermIndex(Message.Append append) {
        LogPosition previous = append.previous();
        long overlapCount = Math.min(append.entries().size(), log.getLastIndex() - previous.index());
        for (int offset = 0; offset < overlapCount; offset++) {
            var position = new LogPosition(append.entries().get(offset).term(), previous.index() + 1);
            if (continuesEndedTerm(previous, position)) {
                return position.index();
            }
            previous = position;
        }
        return 0;
    }

    /** Returns whether the local log continues the term of {@code previous}, although {@code next} ends it there. */
    private boolean continuesEndedTerm(LogPosition previous, LogPosition next) {
        return RecoveryEpochs.mayFollowRestart(next.term())
                && next.index() == previous.index() + 1
                && RecoveryEpochs.endsPreviousTerm(previous.term(), next.term())
                && next.index() > log.getBaseIndex()
                && log.hasEntry(previous.term(), next.index());
    }

    /**
     * Returns whether a fork may precede another log's boundaries. That counts only if the data is about to be replaced
     * without log matching. An uninitialized replica is copying its leader, and would discard each partial copy.
     */
    private boolean isUnverifiable(long oldestListedTerm) {
        return replica.hasData()
                && replica.getDiskState() != DiskState.UNINITIALIZED
                && log.getPosition(replica.getLastCommittedLogIndex()).term() < oldestListedTerm;
    }

    // Terms never decrease along a log.
    private boolean contradictsEntry(long term, long index) {
        long nearestIndex = Math.clamp(index, log.getBaseIndex(), replica.getLastCommittedLogIndex());
        int termOrder = Long.compare(term, log.getPosition(nearestIndex).term());
        return (termOrder != 0 && termOrder != Long.compare(index, nearestIndex))
                || replica.hasAppliedEarlierTerm(term, index);
    }
}
