package io.twinsite.raft;

import java.util.ArrayDeque;

/** Limits the unacknowledged bytes to one peer. Groups that find it full are resumed in FIFO order, so none starves. */
final class PeerWindow {
    private final int capacityBytes;
    private final ArrayDeque<Runnable> waiters = new ArrayDeque<>();
    private long inflightBytes;
    private boolean isResumingWaiter;

    PeerWindow(int capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Returns the bytes that the caller may send without overtaking a waiting group. */
    long getFreeBytes() {
        return waiters.isEmpty() || isResumingWaiter ? capacityBytes - inflightBytes : 0;
    }

    void acquire(int byteCount) {
        inflightBytes += byteCount;
        // A resumed group gets one append, and then queues again.
        isResumingWaiter = false;
    }

    void release(int byteCount) {
        inflightBytes -= byteCount;
    }

    void addWaiter(Runnable waiter) {
        waiters.add(waiter);
    }

    void resumeWaiters() {
        while (inflightBytes < capacityBytes && !waiters.isEmpty()) {
            isResumingWaiter = true;
            waiters.removeFirst().run();
        }
        isResumingWaiter = false;
    }
}
