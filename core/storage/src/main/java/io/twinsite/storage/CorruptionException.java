package io.twinsite.storage;

/** Reports stored data that is damaged or missing. Unless a subclass confines it, it may cover the whole engine. */
public class CorruptionException extends StorageException {
    private static final long serialVersionUID = 1L;

    public CorruptionException(String message) {
        super(message);
    }

    public CorruptionException(String message, Throwable cause) {
        super(message, cause);
    }
}
