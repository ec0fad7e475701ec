package io.twinsite.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.storage.disk.DataDirectory.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
    private static final Identity IDENTITY = new Identity("cluster-a", "east-1", 1024);

    @TempDir
    Path root;

    @Test
    void refusesDirectoryInUseUntilItIsClosed() {
        try (var _ = DataDirectory.open(root, IDENTITY)) {
            assertThatThrownBy(() -> DataDirectory.open(root, IDENTITY))
                    .hasMessageContainingAll("in use", root.toString());
        }

        try (var directory = DataDirectory.open(root, IDENTITY)) {
            assertThat(directory.getWalDirectory()).isDirectory();
        }
    }

    @Test
    void refusesDirectoryOfAnotherNode() {
        DataDirectory.open(root, IDENTITY).close();

        assertThatThrownBy(() -> DataDirectory.open(root, new Identity("cluster-a", "east-2", 1024)))
                .hasMessageContainingAll("node_name", "stored=east-1", "expected=east-2");
    }

    @Test
    void refusesUnknownFormatVersion() throws IOException {
        Files.writeString(root.resolve("identity.properties"), "format_version=99");

        assertThatThrownBy(() -> DataDirectory.open(root, IDENTITY))
                .hasMessageContainingAll("format_version", "stored=99");
    }

    @Test
    void keepsOnlyLatestQuarantinedData() throws IOException {
        try (var directory = DataDirectory.open(root, IDENTITY)) {
            Files.writeString(directory.getWalDirectory().resolve("segment"), "first");
            directory.quarantineData();
            Files.writeString(directory.getWalDirectory().resolve("segment"), "second");

            Path quarantine = directory.quarantineData();

            assertThat(quarantine.resolve("wal/segment")).hasContent("second");
            assertThat(directory.getWalDirectory()).isEmptyDirectory();
        }
    }
}
