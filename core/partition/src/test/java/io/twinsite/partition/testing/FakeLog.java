package io.twinsite.partition.testing;

import io.twinsite.raft.ReadIndexCallback;
import io.twinsite.raft.ReplicatedLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** A replicated log that commits entries and confirms reads only when the test says so. */
public final class FakeLog implements ReplicatedLog {
    final List<byte[]> entries = new ArrayList<>();
    final ArrayDeque<ReadIndexCallback> readCallbacks = new ArrayDeque<>();
    int commitIndex;
    int recoveredIndex;
    private boolean isTransferring;

    @Override
    public long propose(byte[] payload) {
        entries.add(payload);
        return entries.size();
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
