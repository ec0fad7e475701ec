package io.twinsite.bench.scenario;

import java.util.function.LongPredicate;

/** Finds the highest rate that passes a trial: doubles the rate until a trial fails, and then bisects. */
final class RateSearch {
    static final long MIN_RATE = 250;

    private static final long FIRST_RATE = 4_000;
    private static final double RESOLUTION = 1.1;

    private RateSearch() {}

    /** Returns {@link #MIN_RATE} if no trial passes. A failed trial is repeated once, so that one pause does not end the search. */
    static long findHighestRate(LongPredicate trial) {
        long passedRate = MIN_RATE;
        long failedRate = Long.MAX_VALUE;
        long rate = FIRST_RATE;
        while (failedRate > passedRate * RESOLUTION) {
            if (trial.or(trial).test(rate)) {
                passedRate = rate;
            } else {
                failedRate = rate;
            }
            rate = failedRate == Long.MAX_VALUE ? 2 * rate : Math.round(Math.sqrt((double) passedRate * failedRate));
        }
        return passedRate;
    }
}
