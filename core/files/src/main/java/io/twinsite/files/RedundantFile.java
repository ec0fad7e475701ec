package io.twinsite.files;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A small text file whose format has no checksum, and a checksummed copy that repairs it. The copy is written first, so
 * an intact copy is never older than the file.
 */
public record RedundantFile(Path file) {
    public Path getCopy() {
        return file.resolveSibling(file.getFileName() + ".copy");
    }

    public void writeText(String text) throws IOException {
        ChecksummedFiles.writeText(getCopy(), text);
        AtomicFiles.writeText(file, text);
    }

    /** Rewrites the file if it differs from an intact copy, and returns whether it did. */
    public boolean restoreFromCopy() throws IOException {
        Optional<String> text = ChecksummedFiles.readText(getCopy());
        if (text.isEmpty() || hasText(text.get())) {
            return false;
        }
        AtomicFiles.writeText(file, text.get());
        return true;
    }

    /** Replaces a missing or damaged copy. Call it once the file's content has been validated. */
    public void renewCopy() throws IOException {
        if (ChecksummedFiles.readText(getCopy()).isEmpty()) {
            ChecksummedFiles.writeText(getCopy(), Files.readString(file));
        }
    }

    private boolean hasText(String expectedText) {
        try {
            return Files.readString(file).equals(expectedText);
        } catch (IOException _) {
            return false;
        }
    }
}
