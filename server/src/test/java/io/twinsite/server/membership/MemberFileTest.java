package io.twinsite.server.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.model.ClusterVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemberFileTest {
    @TempDir
    private Path directory;

    @Test
    void restoresDamagedFileFromCopy() throws IOException {
        Path file = directory.resolve("members.json");
        new MemberFile(file).writeTable(MemberTable.EMPTY);
        String intactText = Files.readString(file);
        Files.writeString(file, intactText.replace('1', '3'));

        assertThat(new MemberFile(file).readTable(ClusterVersion.createLatest()))
                .isEqualTo(MemberTable.EMPTY);
        assertThat(file).hasContent(intactText);
    }

    @Test
    void keepsChangeThatEarlierReleaseMadeAfterRollback() throws IOException {
        Path file = directory.resolve("members.json");
        new MemberFile(file).writeTable(MemberTable.EMPTY);
        String changedText = Files.readString(file) + "\n\n";
        Files.writeString(file, changedText);

        var _ = new MemberFile(file).readTable(new ClusterVersion(ClusterVersion.V1));
        var _ = new MemberFile(file).readTable(ClusterVersion.createLatest());

        assertThat(Files.readString(file)).isEqualTo(changedText);
    }

    @Test
    void namesRemedyForDamagedFileWithoutCopy() throws IOException {
        Path file = Files.writeString(directory.resolve("members.json"), "{");

        assertThatThrownBy(() -> new MemberFile(file).readTable(ClusterVersion.createLatest()))
                .hasMessageContainingAll(file.toString(), "that of another node");
    }
}
