package io.twinsite.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.ConflictExportLine;
import io.twinsite.protocol.http.ConflictJson;
import io.twinsite.tools.scan.SiteScanner;
import io.twinsite.tools.terminal.Terminal;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Release 0.2.0 embedded an attribute with its whitespace, and escaped the control characters of each line. */
class ReleasedConflictLogTest {
    private static final String STRING_VALUE = "\"a\\\"\\t\\\\\"";

    @ParameterizedTest
    @ValueSource(strings = {"", "\n  ", "\r\n\t", "\t"})
    void readsAttributeWithWhitespaceBetweenTokens(String whitespace, @TempDir Path path) throws IOException {
        String attribute = "{%1$s\"dock\":%2$s,%1$s\"count\":1%1$s}".formatted(whitespace, STRING_VALUE);
        String log = "{\"conflict\":{\"loser\":{\"attributes\":{\"route\":%s}}}}\n".formatted(attribute);
        int recordCount = 1000;
        var directory = new BackupDirectory(path);
        var creator = new BackupCreator(directory, new SiteScanner(new FakeSite(1), 1), "east", writer -> {
            log.repeat(recordCount).lines().map(Terminal::escapeText).forEach(new PrintWriter(writer)::println);
            return new ConflictExportLine.Summary(true, true, recordCount, 0, 0, List.of(), List.of());
        });
        int id = creator.createBackup(/* isFull= */ true);

        var conflicts = new ArrayList<ConflictJson>();
        directory.readConflicts(
                directory.findIntactConflictLog(id).orElseThrow().conflictFile(), conflicts::add);

        assertThat(conflicts)
                .hasSize(recordCount)
                .allSatisfy(
                        conflict -> assertThat(ApiJson.toBytes(conflict.loser().attributes()))
                                .asString()
                                .isEqualTo("{\"route\":{\"dock\":%s,\"count\":1}}", STRING_VALUE));
    }
}
