package io.twinsite.storage;

/** Collects the chunks of a {@link SnapshotExport} in a file, while the partition keeps its state. */
public interface StagedSnapshot {
    /** Stores the next chunk. Each chunk must be passed exactly once, in order. */
    void writeChunk(byte[] chunk);

    /** Deletes the chunks. Not allowed after {@link #startInstall}. */
    void discardChunks();

    /**
     * Makes the file durable, and then replaces the partition's state with it during later ticks. A crash leaves the old
     * state, the new one, or a file for {@link ShardStorage#resumeInstall}.
     */
    void startInstall(InstallListener listener);

    /** Runs on the shard's thread. */
    interface InstallListener {
        /** Signals that the partition's header and applied index were cleared or replaced. */
        void onStateReplaced();

        /** Signals that the snapshot is durably installed, or else that the partition has its old state or none. */
        void onInstallEnded(boolean isInstalled);
    }
}
