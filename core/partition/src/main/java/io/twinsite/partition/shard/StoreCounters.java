package io.twinsite.partition.shard;

/** One shard's event counts. Only the shard's thread may use them. */
@SuppressWarnings("EnumOrdinal") // The index never leaves this class.
public final class StoreCounters {
    private final long[] counts = new long[StoreCounter.values().length];

    public void incrementCount(StoreCounter counter) {
        counts[counter.ordinal()]++;
    }

    public void addCount(StoreCounter counter, long count) {
        counts[counter.ordinal()] += count;
    }

    public long getCount(StoreCounter counter) {
        return counts[counter.ordinal()];
    }
}
