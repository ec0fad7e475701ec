package io.twinsite.store.document;

import io.twinsite.model.HybridClock;
import io.twinsite.store.proposal.LeaderState;
import io.twinsite.store.state.HeaderField;

/** A partition's hybrid clock (rule 8). Its value is replicated, so it survives restart and failover. */
public final class PartitionClock {
    private final LeaderState state;
    private final long boundNanos;

    public PartitionClock(LeaderState state) {
        this.state = state;
        this.boundNanos = state.getContext().getSettings().clockSkewBound().toNanos();
    }

    /** Returns a new timestamp. The entry that stores it also carries the clock's new value. */
    public long issueTimestamp() {
        long timestamp = HybridClock.getNextTimestamp(
                state.getValue(HeaderField.HYBRID_CLOCK), state.getContext().getWallNanos());
        state.setValueLazily(HeaderField.HYBRID_CLOCK, timestamp);
        return timestamp;
    }

    /** Advances the clock to {@code timestamp}, or returns false if that would take it beyond the skew bound. */
    public boolean observeTimestamp(long timestamp) {
        if (timestamp <= state.getValue(HeaderField.HYBRID_CLOCK)) {
            return true;
        }
        if (HybridClock.isBeyondBound(timestamp, state.getContext().getWallNanos(), boundNanos)) {
            return false;
        }
        state.setValueLazily(HeaderField.HYBRID_CLOCK, timestamp);
        return true;
    }
}
