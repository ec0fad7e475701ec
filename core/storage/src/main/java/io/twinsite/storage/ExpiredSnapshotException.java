package io.twinsite.storage;

/** Reports a read from a snapshot whose files were replaced. A new snapshot can be read. */
public final class ExpiredSnapshotException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public ExpiredSnapshotException(int partition) {
        super("the snapshot's files were replaced: partition=" + partition);
    }
}
