package io.twinsite.tools.backup;

import io.twinsite.tools.ToolException;
import java.nio.file.Path;

/** A file of a backup is missing, or differs from its checksum. */
final class DamagedBackupException extends ToolException {
    private static final long serialVersionUID = 1L;

    DamagedBackupException(Path file) {
        super("a backup file is missing, unreadable or fails its checksum: file=" + file);
    }
}
