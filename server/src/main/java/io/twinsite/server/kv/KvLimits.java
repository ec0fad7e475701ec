package io.twinsite.server.kv;

import io.twinsite.server.buffer.BufferBudget;

/** The bounds on the memory that KV clients can make one node hold. */
final class KvLimits {
    static final long PRIVATE_BYTES = 16 << 10;
    static final long MAX_CONNECTION_BYTES = 48 << 20;

    private static final int MIN_CONNECTION_LIMIT = 8192;
    private static final int MAX_CONNECTION_LIMIT = 65_536;

    /** The connections' private bytes then take at most a quarter of the heap. */
    private static final long HEAP_BYTES_PER_CONNECTION = 4 * PRIVATE_BYTES;

    private KvLimits() {}

    /** Every SDK instance of a site opens two connections to every node, so this limit does not grow with the nodes. */
    static int computeMaxConnectionCount(long heapBytes) {
        return Math.clamp(heapBytes / HEAP_BYTES_PER_CONNECTION, MIN_CONNECTION_LIMIT, MAX_CONNECTION_LIMIT);
    }

    /** Returns a budget whose pool grows with the heap, and which a single connection cannot exhaust. */
    static BufferBudget createDefaultBudget() {
        return createBudget(BufferBudget.computePoolBytes(2 * MAX_CONNECTION_BYTES));
    }

    static BufferBudget createBudget(long poolBytes) {
        return new BufferBudget(poolBytes, PRIVATE_BYTES, MAX_CONNECTION_BYTES);
    }
}
