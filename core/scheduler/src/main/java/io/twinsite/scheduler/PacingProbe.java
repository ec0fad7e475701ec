package io.twinsite.scheduler;

/**
 * Tests whether pacing lowers the request rate. It does in a closed loop, whose clients wait for each response.
 *
 * <p>Such a client's next request goes to any shard, so one shard alone cannot change its own rate. All shards
 * therefore pace in one slot of each cycle of the {@link RoundPeriods}, do not pace in another, and compare the two counts.
 */
final class PacingProbe {
    static final int PERIODS_PER_SLOT = 6;
    static final int SLOTS_PER_CYCLE = 32;

    private static final int PACED_SLOT = 0;

    /** It is far from the paced slot, so that a pause cannot move requests from one into the other. */
    private static final int UNPACED_SLOT = SLOTS_PER_CYCLE / 2;

    // The counts' standard deviation is that of Poisson arrivals, limited to these shares of their sum. The lower limit
    // allows for bursts, and the upper one decides against pacing when there are too few requests to tell.
    private static final double MIN_DEVIATION_SHARE = 0.04;
    private static final double MAX_DEVIATION_SHARE = 0.18;

    /** A cycle's score is the paced slot's deficit in standard deviations, up to this limit. */
    private static final double MAX_SCORE = 2;

    /** An open load's average score has a mean of 0 and a standard deviation of about 0.3. */
    private static final double MAX_PACED_SCORE = 0.7;

    /** A new load is not paced for about three cycles. */
    private static final double INITIAL_SCORE = 1;

    /** The weight of a cycle in the average score is the inverse of this. */
    private static final int SMOOTHING_CYCLE_COUNT = 8;

    private int slot;
    private long pacedCount;
    private long unpacedCount;
    private boolean isCycleComplete;
    private double averageScore = INITIAL_SCORE;

    /** Moves to the slot of {@code periodNumber}, and counts the requests that arrived since the previous call. */
    void recordRequests(long requestCount, long periodNumber) {
        int previousSlot = slot;
        slot = Math.floorMod(Math.floorDiv(periodNumber, PERIODS_PER_SLOT), SLOTS_PER_CYCLE);
        pacedCount += slot == PACED_SLOT ? requestCount : 0;
        unpacedCount += slot == UNPACED_SLOT ? requestCount : 0;
        if (previousSlot <= UNPACED_SLOT && slot > UNPACED_SLOT) {
            scoreCycle();
        }
    }

    boolean allowsPacing() {
        return slot == PACED_SLOT || (slot != UNPACED_SLOT && !isClosedLoop());
    }

    /** Returns whether pacing lowers the request rate, which is assumed of a new load. */
    boolean isClosedLoop() {
        return averageScore > MAX_PACED_SCORE;
    }

    /** Forgets the previous load. Call it while the shard is idle. */
    void resetScore() {
        averageScore = INITIAL_SCORE;
        isCycleComplete &= slot > UNPACED_SLOT;
    }

    private void scoreCycle() {
        double totalCount = (double) (pacedCount + unpacedCount);
        if (isCycleComplete && totalCount > 0) {
            double deviation = Math.clamp(
                    Math.sqrt(totalCount), MIN_DEVIATION_SHARE * totalCount, MAX_DEVIATION_SHARE * totalCount);
            double score = Math.clamp((double) (unpacedCount - pacedCount) / deviation, -MAX_SCORE, MAX_SCORE);
            averageScore += (score - averageScore) / SMOOTHING_CYCLE_COUNT;
        }
        pacedCount = 0;
        unpacedCount = 0;
        isCycleComplete = true;
    }
}
