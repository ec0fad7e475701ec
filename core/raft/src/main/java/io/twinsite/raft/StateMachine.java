package io.twinsite.raft;

import java.util.List;

/** The replicated state of one group. All calls and callbacks run on the shard's thread. */
public interface StateMachine {
    /**
     * Returns the index of the last entry that the state reflects, or 0. It trails {@link #apply} while the state machine
     * only buffers entries. A reopened group and the receiver of a snapshot continue after it.
     */
    long getAppliedIndex();

    /**
     * Applies a committed entry. Indexes are consecutive, and Raft's own entries have a {@code length} of 0. The payload
     * is the start of {@code buffer}, which may be reused after the call unless it has exactly that length.
     */
    void apply(long index, byte[] buffer, int length);

    /**
     * Returns false while the next entry must wait for memory. Raft asks again at each tick.
     *
     * @param isReplay whether the entry will be read back from the log, so that no leader's window limits the rate
     */
    default boolean canApplyEntry(boolean isReplay) {
        return true;
    }

    /**
     * Returns 0, or the index from which {@link #restorePayloads} must precede the {@link #apply} of the payload in {@code buffer}.
     * That index must exceed {@link #getAppliedIndex}.
     */
    default long findRestoreIndex(byte[] buffer, int length) {
        return 0;
    }

    /** Repeats the applied payloads from {@link #findRestoreIndex} on, without Raft's own entries. */
    default void restorePayloads(List<byte[]> payloads) {}

    /** Signals that this replica leads and has applied every entry of the earlier terms. If it throws, it does not lead. */
    void onLeadershipAcquired(long term);

    /** Ends a leadership that was acquired. Proposals that are not yet applied may or may not commit. */
    void onLeadershipLost();

    /** Tells an acquired leader that a restarted replica has recovered. See {@link ReplicatedLog#confirmHistory}. */
    default void onFollowerRecovered() {}

    /** Opens a point-in-time view of the state at {@link #getAppliedIndex}. Entries are applied while it is open. */
    SnapshotExport exportSnapshot();

    /**
     * Starts to receive a snapshot taken at {@code index}. The state should stay until that is complete and durable, and
     * is otherwise discarded during this call. Nothing is applied, exported or cleared until the import ends.
     */
    SnapshotImport importSnapshot(long index);

    /** Continues a {@link SnapshotImport#finish} that a crash interrupted, and returns whether there is one. */
    default boolean resumeImport(SnapshotImport.Listener listener) {
        return false;
    }

    /**
     * Discards the state at once, so that the next entry applied has index 1.
     *
     * @param onDurable to run, during this call or later, once a crash can no longer restore the discarded state
     */
    void clearState(Runnable onDurable);
}
