package io.twinsite.raft;

import java.util.Collection;
import java.util.HashSet;
import java.util.stream.Stream;

/**
 * Packs the recovery epoch into the high bits of a term. A forced recovery starts a new epoch, whose terms exceed every
 * term that the abandoned replicas can reach.
 */
public final class RecoveryEpochs {
    private static final int ELECTION_COUNTER_BITS = 30;

    /** Exceeds the elections that a survivor can plausibly have missed. */
    private static final long ELECTION_COUNT_GAP = 1 << 10;

    /** Also the number of seconds within which two forced recoveries can win in either order. */
    private static final int RESIDUE_COUNT = 16;

    /** 2026-01-01. An election count holds the seconds of the following 33 years. */
    private static final long ELECTION_COUNT_ORIGIN_SECONDS = 1_767_225_600;

    /** Leaves 16 million elections to a group that has restarted with a clock far in the future. */
    private static final long MAX_RESTART_ELECTION_COUNT = (1L << ELECTION_COUNTER_BITS) - (1 << 24);

    private RecoveryEpochs() {}

    /** Returns the low bits of {@code term}, which keep rising across epochs and are small enough to be summed. */
    public static long getElectionCount(long term) {
        return term & ((1L << ELECTION_COUNTER_BITS) - 1);
    }

    /**
     * Returns a later term of the same epoch. Old disks have forgotten the terms since their copy, so wall time makes the
     * result exceed those. Only the detection of forks relies on that.
     */
    static long createTermAfterRestart(long currentTerm, long wallSeconds) {
        long electionCount = computeWallElectionCount(wallSeconds);
        return Math.max(currentTerm + 1, (getEpoch(currentTerm) << ELECTION_COUNTER_BITS) + electionCount);
    }

    /** Returns the residue of {@code nodeId}, or the next one that no lower node of {@code members} has taken. */
    static int computeResidue(int nodeId, Collection<Integer> members) {
        var takenResidues = new HashSet<Integer>();
        int residue = 0;
        for (int memberId : Stream.concat(
                        members.stream().filter(id -> id < nodeId).sorted(), Stream.of(nodeId))
                .toList()) {
            residue = memberId % RESIDUE_COUNT;
            while (!takenResidues.add(residue)) {
                residue = (residue + 1) % RESIDUE_COUNT;
            }
        }
        return residue;
    }

    static long getEpoch(long term) {
        return term >>> ELECTION_COUNTER_BITS;
    }

    static boolean isSameEpoch(long term, long otherTerm) {
        return getEpoch(term) == getEpoch(otherTerm);
    }

    /**
     * Wall time orders two forced recoveries whose replicas never heard of each other. Their epochs differ even at equal
     * times, because each has the {@code residue} of its replica.
     */
    static long createFirstTerm(long currentTerm, long wallSeconds, int residue) {
        long minEpoch = Math.max(getEpoch(currentTerm) + 1, wallSeconds);
        long epoch = minEpoch + Math.floorMod(residue - minEpoch, RESIDUE_COUNT);
        long electionCount = getElectionCount(currentTerm);
        // While the election count is ahead of the wall time, createTermAfterRestart skips no terms.
        long gap = Math.clamp(computeWallElectionCount(wallSeconds) - electionCount, 1, ELECTION_COUNT_GAP);
        return (epoch << ELECTION_COUNTER_BITS) + electionCount + gap;
    }

    private static long computeWallElectionCount(long wallSeconds) {
        return Math.clamp(wallSeconds - ELECTION_COUNT_ORIGIN_SECONDS, 0, MAX_RESTART_ELECTION_COUNT);
    }
}
