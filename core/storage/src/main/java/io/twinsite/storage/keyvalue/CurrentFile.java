package io.twinsite.storage.keyvalue;

import io.twinsite.files.AtomicFiles;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.StorageException;
import io.twinsite.storage.disk.MediaErrors;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;

/** RocksDB's file {@code CURRENT}, which names the manifest and has no checksum. */
public final class CurrentFile {
    @FunctionalInterface
    interface TextReader {
        String readText(Path file) throws IOException;
    }

    private CurrentFile() {}

    /** Returns the manifest that the file names, unless it is missing or damaged. */
    static Optional<Path> findManifest(Path directory) {
        try {
            String name = Files.readString(directory.resolve("CURRENT"), StandardCharsets.ISO_8859_1)
                    .strip();
            return name.matches("MANIFEST-[0-9]+") ? Optional.of(directory.resolve(name)) : Optional.empty();
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    /** Rewrites the file unless it names a manifest. Throws {@link CorruptionException} if no single one exists. */
    public static void repairFile(Path directory) {
        repairFile(directory, file -> Files.readString(file, StandardCharsets.ISO_8859_1));
    }

    static void repairFile(Path directory, TextReader reader) {
        Path file = directory.resolve("CURRENT");
        String[] manifests = directory.toFile().list((_, name) -> name.matches("MANIFEST-[0-9]+"));
        if (manifests == null || (manifests.length == 0 && !Files.exists(file))) {
            return;
        }
        try {
            String text = readText(file, reader);
            if (Arrays.stream(manifests).anyMatch(name -> text.equals(name + "\n"))) {
                return;
            }
            if (manifests.length != 1) {
                throw new CorruptionException(
                        "RocksDB's manifest is unknown: file=%s, manifestCount=%d".formatted(file, manifests.length));
            }
            AtomicFiles.writeText(file, manifests[0] + "\n");
        } catch (IOException exception) {
            throw new StorageException("cannot repair RocksDB's CURRENT: file=" + file, exception);
        }
    }

    /** Returns an empty string for a file that is missing, or whose sector the disk cannot deliver. */
    private static String readText(Path file, TextReader reader) throws IOException {
        try {
            return Files.exists(file) ? reader.readText(file) : "";
        } catch (IOException exception) {
            if (MediaErrors.isCauseOf(exception)) {
                return "";
            }
            throw exception;
        }
    }
}
