package io.twinsite.storage;

/** Reports that storage cannot be used: a failed read, write or sync, or an unusable directory. The node must stop. */
public class StorageException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public StorageException(String message) {
        super(message);
    }

    public StorageException(String message, Throwable cause) {
        super(message + ": " + cause, cause);
    }

    /** Returns {@code failure} itself if it is a storage exception, so that corruption keeps its type. */
    public static StorageException wrapFailure(String message, Throwable failure) {
        return failure instanceof StorageException exception ? exception : new StorageException(message, failure);
    }
}
