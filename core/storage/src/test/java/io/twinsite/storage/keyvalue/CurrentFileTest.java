package io.twinsite.storage.keyvalue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.storage.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CurrentFileTest {
    @TempDir
    private Path directory;

    @BeforeEach
    void createFiles() throws IOException {
        Files.createFile(directory.resolve("MANIFEST-000007"));
        Files.writeString(directory.resolve("CURRENT"), "unreadable");
    }

    @Test
    void rewritesFileAfterMediaError() {
        repairWithReadError("Input/output error");

        assertThat(directory.resolve("CURRENT")).hasContent("MANIFEST-000007");
    }

    @Test
    void keepsFileAfterOtherError() {
        assertThatThrownBy(() -> repairWithReadError("Too many open files"))
                .isExactlyInstanceOf(StorageException.class);

        assertThat(directory.resolve("CURRENT")).hasContent("unreadable");
    }

    private void repairWithReadError(String message) {
        CurrentFile.repairFile(directory, _ -> {
            throw new IOException(message);
        });
    }
}
