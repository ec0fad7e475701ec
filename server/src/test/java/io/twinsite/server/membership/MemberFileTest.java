package io.twinsite.server.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.protocol.config.Member;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.http.MemberState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemberFileTest {
    @TempDir
    private Path directory;

    @Test
    void writesStateAsFirstReleasesReadIt() {
        Path file = directory.resolve("members.json");
        var member = new Member(NodeName.parse("east-1"), "host", 1, 2, 3, "rack", null, true);
        var table = MemberTable.EMPTY.mergeEntries(List.of(new MemberTable.Entry(member, MemberState.DRAINED, 7)));

        new MemberFile(file).writeTable(table);

        assertThat(file).content().contains("\"state\": \"DRAINED\"");
        assertThat(new MemberFile(file).readTable()).isEqualTo(table);
    }

    @Test
    void restoresDamagedFileFromCopy() throws IOException {
        Path file = directory.resolve("members.json");
        new MemberFile(file).writeTable(MemberTable.EMPTY);
        String intactText = Files.readString(file);
        Files.writeString(file, intactText.replace('1', '3'));

        assertThat(new MemberFile(file).readTable()).isEqualTo(MemberTable.EMPTY);
        assertThat(file).hasContent(intactText);
    }

    @Test
    void namesRemedyForDamagedFileWithoutCopy() throws IOException {
        Path file = Files.writeString(directory.resolve("members.json"), "{");

        assertThatThrownBy(() -> new MemberFile(file).readTable())
                .hasMessageContainingAll(file.toString(), "that of another node");
    }
}
