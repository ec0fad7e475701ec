package io.twinsite.storage.keyvalue;

import io.twinsite.storage.StorageException;
import java.io.IOException;
import java.nio.file.Path;

/** A failed sync, or a write that failed other than for space. It stops the node, whichever thread meets it. */
final class FailedWriteException extends StorageException {
    private static final long serialVersionUID = 1L;

    FailedWriteException(Path file, IOException cause) {
        super("cannot write or sync a file: file=" + file, cause);
    }
}
