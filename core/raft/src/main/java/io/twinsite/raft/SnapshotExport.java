package io.twinsite.raft;

import org.jspecify.annotations.Nullable;

/** A point-in-time view of a state machine, read once from start to end. */
public interface SnapshotExport extends AutoCloseable {
    /** Returns the next chunk of about {@code targetBytes}, or null after the last one. An empty chunk means that the export met damage and cannot continue. */
    byte @Nullable [] readChunk(int targetBytes);

    /** Returns whether the export waits for the disk, so that {@link #readChunk} would return a chunk without content. */
    default boolean isLoading() {
        return false;
    }

    @Override
    void close();
}
