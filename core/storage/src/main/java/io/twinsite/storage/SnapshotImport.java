package io.twinsite.storage;

import io.twinsite.model.RecordView;
import java.util.function.ToLongFunction;

/** Receives the chunks of a {@link SnapshotExport}. A crash midway leaves the partition empty or as it was before. */
public interface SnapshotImport {
    /** Stores the next chunk. Each chunk must be passed exactly once, in order. */
    void writeChunk(byte[] chunk);

    /** Indexes the documents with which the next chunk started before it was staged, at their locations in the segments. */
    void writeStoredRecords(byte[] records, ToLongFunction<RecordView> locator);

    /**
     * Installs the snapshot's header and applied index, and requests a flush. The snapshot is durable once {@link
     * PartitionStorage#getDurableIndex} reaches that index.
     */
    void finishImport();
}
