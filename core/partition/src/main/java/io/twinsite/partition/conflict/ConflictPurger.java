package io.twinsite.partition.conflict;

import io.twinsite.model.HybridClock;
import io.twinsite.partition.api.ConflictFilter;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.proposal.Replies;
import io.twinsite.partition.state.HeaderField;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Runs a leader's purges of the conflict log: an operator's, and those of the configured retention. */
public final class ConflictPurger {
    private final LeaderState state;
    private final Replies replies;
    private final ConflictWriter conflicts;
    private final ConflictAges ages;
    private final List<Consumer<Response>> waitingCallbacks = new ArrayList<>();
    private final VerdictFloors verdictFloors;
    private boolean isRetentionPurgeRunning;

    public ConflictPurger(LeaderState state, Replies replies, ConflictWriter conflicts) {
        this.state = state;
        this.replies = replies;
        this.conflicts = conflicts;
        this.ages = conflicts.getAges();
        this.verdictFloors = new VerdictFloors(state);
    }

    public void purgeConflicts(ConflictFilter filter, Duration minAge, Consumer<Response> callback) {
        waitingCallbacks.add(callback);
        // Without the read-index, a deposed leader could report that nothing matches.
        replies.confirmLeadership(isConfirmed -> {
            if (isConfirmed) {
                ages.computeCutoff(
                        minAge,
                        cutoffMillis -> startPurge(filter, cutoffMillis, purge -> {
                            waitingCallbacks.remove(callback);
                            replies.sendAfterCommit(
                                    callback, new Response.Purged(purge.getPurgedCount(), purge.getRetainedCount()));
                        }));
            }
        });
    }

    public void purgeExpiredConflicts() {
        verdictFloors.mergeExpiredFloors();
        ages.refreshClockReading();
        ages.registerEarlierRecords();
        conflicts.getZones().startRun();
        var retention = state.getContext().getSettings().conflictRetention();
        if (retention == null || isRetentionPurgeRunning || state.getValue(HeaderField.CONFLICT_COUNT) == 0) {
            return;
        }
        isRetentionPurgeRunning = true;
        long nowMillis =
                HybridClock.toEpochMillis(state.getContext().getSiteTime().getPurgeNanos());
        ages.computeCutoff(retention, cutoffMillis -> {
            long untilMillis = Math.max(0, Math.min(cutoffMillis, nowMillis - retention.toMillis()));
            startPurge(
                    new ConflictFilter(null, null, null, 0, untilMillis),
                    untilMillis,
                    unused -> isRetentionPurgeRunning = false);
        });
    }

    /** Answers the unfinished purges, because the leadership has ended. */
    public void close() {
        waitingCallbacks.forEach(callback -> callback.accept(Replies.AMBIGUOUS));
        waitingCallbacks.clear();
    }

    private void startPurge(ConflictFilter filter, long cutoffMillis, Consumer<ConflictPurge> onFinished) {
        new ConflictPurge(state, conflicts, filter, cutoffMillis, onFinished).start();
    }
}
