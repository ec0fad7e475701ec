package io.twinsite.storage.engine;

/** Counts the bytes that one shard's next flush will write, or the heap that they occupy if that is more. */
public final class UnflushedBytes {
    private long byteCount;
    private long backlogByteCount;

    public void addBytes(long delta) {
        byteCount += delta;
    }

    void addBacklogBytes(long delta) {
        backlogByteCount += delta;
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
    }
}
