package io.twinsite.replicator.sender;

/** Bounds a shard's unacknowledged messages of one size class. One message may overdraw it, so none is too large. */
final class SendBudget {
    private final long capacityBytes;
    private long usedBytes;
    private long releasedBytes;

    SendBudget(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    boolean hasCapacity() {
        return usedBytes < capacityBytes;
    }

    void reserveBytes(long sizeBytes) {
        usedBytes += sizeBytes;
    }

    /** Takes effect at {@link #reclaimBytes}, or a session with a backlog would always reserve its own bytes again. */
    void releaseBytes(long sizeBytes) {
        releasedBytes += sizeBytes;
    }

    void reclaimBytes() {
        usedBytes -= releasedBytes;
        releasedBytes = 0;
    }
}
