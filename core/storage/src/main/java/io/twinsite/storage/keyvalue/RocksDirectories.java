package io.twinsite.storage.keyvalue;

import io.twinsite.files.Directories;
import io.twinsite.storage.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** The directories of the database in use, of a copy that will replace it, and of the damaged ones that it replaced. */
record RocksDirectories(Path current) {
    Path getCopy() {
        return current.resolveSibling(current.getFileName() + ".copy");
    }

    Path getCompleteCopy() {
        return current.resolveSibling(current.getFileName() + ".complete");
    }

    Path getReplaced() {
        return current.resolveSibling(current.getFileName() + ".damaged");
    }

    /** Completes a replacement that a crash interrupted between its renames, or deletes an incomplete copy. */
    void recoverFromCrash() {
        if (Files.exists(getCompleteCopy())) {
            replaceCurrent();
        }
        Directories.deleteRecursively(getCopy());
    }

    /** Requires a complete, durable copy, and both databases closed. */
    void installCopy() {
        moveDirectory(getCopy(), getCompleteCopy());
        replaceCurrent();
    }

    private void replaceCurrent() {
        int number = 1;
        while (Files.exists(getReplaced().resolve(Integer.toString(number)))) {
            number++;
        }
        if (Files.exists(current)) {
            moveDirectory(current, getReplaced().resolve(Integer.toString(number)));
        }
        moveDirectory(getCompleteCopy(), current);
    }

    private static void moveDirectory(Path source, Path target) {
        try {
            Path targetParent = target.toAbsolutePath().resolveSibling("");
            Directories.createDirectories(targetParent);
            Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
            Directories.syncDirectory(targetParent);
            Directories.syncDirectory(source.toAbsolutePath().resolveSibling(""));
        } catch (IOException exception) {
            throw new StorageException(
                    "cannot move a database: source=%s, target=%s".formatted(source, target), exception);
        }
    }
}
