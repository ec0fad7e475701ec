package io.twinsite.partition.document;

import io.twinsite.partition.proposal.BatchTask;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.shard.ShardContext;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.scheduler.WorkQueue;
import io.twinsite.storage.PendingLoads;
import io.twinsite.storage.ScanOrder;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/**
 * Counts a leader's documents and tombstones whose versions are beyond the skew bound in the future. It scans the
 * metadata, but only while {@link HeaderField#FUTURE_VERSION_LIMIT} or the hybrid clock shows that there may be some.
 */
final class FutureVersionCounter {
    private static final int DOCUMENTS_PER_BATCH = 256;

    /** The pause after a scan, as a multiple of its duration. */
    private static final int PAUSE_FACTOR = 20;

    private final LeaderState state;
    private final ShardContext context;
    private @Nullable Long count;
    private long limitTimestamp;
    private long earliestTimestamp = Long.MAX_VALUE;
    private long nextScanNanos;
    private boolean isLimitKnown;
    private boolean isOutdated = true;
    private boolean isScanning;

    FutureVersionCounter(LeaderState state) {
        this.state = state;
        this.context = state.getContext();
        this.limitTimestamp = state.getValue(HeaderField.FUTURE_VERSION_LIMIT);
        this.isLimitKnown = limitTimestamp != 0 || state.getValue(HeaderField.CHANGE_SEQUENCE) == 0;
        this.nextScanNanos = context.getMonotonicNanos();
    }

    /** Returns the result of the latest scan, or null if the count is unknown. */
    @Nullable
    Long getCount() {
        if (!mayHaveFutureVersions()) {
            return 0L;
        }
        return count != null && count == 0 && (isOutdated || isScanning) ? null : count;
    }

    /** Notes that versions up to {@code timestamp} may exist. The caller's entry carries the new limit. */
    void raiseLimit(long timestamp) {
        limitTimestamp = Math.max(limitTimestamp, timestamp);
        isOutdated = true;
        storeLimit();
    }

    void scanIfDue() {
        storeLimit();
        boolean isDue =
                (isOutdated || earliestTimestamp <= getThreshold()) && context.getMonotonicNanos() - nextScanNanos >= 0;
        boolean isUseful = hasFutureLimit() || !isLimitKnown;
        if (isDue && isUseful && !isScanning) {
            isScanning = true;
            isOutdated = false;
            state.addCommitListener(() -> new Scan().task.start());
        }
    }

    private boolean mayHaveFutureVersions() {
        return !isLimitKnown || hasFutureLimit();
    }

    private boolean hasFutureLimit() {
        return Math.max(limitTimestamp, state.getValue(HeaderField.HYBRID_CLOCK)) > getThreshold();
    }

    private long getThreshold() {
        return context.getWallNanos() + context.getSettings().clockSkewBound().toNanos();
    }

    private void storeLimit() {
        if (isLimitKnown) {
            state.setValueLazily(HeaderField.FUTURE_VERSION_LIMIT, Math.max(1, limitTimestamp));
        }
    }

    private final class Scan implements BatchTask.Job {
        final BatchTask task = new BatchTask(state, this);
        private final long startNanos = context.getMonotonicNanos();
        private final long threshold = getThreshold();
        private final LongSummaryStatistics timestamps = new LongSummaryStatistics();
        private final PendingLoads loads = new PendingLoads();
        private long position = ScanOrder.START;

        @Override
        public boolean runBatch(WorkQueue queue) {
            var documents = state.getCommitted().getStorage().getDocuments();
            var page = loads.tryRead(context.getStorage(), () -> documents.scanMetadata(position, DOCUMENTS_PER_BATCH));
            if (page == null) {
                return true;
            }
            queue.consumeScanBudget();
            page.documents().stream()
                    .mapToLong(document -> document.metadata().version().timestamp())
                    .filter(timestamp -> timestamp > threshold)
                    .forEach(timestamps);
            position = page.nextPosition();
            if (page.isLast()) {
                publishResult();
            } else {
                state.startTimer(context.reserveScanNanos(page.documents().size()), task::start);
            }
            return false;
        }

        private void publishResult() {
            long nowNanos = context.getMonotonicNanos();
            nextScanNanos = nowNanos + PAUSE_FACTOR * (nowNanos - startNanos);
            count = timestamps.getCount();
            earliestTimestamp = timestamps.getMin();
            limitTimestamp = Math.max(limitTimestamp, timestamps.getMax());
            isLimitKnown = true;
            isScanning = false;
            storeLimit();
        }
    }
}
