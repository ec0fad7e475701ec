package io.twinsite.partition.proposal;

import io.twinsite.model.FragmentSplitter;
import io.twinsite.partition.state.EntryFragments;
import io.twinsite.raft.ProposalOutcome;
import io.twinsite.raft.ReplicatedLog;
import java.util.ArrayDeque;
import java.util.function.Supplier;

/**
 * Proposes a partition's entries in order. A large entry is proposed in fragments, each after the commit of the one
 * before, so that other partitions wait for at most one fragment on the peer connections and in the write-ahead log
 * (journal/large-bodies.md).
 */
final class ProposalQueue {
    private final ReplicatedLog log;
    private final int fragmentBytes;
    private final FragmentSplitter splitter;

    // Invariant: unless this is empty, the fragment of its first entry before the selected one is not yet applied.
    private final ArrayDeque<byte[]> waitingEntries = new ArrayDeque<>();

    /** The log index of the last fragment of each entry that is proposed in full and not yet applied. */
    private final ArrayDeque<Long> entryIndexes = new ArrayDeque<>();

    ProposalQueue(ReplicatedLog log, int fragmentBytes) {
        this.log = log;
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
        } else if (!splitter.isFirstFragment() || !proposeNextPayload(buffer)) {
            waitingEntries.add(buffer);
        }
    }

    /** Continues after the commit of a fragment that did not complete its entry. */
    void proposeWaitingEntries() {
        while (!waitingEntries.isEmpty() && proposeNextPayload(waitingEntries.element())) {
            waitingEntries.remove();
        }
    }

    void removeAppliedEntry() {
        entryIndexes.remove();
    }

    /** Removes the oldest entry at the end of the leadership. It cannot commit unless all of it has reached the log. */
    Supplier<ProposalOutcome> abandonEntry() {
        return entryIndexes.isEmpty() ? () -> ProposalOutcome.DISCARDED : log.watchProposal(entryIndexes.remove());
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
