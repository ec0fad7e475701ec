package io.twinsite.storage;

/** A point-in-time copy of a partition, read in chunks while writes continue. It retains disk space until closed. */
public interface SnapshotExport extends AutoCloseable {
    long getAppliedIndex();

    /** Returns whether a chunk remains. Every snapshot has at least one. */
    boolean hasNextChunk();

    /** Returns the next chunk, of at most about {@code targetBytes}; a chunk never splits a document or record. */
    byte[] readNextChunk(int targetBytes);

    @Override
    void close();
}
