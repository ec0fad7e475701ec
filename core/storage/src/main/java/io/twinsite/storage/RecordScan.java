package io.twinsite.storage;

import io.twinsite.model.RecordView;
import java.util.function.Consumer;

/**
 * A point-in-time view of a partition's documents and tombstones, read once in the order of the files. One thread at a time
 * may read it, and that need not be the shard's. The scans that are open together share their disk reads. Until it is
 * closed, a scan delays the deletion of files.
 */
public interface RecordScan extends AutoCloseable {
    /** Returns the number of documents and tombstones, including the excluded ones. */
    long getDocumentCount();

    boolean hasNextBatch();

    /** Returns about the size of the next document's record. May wait, and requires {@link #hasNextBatch}. */
    int estimateNextRecordBytes();

    /**
     * Waits for the disk, and passes about {@code targetBytes} of documents. Each is one verified record with its content and
     * all of its current metadata. A batch has several documents only if they fit, and may have none.
     *
     * @throws DamagedDocumentException at a damaged record, whose repair it requests
     * @throws IllegalStateException if the scan or the engine is closed
     */
    void readBatch(int targetBytes, Consumer<RecordView> consumer);

    /** May be called from any thread, and does not wait for a running read. */
    @Override
    void close();
}
