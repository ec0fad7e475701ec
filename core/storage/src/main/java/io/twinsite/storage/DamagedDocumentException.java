package io.twinsite.storage;

/**
 * Reports a read that met a damaged document record. The read changed nothing, and may be repeated after the repair,
 * for which {@link DocumentTable#pollDamagedPosition} reports the record.
 */
public final class DamagedDocumentException extends CorruptionException {
    private static final long serialVersionUID = 1L;

    private final int partition;
    private final long position;

    public DamagedDocumentException(String message, int partition, long position) {
        super(message);
        this.partition = partition;
        this.position = position;
    }

    public int getPartition() {
        return partition;
    }

    /** Returns the document's position in {@link ScanOrder}. */
    public long getPosition() {
        return position;
    }
}
