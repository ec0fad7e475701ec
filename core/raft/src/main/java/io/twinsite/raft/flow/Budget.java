package io.twinsite.raft.flow;

/** A quantity that the groups of a shard share. One use may overdraw it, so that no item is too large to pass. */
public final class Budget {
    private final long capacity;
    private long available;

    public Budget(long capacity) {
        this.capacity = capacity;
        this.available = capacity;
    }

    public boolean isAvailable() {
        return available > 0;
    }

    public long getUsedAmount() {
        return capacity - available;
    }

    public void acquire(long amount) {
        available -= amount;
    }

    public void release(long amount) {
        available = Math.min(capacity, available + amount);
    }
}
