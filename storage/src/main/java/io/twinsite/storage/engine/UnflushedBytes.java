package io.twinsite.storage.engine;

/** Counts the bytes that one shard's next flush will write. */
public final class UnflushedBytes {
    private long byteCount;

    public void addBytes(long delta) {
        byteCount += delta;
    }

    public void runUncounted(Runnable action) {
        long previousByteCount = byteCount;
        action.run();
        byteCount = previousByteCount;
    }

    long getByteCount() {
        return byteCount;
    }

    void reset() {
        byteCount = 0;
    }
}
