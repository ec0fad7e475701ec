package io.twinsite.storage;

/** Holds the applied state of all of a node's replicas. Its methods may be called from any thread. */
public interface StorageEngine extends AutoCloseable {
    /** Returns the view that holds every partition {@code p} with {@code p % shardCount == shardIndex}. */
    ShardStorage getShard(int shardIndex);

    /** Returns the approximate size of the engine's files. */
    long getDiskBytes();

    /** Returns the size of the document records that the index refers to. */
    default long getLiveBytes() {
        return 0;
    }

    /** Returns about the size of the applied changes that the running and the next flushes have yet to make durable. */
    default long getUnflushedBytes() {
        return 0;
    }

    /** Limits the space that garbage collection uses, and makes it eager while space is scarce. One thread may call it. */
    default void setFreeSpace(FreeSpace space) {}

    default ScrubProgress getScrubProgress() {
        return ScrubProgress.NOT_STARTED;
    }

    default ScrubProgress getKeyValueScrubProgress() {
        return ScrubProgress.NOT_STARTED;
    }

    /** Releases the files without flushing; Raft replays the rest. The shard threads must have stopped. */
    @Override
    void close();
}
