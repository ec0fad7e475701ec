package io.twinsite.raft;

/** Receives the chunks of one {@link SnapshotExport}, each once and in order. */
public interface SnapshotImport {
    void writeChunk(byte[] chunk);

    /**
     * Completes the import.
     *
     * @param onDurable to run on the shard's thread, during this call or later, once the state survives a crash
     */
    void finish(Runnable onDurable);

    /** Leaves the state machine empty, with applied index 0. Never called after {@link #finish}. */
    void abort();
}
