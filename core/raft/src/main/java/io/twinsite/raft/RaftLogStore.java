package io.twinsite.raft;

import org.jspecify.annotations.Nullable;

/**
 * Stores the logs and state records of one shard's groups.
 *
 * <p>A write is visible to the getters at once and becomes durable later. After a crash, a prefix of the writes in call
 * order survives, which includes every batch reported to {@link MultiRaft#onBatchDurable}. An unknown group has an
 * empty log with first index 1.
 */
public interface RaftLogStore {
    /** Returns the IDs of the groups that have a state record, in ascending order. */
    int[] getGroupIds();

    byte @Nullable [] getState(int groupId);

    /** Replaces the group's opaque state record. */
    void putState(int groupId, byte[] state);

    long getFirstIndex(int groupId);

    /** Returns {@code getFirstIndex(groupId) - 1} if the log is empty. */
    long getLastIndex(int groupId);

    /** Returns the term at {@code index} in [firstIndex - 1, lastIndex] without I/O. The term at index 0 is 0. */
    long getTerm(int groupId, long index);

    /** Returns about how many bytes of all groups precede a durable entry. Close entries are cheap to read together. */
    long getEntryOffset(int groupId, long index);

    /** Returns true if the entry is being loaded in the background. Raft then asks again in a later turn. */
    default boolean prefetchEntry(int groupId, long index) {
        return false;
    }

    /**
     * Reads back an entry, or returns null if it is damaged. Raft requests only durable entries, and a bounded number of
     * bytes per tick.
     */
    @Nullable
    LogEntry readEntry(int groupId, long index);

    /**
     * Returns the last entry of which the store knew only the term when it opened, or 0. The state records that were
     * written with such entries may be lost too.
     */
    default long getLastLostIndex(int groupId) {
        return 0;
    }

    /** Returns whether damage may have taken the end of the group's log. The next {@link #putState} resets this. */
    default boolean isLogEndUncertain(int groupId) {
        return false;
    }

    /** Returns the last entry that is known to have been stored, which damage before it may have removed from the log. */
    default LogPosition getLastKnownPosition(int groupId) {
        return new LogPosition(getTerm(groupId, getLastIndex(groupId)), getLastIndex(groupId));
    }

    /**
     * Restores the entries that damage before them has removed from the log, if a compaction through at most
     * {@code committedIndex} would have discarded that damage. Called once, before the log is read.
     */
    default void restoreEntries(int groupId, long committedIndex) {}

    /** Writes {@code entry} at {@code index} in [firstIndex, lastIndex + 1] and discards every later entry. Keeps no reference to it. */
    void appendEntry(int groupId, long index, LogEntry entry);

    /** Discards the entries up to and including {@code index}, whose term is {@code term}. */
    void compactLog(int groupId, long index, long term);

    /** Discards every entry. The log continues after {@code index}, which may be lower than before, or 0. */
    void resetLog(int groupId, long index, long term);

    /** Starts to persist the writes since the previous call, and returns an increasing, positive batch number. */
    long submitBatch();
}
