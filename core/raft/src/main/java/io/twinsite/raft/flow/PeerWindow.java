package io.twinsite.raft.flow;

import java.util.ArrayDeque;

/** Limits the unacknowledged bytes to one peer. Groups that find it full are resumed in FIFO order, so none starves. */
public final class PeerWindow {
    private static final int SHRINK_DIVISOR = 4;
    private static final int MIN_CAPACITY_DIVISOR = 64;

    /** Doubles the capacity in about 7 s of ticks. */
    private static final int GROWTH_DIVISOR = 1024;

    private final int maxCapacityBytes;
    private final ArrayDeque<Runnable> waiters = new ArrayDeque<>();
    private int capacityBytes;
    private long inflightBytes;
    private boolean isResumingWaiter;

    public PeerWindow(int capacityBytes) {
        this.maxCapacityBytes = capacityBytes;
        this.capacityBytes = capacityBytes;
    }

    /** Call it when the peer times out. A slow peer may have needed longer than that for the bytes in flight. */
    public void shrinkIfMostlyUsed() {
        if (!isMostlyFree()) {
            capacityBytes =
                    Math.max(capacityBytes / SHRINK_DIVISOR, Math.ceilDiv(maxCapacityBytes, MIN_CAPACITY_DIVISOR));
        }
    }

    /** Call it once per tick. */
    public void growCapacity() {
        capacityBytes += Math.min(maxCapacityBytes - capacityBytes, Math.ceilDiv(capacityBytes, GROWTH_DIVISOR));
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
