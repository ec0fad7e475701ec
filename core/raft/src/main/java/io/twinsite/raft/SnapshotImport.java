package io.twinsite.raft;

/** Receives the chunks of one {@link SnapshotExport}, each once and in order. */
public interface SnapshotImport {
    void writeChunk(byte[] chunk);

    /** Replaces the state. {@code listener} runs on the shard's thread, during this call or later. */
    void finish(Listener listener);

    /** Leaves the old state, or none. Never called after {@link #finish}. */
    void abort();

    /** Receives the outcome of {@link #finish}. */
    @FunctionalInterface
    interface Listener {
        /** Signals that the snapshot survives a crash, or else that the state machine has its old state or none. */
        void onImportEnded(boolean isInstalled);
    }
}
