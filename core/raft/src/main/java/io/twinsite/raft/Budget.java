package io.twinsite.raft;

/** A quantity that the groups of a shard share. One use may overdraw it, so that no item is too large to pass. */
final class Budget {
    private final long capacity;
    private long available;

    Budget(long capacity) {
        this.capacity = capacity;
        this.available = capacity;
    }

    boolean isAvailable() {
        return available > 0;
    }

    void acquire(long amount) {
        available -= amount;
    }

    void release(long amount) {
        available = Math.min(capacity, available + amount);
    }
}
