package io.twinsite.partition.proposal;

import io.twinsite.model.FragmentSplitter;
import io.twinsite.partition.state.EntryFragments;
import io.twinsite.raft.ProposalOutcome;
import io.twinsite.raft.ReplicatedLog;
import io.twinsite.scheduler.ShardScheduler;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Proposes a partition's entries in order. A large entry is proposed in fragments, each after the commit of the one
 * before, so that other partitions wait for at most one fragment on the peer connections and in the write-ahead log
 * (journal/large-bodies.md). Several fragments overlap during a handover, and on a shard with long turns.
 */
final class ProposalQueue {
    /** With the default fragment size, this many fill the window of a peer. */
    private static final int MAX_PENDING_FRAGMENT_COUNT = 8;

    /** A commit takes at least a turn. One more fragment for each such part of a turn lengthens it little. */
    private static final long TURN_NANOS_PER_FRAGMENT = TimeUnit.MILLISECONDS.toNanos(12);

    private final ReplicatedLog log;
    private final ShardScheduler scheduler;
    private final int fragmentBytes;
    private final FragmentSplitter splitter;

    // Invariant: unless this is empty, the fragment of its first entry before the selected one is not yet applied.
    private final ArrayDeque<byte[]> waitingEntries = new ArrayDeque<>();

    /** The log index of the last fragment of each entry that is proposed in full and not yet applied. */
    private final ArrayDeque<Long> entryIndexes = new ArrayDeque<>();

    /** The proposed fragments that are not applied, and do not complete their entry. */
    private int pendingFragmentCount;

    ProposalQueue(ReplicatedLog log, ShardScheduler scheduler, int fragmentBytes) {
        this.log = log;
        this.scheduler = scheduler;
        this.fragmentBytes = fragmentBytes;
        this.splitter = new FragmentSplitter(fragmentBytes);
    }

    /** Returns the array for an entry of {@code length} bytes, which the caller fills and passes to {@link #addEntry} at once. */
    byte[] allocateEntry(int length) {
        return canProposeWhole(length) ? log.allocatePayload(length) : new byte[length];
    }

    void addEntry(byte[] buffer, int length) {
        if (canProposeWhole(length)) {
            recordProposal(log.propose(buffer, length));
        } else {
            waitingEntries.add(buffer);
            proposeWaitingEntries();
        }
    }

    /** Continues after the commit of a fragment that did not complete its entry. */
    void onFragmentCommitted() {
        pendingFragmentCount--;
        proposeWaitingEntries();
    }

    void removeAppliedEntry() {
        entryIndexes.remove();
    }

    /** Removes the oldest entry at the end of the leadership. It cannot commit unless all of it has reached the log. */
    Supplier<ProposalOutcome> abandonEntry() {
        return entryIndexes.isEmpty() ? () -> ProposalOutcome.DISCARDED : log.watchProposal(entryIndexes.remove());
    }

    private void proposeWaitingEntries() {
        while (!waitingEntries.isEmpty() && (splitter.isFirstFragment() || pendingFragmentCount < getFragmentLimit())) {
            if (proposeNextPayload(waitingEntries.element())) {
                waitingEntries.remove();
            } else {
                pendingFragmentCount++;
            }
        }
    }

    /** The partition refuses requests until a handover has drained its log. */
    private long getFragmentLimit() {
        return log.isTransferringLeadership()
                ? MAX_PENDING_FRAGMENT_COUNT
                : Math.min(MAX_PENDING_FRAGMENT_COUNT, 1 + scheduler.getAverageTurnNanos() / TURN_NANOS_PER_FRAGMENT);
    }

    /** Returns whether all of {@code entry} is now proposed. */
    private boolean proposeNextPayload(byte[] entry) {
        if (splitter.isFirstFragment()) {
            splitter.startPayload(entry.length);
        }
        int length = splitter.getLength();
        long index = log.propose(
                length == entry.length ? entry : EntryFragments.encodeFragment(entry, splitter.getOffset(), length));
        boolean isComplete = !splitter.selectNextFragment();
        if (isComplete) {
            recordProposal(index);
        }
        return isComplete;
    }

    private boolean canProposeWhole(int length) {
        return splitter.isFirstFragment() && length <= fragmentBytes;
    }

    private void recordProposal(long index) {
        if (!log.isDamaged()) {
            entryIndexes.add(index);
        }
    }
}
