package io.twinsite.recovery.resync;

import io.twinsite.partition.proposal.LeaderState;
import java.util.function.BooleanSupplier;

/** Waits for a condition on a leader's newest state, and then for that state to commit. */
final class Barrier {
    private final LeaderState state;
    private final BooleanSupplier condition;
    private boolean isConditionMet;
    private boolean isPassed;

    Barrier(LeaderState state, BooleanSupplier condition) {
        this.state = state;
        this.condition = condition;
    }

    boolean pollPassed() {
        if (!isConditionMet && condition.getAsBoolean()) {
            isConditionMet = true;
            state.addCommitListener(() -> isPassed = true);
        }
        return isPassed;
    }
}
