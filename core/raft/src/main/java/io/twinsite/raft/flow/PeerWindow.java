package io.twinsite.raft.flow;

import java.util.ArrayDeque;

/** Limits the unacknowledged bytes to one peer. Groups that find it full are resumed in FIFO order, so none starves. */
public final class PeerWindow {
    private final int capacityBytes;
    private final ArrayDeque<Runnable> waiters = new ArrayDeque<>();
    private long inflightBytes;
    private boolean isResumingWaiter;

    public PeerWindow(int capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Returns the bytes that the caller may send without overtaking a waiting group. */
    public long getFreeBytes() {
        return waiters.isEmpty() || isResumingWaiter ? capacityBytes - inflightBytes : 0;
    }

    /** Returns whether deferred acknowledgements would leave enough of the window for the entries that follow. */
    public boolean isMostlyFree() {
        return inflightBytes < capacityBytes / 4;
    }

    public void acquire(int byteCount) {
        inflightBytes += byteCount;
        // A resumed group gets one append, and then queues again.
        isResumingWaiter = false;
    }

    public void release(int byteCount) {
        inflightBytes -= byteCount;
    }

    public void addWaiter(Runnable waiter) {
        waiters.add(waiter);
    }

    public void resumeWaiters() {
        while (inflightBytes < capacityBytes && !waiters.isEmpty()) {
            isResumingWaiter = true;
            waiters.removeFirst().run();
        }
        isResumingWaiter = false;
    }
}
