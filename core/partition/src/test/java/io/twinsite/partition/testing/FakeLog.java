package io.twinsite.partition.testing;

import io.twinsite.raft.ProposalOutcome;
import io.twinsite.raft.ReadIndexCallback;
import io.twinsite.raft.ReplicatedLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** A replicated log that commits entries and confirms reads only when the test says so. */
public final class FakeLog implements ReplicatedLog {
    final List<byte[]> entries = new ArrayList<>();
    final ArrayDeque<ReadIndexCallback> readCallbacks = new ArrayDeque<>();
    int commitIndex;
    int recoveredIndex;
    private boolean isTransferring;

    @Override
    public byte[] allocatePayload(int length) {
        return new byte[length + 1];
    }

    @Override
    public long propose(byte[] buffer, int length) {
        byte[] payload = Arrays.copyOf(buffer, length);
        entries.add(payload);
        return entries.size();
    }

    // The lists compare their arrays by identity, which replaces the term.
    @Override
    public Supplier<ProposalOutcome> watchProposal(long index) {
        int offset = (int) index - 1;
        List<byte[]> unappliedEntries = List.copyOf(entries.subList(commitIndex, offset + 1));
        int startOffset = commitIndex;
        return () -> {
            int endOffset = Math.min(commitIndex, offset + 1);
            if (!entries.subList(startOffset, endOffset).equals(unappliedEntries.subList(0, endOffset - startOffset))) {
                return ProposalOutcome.DISCARDED;
            }
            return commitIndex >= index ? ProposalOutcome.COMMITTED : ProposalOutcome.PENDING;
        };
    }

    @Override
    public void requestReadIndex(ReadIndexCallback callback) {
        readCallbacks.add(callback);
    }

    @Override
    public boolean isTransferringLeadership() {
        return isTransferring;
    }

    public void setTransferringLeadership(boolean isTransferring) {
        this.isTransferring = isTransferring;
    }

    public List<byte[]> getEntries() {
        return entries;
    }

    public byte[] getLastEntry() {
        return entries.getLast();
    }

    public long getEntryBytes() {
        return entries.stream().mapToLong(entry -> entry.length).sum();
    }

    public int getEntryCount() {
        return entries.size();
    }

    void completeReads(boolean isConfirmed) {
        for (int count = readCallbacks.size(); count > 0; count--) {
            readCallbacks.remove().onReadIndex(isConfirmed);
        }
    }

    @Override
    public long getRecoveredIndex() {
        return recoveredIndex;
    }
}
