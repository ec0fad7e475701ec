package io.twinsite.distribution.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.CommandResult;
import io.twinsite.distribution.fixture.Commands;
import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.testing.ExpectedFailure;
import io.twinsite.tools.api.ApiRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Migrates from a {@link MockCouchbaseSource}. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class MigrateFromCouchbaseIT {
    @RegisterExtension
    static final TestCluster TARGET = new TestCluster("--partitions=4", "--shards=1");

    @TempDir
    Path directory;

    @AutoClose
    MockCouchbaseSource source;

    @BeforeEach
    void startSource() throws IOException {
        source = new MockCouchbaseSource();
    }

    @Test
    @Order(1) // It needs a target without documents.
    void keepsWritesMadeAfterSwitchWithAndWithoutCheckpoint() throws IOException {
        TARGET.runTwinsite("collection", "create", "fleet.trucks").assertSuccess();
        List.of("expired-live", "written-live", "deleted-live", "expired", "written")
                .forEach(key -> source.writeDocument(key, "1"));
        runUntilSafe().assertSuccess();

        TARGET.putDocument("east", "expired-live", "\"live\"");
        TARGET.putDocument("east", "written-live", "\"live\"");
        TARGET.getClient("east").fetchBytes(ApiRequest.delete(ApiPaths.DOCUMENT, "deleted-live"));
        source.advanceClock();
        List.of("expired-live", "expired").forEach(source::expireDocument);
        List.of("written-live", "deleted-live", "written").forEach(key -> source.writeDocument(key, "2"));
        runUntilSafe().assertSuccess();
        Files.delete(getCheckpointFile());

        assertThat(runUntilSafe().assertExitCode(1).stderr()).contains("there is no checkpoint", "--overwrite");
        assertThat(getCheckpointFile()).doesNotExist();
        TARGET.assertDocument("east", "expired-live", "\"live\"");
        TARGET.assertDocument("east", "written-live", "\"live\"");
        TARGET.assertDocument("east", "written", "2");
        assertThat(TARGET.runTwinsite("export").assertSuccess().stdout()).doesNotContain("deleted-live", "\"expired\"");
    }

    @Test
    void datesImportLikeItsWrite() {
        long writeCas = source.writeDocument("imported-live", "1");
        source.importDocument("imported", "1", source.writeDocument("imported", "1"));
        long rewrittenCas = source.writeDocument("rewritten", "1");
        long importCas = source.importDocument("rewritten", "1", rewrittenCas);
        TARGET.putDocument("east", "imported-live", "\"live\"");
        TARGET.putDocument("east", "rewritten", "\"older\"");
        source.advanceClock();
        source.importDocument("imported-live", "1", writeCas);
        source.writeImportedDocument("rewritten", "2", importCas, rewrittenCas);

        runUntilSafe("--overwrite").assertSuccess();

        TARGET.assertDocument("east", "imported-live", "\"live\"");
        TARGET.assertDocument("east", "imported", "1");
        TARGET.assertDocument("east", "rewritten", "2");
    }

    @Test
    void stopsAtRollbackUntilItIsAccepted() throws IOException {
        source.writeDocument("retained", "1");
        source.writeDocument("rolled-back", "1");
        runUntilSafe("--overwrite").assertSuccess();
        Path earlierFile = Files.copy(getCheckpointFile(), directory.resolve("earlier.json"));
        source.failOver();

        // Without --until-safe, only an error ends the command. The second run has it from the checkpoint.
        for (int run = 0; run < 2; run++) {
            CommandResult result = Commands.runCommand(createCommand()).assertExitCode(1);
            assertThat(result.stderr()).contains("the source rolled back", "partitions=[0]");
            assertThat(result.stdout()).doesNotContain("safe to switch");
        }
        // This checkpoint makes the source ask again.
        Files.move(earlierFile, getCheckpointFile(), StandardCopyOption.REPLACE_EXISTING);
        assertThat(runUntilSafe("--accept-rollbacks").assertSuccess().stdout()).contains("1 skipped, 0 remaining");
    }

    @Test
    void reportsNoSafeSwitchBeforeSourceAsksForRollback() throws IOException, InterruptedException {
        source.writeDocument("delayed", "1");
        runUntilSafe("--overwrite").assertSuccess();
        source.delayRollbacks();
        source.failOver();

        Path log = directory.resolve("migrate.log");
        Process migration = createCommand()
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            Conditions.waitUntilAsserted(
                    () -> assertThat(log).content().containsAnyOf("may roll back", "safe to", "twinsite:"));
        } finally {
            migration.destroyForcibly().waitFor();
        }
        assertThat(log).content().contains("may roll back").doesNotContain("safe to switch");
    }

    @Test
    @ExpectedFailure(messagePattern = "output after the lost change")
    void detectsLossOfChangeThatWasCopiedAfterLastCheckpoint() throws IOException {
        source.writeDocument("checkpointed", "1");
        runUntilSafe("--overwrite").assertSuccess();
        Path earlierFile = Files.copy(getCheckpointFile(), directory.resolve("earlier.json"));
        source.writeDocument("not-checkpointed", "1");
        runUntilSafe().assertSuccess();
        // As if the command had been killed before it saved the checkpoint.
        Files.move(earlierFile, getCheckpointFile(), StandardCopyOption.REPLACE_EXISTING);
        source.failOver();

        assertThat(runUntilSafe().stdout()).as("output after the lost change").doesNotContain("safe to switch");
    }

    private Path getCheckpointFile() {
        return directory.resolve("checkpoint.json");
    }

    private CommandResult runUntilSafe(String... options) {
        ProcessBuilder command = createCommand(options);
        command.command().add("--until-safe");
        return Commands.runCommand(command);
    }

    private ProcessBuilder createCommand(String... options) {
        var arguments = new ArrayList<>(List.of(
                "migrate",
                source.getConnectionString(),
                "--source-username=migrator",
                "--checkpoint=" + getCheckpointFile(),
                "--quiet-period=500ms"));
        arguments.addAll(List.of(options));
        ProcessBuilder command = TARGET.createTwinsiteCommand(arguments.toArray(String[]::new));
        command.environment().put("TWINSITE_SOURCE_PASSWORD", MockCouchbaseSource.PASSWORD);
        return command;
    }
}
