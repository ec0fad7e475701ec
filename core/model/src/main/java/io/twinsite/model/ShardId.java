package io.twinsite.model;

import java.util.stream.IntStream;

/** One of a node's {@code count} shards. It owns the partitions {@code p} with {@code p % count == index}. */
public record ShardId(int index, int count) {
    /** The shard of a node that has only one. */
    public static final ShardId SINGLE = new ShardId(0, 1);

    public ShardId {
        if (index < 0 || index >= count) {
            throw new IllegalArgumentException(
                    "index must be in [0, count): index=%d, count=%d".formatted(index, count));
        }
    }

    public boolean ownsPartition(int partition) {
        return partition % count == index;
    }

    /** Returns whether a partition number can belong to both shards. Only such shards exchange frames. */
    public boolean overlapsShard(ShardId other) {
        return (index - other.index) % computeGreatestCommonDivisor(count, other.count) == 0;
    }

    /** Returns the indexes of the overlapping shards of a node that has {@code otherCount}; at least one. */
    public int[] listOverlappingIndexes(int otherCount) {
        return IntStream.range(0, otherCount)
                .filter(otherIndex -> overlapsShard(new ShardId(otherIndex, otherCount)))
                .toArray();
    }

    private static int computeGreatestCommonDivisor(int first, int second) {
        return second == 0 ? first : computeGreatestCommonDivisor(second, first % second);
    }
}
