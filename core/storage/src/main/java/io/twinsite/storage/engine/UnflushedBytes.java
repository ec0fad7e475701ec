package io.twinsite.storage.engine;

/** Counts the bytes that one shard's next flush will write, or the heap that they occupy if that is more. */
public final class UnflushedBytes {
    private long byteCount;
    private long backlogByteCount;

    // Both are parts of byteCount.
    private long replicatedByteCount;
    private long conflictByteCount;

    public void addBytes(long delta) {
        byteCount += delta;
    }

    void addBacklogBytes(long delta) {
        backlogByteCount += delta;
    }

    void addConflictBytes(long delta) {
        byteCount += delta;
        conflictByteCount += delta;
    }

    void countReplicatedBytes(long delta) {
        replicatedByteCount += delta;
    }

    /** Conflict records count twice, because a flush writes their contents, and those of documents are in the log already. */
    long getReplicationCost(long pendingConflictBytes) {
        return Math.min(replicatedByteCount, byteCount - conflictByteCount)
                + 2 * (conflictByteCount + pendingConflictBytes);
    }

    long getByteCount() {
        return byteCount + backlogByteCount;
    }

    /** The backlog has a limit of its own, so that an outage of the other site does not shrink that of the documents. */
    long getPressureByteCount() {
        return Math.max(byteCount, backlogByteCount);
    }

    void reset() {
        byteCount = 0;
        backlogByteCount = 0;
        replicatedByteCount = 0;
        conflictByteCount = 0;
    }
}
