package io.twinsite.storage;

import java.time.Duration;

/**
 * The settings of a {@link StorageEngine}.
 *
 * @param cacheBytes the memory available to cache flushed data
 * @param flushBytes the volume of writes to one shard that starts a flush
 * @param flushInterval the time after which a shard flushes a smaller volume
 */
public record EngineOptions(
        int partitionCount, int shardCount, long cacheBytes, long flushBytes, Duration flushInterval) {
    private static final long DEFAULT_CACHE_BYTES = 256L << 20;
    private static final long DEFAULT_FLUSH_BYTES = 32L << 20;
    private static final Duration DEFAULT_FLUSH_INTERVAL = Duration.ofSeconds(10);

    public static EngineOptions createDefault(int partitionCount, int shardCount) {
        return new EngineOptions(
                partitionCount, shardCount, DEFAULT_CACHE_BYTES, DEFAULT_FLUSH_BYTES, DEFAULT_FLUSH_INTERVAL);
    }

    public EngineOptions withShardCount(int newShardCount) {
        return new EngineOptions(partitionCount, newShardCount, cacheBytes, flushBytes, flushInterval);
    }

    public EngineOptions withCacheBytes(long newCacheBytes) {
        return new EngineOptions(partitionCount, shardCount, newCacheBytes, flushBytes, flushInterval);
    }

    public EngineOptions withFlushPolicy(long newFlushBytes, Duration newFlushInterval) {
        return new EngineOptions(partitionCount, shardCount, cacheBytes, newFlushBytes, newFlushInterval);
    }
}
