package io.twinsite.tools.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.model.Key;
import io.twinsite.tools.Share;
import io.twinsite.tools.ToolException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointTest {
    private static final Map<Integer, String> CURSORS = Map.of(3, "3.17_1f", 4, "4.0-9-0000abcd");
    private static final PendingImport PENDING =
            new PendingImport(new Key(new byte[] {'a', (byte) 0xff}), null, Long.MAX_VALUE, 0);

    @TempDir
    private Path directory;

    @Test
    void restoresCursorsAndExactKeys() throws IOException {
        Path file = directory.resolve("importers/west.json");
        new Checkpoint("west", false, CURSORS, List.of(PENDING)).writeFile(file);

        Checkpoint checkpoint = Checkpoint.readFile(file, createSettings(false)).orElseThrow();

        assertThat(checkpoint.cursors()).isEqualTo(CURSORS);
        assertThat(checkpoint.listPendingImports()).containsExactly(PENDING);
    }

    @Test
    void ignoresCheckpointFromNowIfEarlierDocumentsAreRequested() throws IOException {
        Path file = directory.resolve("west.json");
        new Checkpoint("west", true, CURSORS, List.of()).writeFile(file);

        assertThat(Checkpoint.readFile(file, createSettings(true))).isPresent();
        assertThat(Checkpoint.readFile(file, createSettings(false))).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "null",
                "{}",
                "{'format_version':1,'site':'east','cursors':{},'pending_documents':[]}",
                "{'format_version':1,'site':'west','cursors':{'3':'4.1'},'pending_documents':[]}",
                "{'format_version':1,'site':'west','cursors':{},'pending_documents':[{'key':'','cas':'1'}]}",
                "{'format_version':1,'site':'west','cursors':{},'pending_documents':[{'key':'YQ=='}]}"
            })
    void refusesOtherContent(String content) throws IOException {
        Path file = Files.writeString(directory.resolve("west.json"), content.replace('\'', '"'));

        assertThatThrownBy(() -> Checkpoint.readFile(file, createSettings(false)))
                .isInstanceOf(ToolException.class)
                .hasMessageContaining("file=" + file);
    }

    @Test
    void keepsOldestRoundOfMergedChanges() {
        var queue = new ChangeQueue(Duration.ZERO);
        queue.addChange(new PendingImport(PENDING.key(), null, 5, 1), 0);
        queue.addChange(new PendingImport(PENDING.key(), null, 9, 2), 0);

        assertThat(queue.listChangesBefore(1)).isEmpty();
        assertThat(queue.listChangesBefore(2)).map(PendingImport::cas).containsExactly(9L);
    }

    private static ImporterSettings createSettings(boolean startsAtEnd) {
        return new ImporterSettings("west", Share.WHOLE, startsAtEnd, false, Duration.ZERO);
    }
}
