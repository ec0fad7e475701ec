package io.twinsite.storage;

/** Reports stored data that is damaged or missing. The node must set its data aside and rebuild from its peers. */
public class CorruptionException extends StorageException {
    private static final long serialVersionUID = 1L;

    public CorruptionException(String message) {
        super(message);
    }

    public CorruptionException(String message, Throwable cause) {
        super(message, cause);
    }
}
