package io.twinsite.partition.proposal;

import io.twinsite.partition.shard.ShardContext;
import io.twinsite.partition.state.HeaderField;
import java.util.concurrent.TimeUnit;

/**
 * The running time without its recent forward steps (rule 8). A partition-wide floor above it would outlive the
 * correction of such a step.
 *
 * <p>An offset is the running time minus the partition's elapsed-time clock, and the limit uses the lowest offset of the
 * current and the previous period. Both are replicated, so a restart hides no step. Downtime counts as a step.
 */
public final class FloorLimit {
    /** The shortest time for which a forward step may still turn out to be wrong. */
    private static final long PERIOD_NANOS = TimeUnit.DAYS.toNanos(7);

    private static final long NO_PERIOD = 0;

    private final LeaderState state;
    private final ShardContext context;
    private long periodEndNanos;
    private long currentOffsetNanos;
    private long previousOffsetNanos;

    FloorLimit(LeaderState state) {
        this.state = state;
        this.context = state.getContext();
        var header = state.getCommitted().getHeader();
        this.periodEndNanos = header.getValue(HeaderField.FLOOR_LIMIT_PERIOD_END);
        this.currentOffsetNanos = header.getValue(HeaderField.FLOOR_LIMIT_CURRENT_OFFSET);
        this.previousOffsetNanos = header.getValue(HeaderField.FLOOR_LIMIT_PREVIOUS_OFFSET);
    }

    public long getNanos() {
        long nowNanos = context.getWallNanos();
        return periodEndNanos == NO_PERIOD
                ? nowNanos
                : Math.min(nowNanos, state.getClock().getNanos() + Math.min(currentOffsetNanos, previousOffsetNanos));
    }

    /** Returns the timestamp below which tombstones may be purged. */
    public long getTombstoneCutoffNanos() {
        long retentionNanos = TimeUnit.NANOSECONDS.convert(context.getSettings().tombstoneRetention());
        return Math.max(0, Math.min(context.getSiteTime().getPurgeNanos() - retentionNanos, getNanos()));
    }

    /** Records the running time if it agrees with the site's time, or if there is no limit yet. */
    public void recordRunningTime() {
        if (periodEndNanos == NO_PERIOD || context.getSiteTime().getPurgeNanos() > 0) {
            recordTime(context.getWallNanos());
        }
    }

    /** Records that the true time may be as low as {@code timeNanos}. */
    public void recordTime(long timeNanos) {
        long elapsedNanos = state.getClock().getNanos();
        long offsetNanos = timeNanos - elapsedNanos;
        if (elapsedNanos >= periodEndNanos) {
            previousOffsetNanos = periodEndNanos == NO_PERIOD ? offsetNanos : currentOffsetNanos;
            currentOffsetNanos = offsetNanos;
            periodEndNanos = elapsedNanos + PERIOD_NANOS;
        } else if (currentOffsetNanos - offsetNanos
                > context.getSettings().clockSkewBound().toNanos()) {
            currentOffsetNanos = offsetNanos;
        }
        storeChanges();
    }

    private void storeChanges() {
        boolean hasChanged = periodEndNanos != state.getValue(HeaderField.FLOOR_LIMIT_PERIOD_END)
                || currentOffsetNanos != state.getValue(HeaderField.FLOOR_LIMIT_CURRENT_OFFSET);
        if (hasChanged) {
            state.getClock().logReading();
            state.setValue(HeaderField.FLOOR_LIMIT_PERIOD_END, periodEndNanos);
            state.setValue(HeaderField.FLOOR_LIMIT_CURRENT_OFFSET, currentOffsetNanos);
            state.setValue(HeaderField.FLOOR_LIMIT_PREVIOUS_OFFSET, previousOffsetNanos);
        }
    }
}
