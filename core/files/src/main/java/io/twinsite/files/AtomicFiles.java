package io.twinsite.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** Replaces small files so that a power loss leaves either the old or the new content. */
public final class AtomicFiles {
    private AtomicFiles() {}

    /** Returns once {@code file} durably holds {@code text}, with mode 0600. Creates missing parent directories. */
    public static void writeText(Path file, String text) throws IOException {
        writeBytes(file, text.getBytes(UTF_8));
    }

    /** See {@link #writeText}. */
    public static void writeBytes(Path file, byte[] bytes) throws IOException {
        Path directory = file.toAbsolutePath().resolveSibling("");
        Directories.createDirectories(directory);
        Path temporaryFile = Files.createTempFile(directory, ".", ".tmp");
        try {
            Files.write(temporaryFile, bytes, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
        Directories.syncDirectory(directory);
    }
}
