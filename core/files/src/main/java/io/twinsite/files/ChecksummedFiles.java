package io.twinsite.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.zip.CRC32C;

/** Small text files whose first line is the CRC32C of the rest. */
public final class ChecksummedFiles {
    private ChecksummedFiles() {}

    /** See {@link AtomicFiles#writeText}. */
    public static void writeText(Path file, String text) throws IOException {
        AtomicFiles.writeText(file, addChecksum(text));
    }

    /** Returns nothing if {@code file} is missing, unreadable or damaged. */
    public static Optional<String> readText(Path file) {
        try {
            String content = Files.readString(file);
            String text = content.substring(content.indexOf('\n') + 1);
            return Optional.of(text).filter(_ -> content.equals(addChecksum(text)));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private static String addChecksum(String text) {
        var checksum = new CRC32C();
        checksum.update(text.getBytes(UTF_8));
        return "%08x\n%s".formatted(checksum.getValue(), text);
    }
}
