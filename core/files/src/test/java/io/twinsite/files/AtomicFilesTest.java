package io.twinsite.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AtomicFilesTest {
    @Test
    void replacesFileWithPrivateModeInNewDirectory(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("east-1/node.json");

        AtomicFiles.writeText(file, "old and long");
        AtomicFiles.writeText(file, "new");

        assertThat(file).hasContent("new");
        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void removesTemporaryFileAfterFailedRename(@TempDir Path directory) throws IOException {
        Path target = Files.createDirectory(directory.resolve("target"));

        assertThatIOException().isThrownBy(() -> AtomicFiles.writeText(target, "secret"));

        assertThat(directory.toFile().list()).containsExactly("target");
    }
}
