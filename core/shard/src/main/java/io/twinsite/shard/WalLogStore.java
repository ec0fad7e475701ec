package io.twinsite.shard;

import io.twinsite.raft.LogEntry;
import io.twinsite.raft.LogPosition;
import io.twinsite.raft.RaftLogStore;
import io.twinsite.storage.wal.ShardLog;
import io.twinsite.storage.wal.WalEntry;
import org.jspecify.annotations.Nullable;

/** Stores a shard's Raft logs in the node's write-ahead log. */
final class WalLogStore implements RaftLogStore {
    private final ShardLog log;

    WalLogStore(ShardLog log) {
        this.log = log;
    }

    @Override
    public int[] getGroupIds() {
        return log.getGroupIds();
    }

    @Override
    public byte @Nullable [] getState(int groupId) {
        return log.getState(groupId);
    }

    @Override
    public void putState(int groupId, byte[] state) {
        log.putState(groupId, state);
    }

    @Override
    public long getFirstIndex(int groupId) {
        return log.getFirstIndex(groupId);
    }

    @Override
    public long getLastIndex(int groupId) {
        return log.getLastIndex(groupId);
    }

    @Override
    public long getTerm(int groupId, long index) {
        return log.getTerm(groupId, index);
    }

    @Override
    public long getEntryOffset(int groupId, long index) {
        return log.getEntryOffset(groupId, index);
    }

    @Override
    public boolean prefetchEntry(int groupId, long index) {
        return log.prefetchEntry(groupId, index);
    }

    @Override
    public @Nullable LogEntry readEntry(int groupId, long index) {
        WalEntry entry = log.readEntry(groupId, index);
        return entry == null ? null : new LogEntry(entry.term(), entry.type(), entry.payload());
    }

    @Override
    public void appendEntry(int groupId, long index, LogEntry entry) {
        log.appendEntry(groupId, index, entry.term(), entry.type(), entry.buffer(), entry.length());
    }

    @Override
    public void compactLog(int groupId, long index, long term) {
        log.compactLog(groupId, index, term);
    }

    @Override
    public void resetLog(int groupId, long index, long term) {
        log.resetLog(groupId, index, term);
    }

    @Override
    public long submitBatch() {
        return log.submitBatch();
    }

    @Override
    public void restoreEntries(int groupId, long committedIndex) {
        log.restoreEntries(groupId, committedIndex);
    }

    @Override
    public long getLastLostIndex(int groupId) {
        return log.getLastLostIndex(groupId);
    }

    @Override
    public LogPosition getLastKnownPosition(int groupId) {
        return new LogPosition(log.getLastReplayedTerm(groupId), log.getLastReplayedIndex(groupId));
    }

    @Override
    public boolean isLogEndUncertain(int groupId) {
        return log.isLogEndUncertain(groupId);
    }
}
