package io.twinsite.storage;

/** A point-in-time copy of a partition, read in chunks while writes continue. It retains disk space until closed. */
public interface SnapshotExport extends AutoCloseable {
    long getAppliedIndex();

    /** Returns whether a chunk remains. Every snapshot has at least one. */
    boolean hasNextChunk();

    /**
     * Returns the next chunk, of at most about {@code targetBytes}; a chunk never splits a document or record. In {@link
     * ShardStorage#readResident} it ends before data that is not in memory, so it may hold nothing but its format version.
     */
    byte[] readNextChunk(int targetBytes);

    /** Returns whether the data at which the last chunk ended is still being loaded. */
    boolean isLoading();

    @Override
    void close();
}
