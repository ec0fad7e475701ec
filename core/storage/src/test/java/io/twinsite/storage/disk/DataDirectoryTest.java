package io.twinsite.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.model.ClusterVersion;
import io.twinsite.storage.disk.DataDirectory.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
    private static final Identity IDENTITY = new Identity("cluster-a", "east-1", 1024);

    @TempDir
    Path root;

    @Test
    void keepsActivatedVersionAndHidesExistingDataFromOtherUsers() throws IOException {
        try (var directory = DataDirectory.open(root, IDENTITY)) {
            directory.activateClusterVersion(ClusterVersion.LATEST);
        }
        Files.setPosixFilePermissions(root.resolve("current"), PosixFilePermissions.fromString("rwxr-xr-x"));

        try (var directory = DataDirectory.open(root, IDENTITY)) {
            assertThat(directory.getClusterVersion().getActiveVersion()).isEqualTo(ClusterVersion.LATEST);
        }
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(root.resolve("current"))))
                .isEqualTo("rwx------");
    }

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

    @ParameterizedTest
    @ValueSource(strings = {"identity.properties", "identity.properties.copy"})
    void repairsFlippedBitInAnyByteOfIdentity(String name) throws IOException {
        try (var directory = DataDirectory.open(root, IDENTITY)) {
            directory.activateClusterVersion(ClusterVersion.LATEST);
        }
        Path file = root.resolve(name);
        byte[] intactContent = Files.readAllBytes(file);

        for (int offset = 0; offset < intactContent.length; offset++) {
            byte[] content = intactContent.clone();
            content[offset] ^= (byte) (1 << (offset % Byte.SIZE));
            Files.write(file, content);

            try (var directory = DataDirectory.open(root, IDENTITY)) {
                assertThat(directory.getClusterVersion().getActiveVersion()).isEqualTo(ClusterVersion.LATEST);
            }
            assertThat(file).hasBinaryContent(intactContent);
        }
    }

    @Test
    void namesRemedyIfIdentityAndItsCopyAreDamaged() throws IOException {
        DataDirectory.open(root, IDENTITY).close();
        Files.write(root.resolve("identity.properties"), new byte[] {-1});
        Files.write(root.resolve("identity.properties.copy"), new byte[] {-1});

        assertThatThrownBy(() -> DataDirectory.open(root, IDENTITY)).hasMessageContaining("keep all other files");
    }

    @Test
    void refusesUnknownFormatVersion() throws IOException {
        Files.writeString(root.resolve("identity.properties"), "format_version=99");

        assertThatThrownBy(() -> DataDirectory.open(root, IDENTITY))
                .hasMessageContainingAll("format_version", "stored=99");
    }

    @Test
    void quarantinesEngineAndKeepsLog(@TempDir Path path) throws IOException {
        try (var directory = DataDirectory.open(path, new DataDirectory.Identity("cluster", "east-1", 4))) {
            Path logFile = Files.writeString(directory.getWalDirectory().resolve("file"), "log");
            for (String text : new String[] {"first", "second"}) {
                Files.writeString(directory.getEngineDirectory().resolve("file"), text);
                Files.writeString(directory.getWalDirectory().resolve("documents"), text);

                Path quarantine = directory.quarantineData(List.of("documents"));

                assertThat(quarantine.resolve("file")).hasContent(text);
                assertThat(quarantine.resolve("documents")).hasContent(text);
                assertThat(directory.getEngineDirectory()).isEmptyDirectory();
                assertThat(logFile).hasContent("log");
            }
        }
    }
}
