package io.twinsite.raft;

/**
 * Packs the recovery epoch into the high bits of a term. A forced recovery starts a new epoch, whose terms exceed every
 * term that the abandoned replicas can reach.
 */
public final class RecoveryEpochs {
    private static final int ELECTION_COUNTER_BITS = 30;

    /** Exceeds the elections that a survivor can plausibly have missed. */
    private static final long ELECTION_COUNT_GAP = 1 << 10;

    /** Three voters, and a replica that is replacing one of them. */
    private static final int MAX_MEMBER_COUNT = 4;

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
        long electionCount = Math.clamp(wallSeconds - ELECTION_COUNT_ORIGIN_SECONDS, 0, MAX_RESTART_ELECTION_COUNT);
        return Math.max(currentTerm + 1, (getEpoch(currentTerm) << ELECTION_COUNTER_BITS) + electionCount);
    }

    static long getEpoch(long term) {
        return term >>> ELECTION_COUNTER_BITS;
    }

    static boolean isSameEpoch(long term, long otherTerm) {
        return getEpoch(term) == getEpoch(otherTerm);
    }

    /**
     * Wall time orders two forced recoveries whose replicas never heard of each other. Their epochs differ even at equal
     * times, because each is congruent to its replica's {@code memberIndex}.
     */
    static long createFirstTerm(long currentTerm, long wallSeconds, int memberIndex) {
        long minEpoch = Math.max(getEpoch(currentTerm) + 1, wallSeconds);
        long epoch = minEpoch + Math.floorMod(memberIndex - minEpoch, MAX_MEMBER_COUNT);
        return (epoch << ELECTION_COUNTER_BITS) + getElectionCount(currentTerm) + ELECTION_COUNT_GAP;
    }
}
