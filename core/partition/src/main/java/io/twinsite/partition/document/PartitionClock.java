package io.twinsite.partition.document;

import io.twinsite.model.HybridClock;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.state.HeaderField;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A partition's hybrid clock (rule 8). Its value is replicated, so it survives restart and failover. */
public final class PartitionClock {
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final LeaderState state;
    private final long boundNanos;
    private final FutureVersionCounter futureVersions;
    private final LongConsumer returnRecorder;
    private LongConsumer returnListener = _ -> {};

    /** {@code returnRecorder} is called as the {@linkplain #setReturnListener return listener} is. */
    public PartitionClock(LeaderState state, LongConsumer returnRecorder) {
        this.returnRecorder = returnRecorder;
        this.state = state;
        this.boundNanos = state.getContext().getSettings().clockSkewBound().toNanos();
        this.futureVersions = new FutureVersionCounter(state);
        state.getClock().getFloorLimit().recordRunningTime();
        scheduleCheck();
    }

    /** {@code listener} gets the timestamp to which the clock returns from the future, within the entry that lowers it. */
    public void setReturnListener(LongConsumer listener) {
        returnListener = listener;
    }

    /** See {@link FutureVersionCounter#getCount}. */
    public @Nullable Long getFutureVersionCount() {
        return futureVersions.getCount();
    }

    /** Returns a new timestamp. The entry that stores it also carries the clock's new value. */
    public long issueTimestamp() {
        long nowNanos = state.getContext().getWallNanos();
        returnFromFuture(nowNanos);
        long timestamp = HybridClock.getNextTimestamp(state.getValue(HeaderField.HYBRID_CLOCK), nowNanos);
        state.setValueLazily(HeaderField.HYBRID_CLOCK, timestamp);
        return timestamp;
    }

    /** Advances the clock to {@code timestamp}, or returns false if that would take it beyond the skew bound. */
    public boolean observeTimestamp(long timestamp) {
        if (timestamp <= state.getValue(HeaderField.HYBRID_CLOCK)) {
            return true;
        }
        if (HybridClock.isBeyondBound(timestamp, state.getContext().getWallNanos(), boundNanos)) {
            futureVersions.raiseLimit(timestamp);
            return false;
        }
        state.setValueLazily(HeaderField.HYBRID_CLOCK, timestamp);
        return true;
    }

    private void scheduleCheck() {
        state.startTimer(CHECK_INTERVAL_NANOS, () -> {
            returnFromFuture(state.getContext().getWallNanos());
            state.getClock().getFloorLimit().recordRunningTime();
            futureVersions.scanIfDue();
            scheduleCheck();
        });
    }

    private void returnFromFuture(long nowNanos) {
        long timestamp = state.getValue(HeaderField.HYBRID_CLOCK);
        if (!HybridClock.isBeyondBound(timestamp, nowNanos, boundNanos)) {
            return;
        }
        futureVersions.raiseLimit(timestamp);
        var context = state.getContext();
        if (context.getSiteTime().isConfirmed()) {
            state.setValue(HeaderField.HYBRID_CLOCK, nowNanos);
            for (var field : List.of(HeaderField.BRANCH_END_TIMESTAMP, HeaderField.RESTART_TIMESTAMP)) {
                state.setValue(field, Math.min(nowNanos, state.getValue(field)));
            }
            returnRecorder.accept(nowNanos);
            returnListener.accept(nowNanos);
        }
    }
}
