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

    private RecoveryEpochs() {}

    /** Returns the low bits of {@code term}, which keep rising across epochs and are small enough to be summed. */
    public static long getElectionCount(long term) {
        return term & ((1L << ELECTION_COUNTER_BITS) - 1);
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
