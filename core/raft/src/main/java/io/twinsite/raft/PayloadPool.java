package io.twinsite.raft;

import io.twinsite.model.ArrayPool;

/**
 * Reuses the arrays of one shard's cached log entries, which would otherwise be the largest part of its garbage. A pooled
 * array is always longer than its payload, which tells it from any other.
 */
final class PayloadPool {
    private static final int MAX_SHIFT = 18;

    private final ArrayPool arrays;

    /** With a {@code maxIdleBytes} of 0, every array has exactly the requested length. */
    PayloadPool(long maxIdleBytes) {
        arrays = new ArrayPool(MAX_SHIFT, maxIdleBytes);
    }

    /** Returns an array of at least {@code length} bytes, with arbitrary content. */
    byte[] takeBuffer(int length) {
        return arrays.takeBuffer(length);
    }

    /** Nothing may read the buffer of {@code entry} afterwards. */
    void releaseEntry(LogEntry entry) {
        arrays.releaseBuffer(entry.buffer(), entry.length());
    }
}
