package io.twinsite.raft;

/**
 * Packs the recovery epoch into the high bits of a term. A forced recovery starts a new epoch, whose terms exceed every
 * term that the abandoned replicas can reach.
 */
public final class RecoveryEpochs {
    private static final int ELECTION_COUNTER_BITS = 30;

    /** Exceeds the elections that a survivor can plausibly have missed. */
    private static final long ELECTION_COUNT_GAP = 1 << 10;

    /** An epoch holds the wall time of 27 years at this resolution. */
    private static final int EPOCHS_PER_SECOND = 8;

    /** Leaves 16 million epochs to a group that was recovered with a clock far in the future. */
    private static final long MAX_WALL_EPOCH = (1L << (Long.SIZE - 1 - ELECTION_COUNTER_BITS)) - (1 << 24);

    /** Each of the node IDs up to this one owns an epoch in every period. Higher IDs take turns at as many others. */
    private static final int NODE_IDS_PER_BLOCK = 64;

    /** 16 s. */
    private static final int EPOCHS_PER_PERIOD = 2 * NODE_IDS_PER_BLOCK;

    /** Covers the node IDs up to 1,024. A node's number is at most 999. */
    private static final int HIGH_BLOCK_COUNT = 15;

    /** Shows a {@link TermBoundaries term boundary} that may be a fork. */
    private static final int MIN_RESTART_STEP = 2;

    /** An election count that is ahead of the wall time follows it at a multiple of this offset. */
    private static final long WALL_OFFSET_SECONDS = 1 << 16;

    /** Elections in quick succession, or the skew between nodes, cause such a lead. It takes no further offset. */
    private static final long MAX_LEAD_SECONDS = 16;

    /** 2026-01-01. An election count holds the seconds of the following 33 years. */
    private static final long ELECTION_COUNT_ORIGIN_SECONDS = 1_767_225_600;

    /** Leaves 16 million elections to a group that has restarted with a clock far in the future. */
    private static final long MAX_RESTART_ELECTION_COUNT = (1L << ELECTION_COUNTER_BITS) - (1 << 24);

    /** Leaves half of those elections to ordinary ones. */
    private static final long MAX_OFFSET_ELECTION_COUNT = MAX_RESTART_ELECTION_COUNT + (1 << 23);

    private RecoveryEpochs() {}

    /** Returns the low bits of {@code term}, which keep rising across epochs and are small enough to be summed. */
    public static long getElectionCount(long term) {
        return term & ((1L << ELECTION_COUNTER_BITS) - 1);
    }

    /**
     * Returns a later term of the same epoch. Old disks have forgotten the terms since their copy, so the result follows the
     * wall time, even if an earlier election ran on a clock that was ahead. Only the detection of forks relies on that.
     */
    static long createTermAfterRestart(long currentTerm, long wallSeconds) {
        long term = alignTermWithWallTime(currentTerm, wallSeconds);
        return mayFollowRestart(term) ? term : term + WALL_OFFSET_SECONDS;
    }

    /** Returns false only if no {@link #createTermAfterRestart} has led to {@code term}, as in the releases before 0.3.0. */
    static boolean mayFollowRestart(long term) {
        return getElectionCount(term) >= WALL_OFFSET_SECONDS;
    }

    private static long alignTermWithWallTime(long currentTerm, long wallSeconds) {
        long minTerm = currentTerm + MIN_RESTART_STEP;
        long minCount = getElectionCount(minTerm);
        long wallCount = computeWallElectionCount(wallSeconds);
        if (wallCount >= minCount) {
            return minTerm + wallCount - minCount;
        }
        long leadSeconds = Math.floorMod(minCount - (wallSeconds - ELECTION_COUNT_ORIGIN_SECONDS), WALL_OFFSET_SECONDS);
        boolean canSkip = leadSeconds > MAX_LEAD_SECONDS && minCount < MAX_OFFSET_ELECTION_COUNT;
        return canSkip ? minTerm + WALL_OFFSET_SECONDS - leadSeconds : minTerm;
    }

    /**
     * Returns whether an entry of {@code term} that directly follows one of {@code previousTerm} states that no replica
     * held a later entry of {@code previousTerm} at its election. A skip to an even term states that, so that the statement
     * travels with the entries and the {@link TermBoundaries}.
     */
    static boolean endsPreviousTerm(long previousTerm, long term) {
        return term - previousTerm >= MIN_RESTART_STEP && term % 2 == 0 && isSameEpoch(previousTerm, term);
    }

    /** Returns the lowest term from {@code minTerm} for which {@link #endsPreviousTerm} returns {@code isEnded}. */
    static long selectTerm(long previousTerm, long minTerm, boolean isEnded) {
        return endsPreviousTerm(previousTerm, minTerm) == isEnded ? minTerm : minTerm + 1;
    }

    static long getEpoch(long term) {
        return term >>> ELECTION_COUNTER_BITS;
    }

    static boolean isSameEpoch(long term, long otherTerm) {
        return getEpoch(term) == getEpoch(otherTerm);
    }

    /**
     * Wall time orders two forced recoveries whose replicas never heard of each other. Their epochs differ even at equal
     * times, because each epoch belongs to one {@code nodeId}.
     */
    static long createFirstTerm(long currentTerm, long wallSeconds, int nodeId) {
        // Earlier releases used wallSeconds as the epoch, which this value exceeds.
        long wallEpoch =
                ELECTION_COUNT_ORIGIN_SECONDS + (wallSeconds - ELECTION_COUNT_ORIGIN_SECONDS) * EPOCHS_PER_SECOND;
        long epoch = findOwnEpoch(Math.max(getEpoch(currentTerm) + 1, Math.min(wallEpoch, MAX_WALL_EPOCH)), nodeId);
        long electionCount = getElectionCount(currentTerm);
        // An election count that is ahead of the wall time would make createTermAfterRestart add an offset.
        long gap = Math.clamp(computeWallElectionCount(wallSeconds) - electionCount, 1, ELECTION_COUNT_GAP);
        return (epoch << ELECTION_COUNTER_BITS) + electionCount + gap;
    }

    private static long findOwnEpoch(long minEpoch, int nodeId) {
        int block = (nodeId - 1) / NODE_IDS_PER_BLOCK;
        int offset = (nodeId - 1) % NODE_IDS_PER_BLOCK;
        int residue = block == 0 ? offset : (block - 1) * EPOCHS_PER_PERIOD + NODE_IDS_PER_BLOCK + offset;
        int modulus = block == 0 ? EPOCHS_PER_PERIOD : HIGH_BLOCK_COUNT * EPOCHS_PER_PERIOD;
        return minEpoch + Math.floorMod(residue - minEpoch, modulus);
    }

    private static long computeWallElectionCount(long wallSeconds) {
        return Math.clamp(wallSeconds - ELECTION_COUNT_ORIGIN_SECONDS, 0, MAX_RESTART_ELECTION_COUNT);
    }
}
