package io.twinsite.partition.proposal;

import io.twinsite.partition.shard.TimerQueue;
import io.twinsite.raft.ProposalOutcome;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Supplier;

/** The entries that were not applied when a leadership ended, until their outcomes are known. */
final class UnresolvedEntries {
    /** Several election timeouts. A node that has heard no successor by then is cut off. */
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private final TimerQueue timers;

    // Invariant: no entry is decided before an earlier one.
    private final ArrayDeque<Entry> entries = new ArrayDeque<>(0);

    // Polls are counted instead of time, so that a pause of the process causes no timeout.
    private long remainingPollCount = TIMEOUT.dividedBy(POLL_INTERVAL);

    private record Entry(Supplier<ProposalOutcome> outcome, List<CommitListener> listeners) {}

    UnresolvedEntries(TimerQueue timers) {
        this.timers = timers;
    }

    void addEntry(Supplier<ProposalOutcome> outcome, List<CommitListener> listeners) {
        if (entries.isEmpty()) {
            timers.startTimer(0, this::pollOutcomes);
        }
        entries.add(new Entry(outcome, listeners));
    }

    private void pollOutcomes() {
        remainingPollCount--;
        while (!entries.isEmpty()) {
            var outcome = entries.element().outcome().get();
            if (outcome == ProposalOutcome.PENDING && remainingPollCount > 0) {
                timers.startTimer(POLL_INTERVAL.toNanos(), this::pollOutcomes);
                return;
            }
            entries.remove().listeners().forEach(listener -> listener.onResolved(outcome));
        }
    }
}
