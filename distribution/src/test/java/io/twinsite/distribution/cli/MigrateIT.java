package io.twinsite.distribution.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.CommandResult;
import io.twinsite.distribution.fixture.Commands;
import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.config.Role;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.tools.api.ApiRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Migrates one cluster into another, which has a different partition count. */
class MigrateIT {
    private static final int KEY_COUNT = 30;

    @RegisterExtension
    static final TestCluster SOURCE = new TestCluster("--partitions=4", "--shards=1");

    @RegisterExtension
    static final TestCluster TARGET = new TestCluster("--partitions=8", "--shards=1");

    @TempDir
    Path directory;

    @Test
    void copiesThroughFaultsAndKeepsApplicationsWrites() throws IOException, InterruptedException {
        Path file = Files.writeString(directory.resolve("source.jsonl"), """
                {"collection":"fleet.trucks","key":"full","body":{"n":1},"attributes":{"route":7},"expires_at":"2099-01-01T00:00:00Z"}
                """);
        SOURCE.runTwinsite("load", file.toString()).assertSuccess();
        writeKeys("1");
        List.of("replaced", "deleted-at-target", "deleted-at-source")
                .forEach(key -> SOURCE.putDocument("east", key, "1"));
        TARGET.putDocument("west", "replaced", "\"live\"");
        TARGET.putDocument("east", "deleted-at-target", "2");
        TARGET.getClient("east").fetchBytes(ApiRequest.delete(ApiPaths.DOCUMENT, "deleted-at-target"));
        TARGET.getLink().cutLink();

        Path log = directory.resolve("migrate.log");
        Process migration = createCommand("--overwrite")
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            TARGET.waitForDocument("east", "deleted-at-source", "1");
            SOURCE.getNode("east-1").kill();
            TARGET.getNode("east-2").kill();
            writeKeys("2");
            Conditions.waitUntilAsserted(() -> assertThat(log).content().contains("waiting for the other site"));
            assertThat(log).content().doesNotContain("safe to switch");
        } finally {
            migration.destroyForcibly().waitFor();
        }
        writeKeys("3");
        SOURCE.getClient("east")
                .fetchBytes(ApiRequest.put(ApiPaths.ATTRIBUTE, "replaced", "_import")
                        .setBody("1"));
        SOURCE.getClient("east").fetchBytes(ApiRequest.delete(ApiPaths.DOCUMENT, "deleted-at-source"));
        TARGET.getLink().healLink();
        TARGET.startNodes("east-2");

        CommandResult result =
                Commands.runCommand(createCommand("--until-safe")).assertSuccess();

        assertThat(result.stdout().lines().toList().getLast())
                .startsWith((KEY_COUNT + 1) + " copied, 1 skipped, 0 remaining")
                .endsWith("safe to switch");
        for (int index = 0; index < KEY_COUNT; index++) {
            TARGET.assertDocument("west", "key-" + index, "3");
        }
        TARGET.assertSitesIdentical();
        TARGET.assertDocument("east", "replaced", "\"live\"");
        assertThat(TARGET.runTwinsite("export", "--site=west").assertSuccess().stdout())
                .doesNotContain("deleted-at")
                .contains("\"fleet.trucks\"", "\"route\":7", "2099-01-01T00:00:00");
        // The checkpoint is not from this site's history, as after a restore.
        assertThat(Commands.runCommand(createCommand("--until-safe", "--site=west"))
                        .assertExitCode(1)
                        .stderr())
                .contains("the target may have lost copied documents");
        assertThat(result.stderr()).doesNotContain(" INFO ");
    }

    @Test
    void namesCauseOfRefusedLogin() {
        ProcessBuilder command = createCommand("--checkpoint=" + directory.resolve("unused.json"));
        command.command().add("--source-bucket=orders");
        assertThat(Commands.runCommand(command).assertExitCode(1).stderr()).contains("no such bucket", "bucket=orders");

        command.environment().put("TWINSITE_SOURCE_PASSWORD", "wrong");
        assertThat(Commands.runCommand(command).assertExitCode(1).stderr())
                .contains("refused the username or the password");
    }

    @Test
    void loadsOnlyLinesWithNewerSourceTimestamps() throws IOException {
        Path file = Files.writeString(directory.resolve("changes.jsonl"), """
                {"key":"loaded","body":2,"source_timestamp":"1700000000000000002"}
                {"key":"loaded","body":1,"source_timestamp":1700000000000000001}
                {"key":"removed","deleted":true,"source_timestamp":"1700000000000000002"}
                {"key":"removed","body":1,"source_timestamp":"1700000000000000001"}
                {"key":"seconds","body":1,"source_timestamp":1700000000}
                """);

        CommandResult result =
                TARGET.runTwinsite("load", file.toString(), "--json").assertExitCode(1);

        assertThat(result.stdout())
                .contains("\"loaded_count\":1", "\"deleted_count\":1", "\"skipped_count\":2", "line 5");
        TARGET.waitForDocument("west", "loaded", "2");
    }

    private static ProcessBuilder createCommand(String... options) {
        var user = SOURCE.getLocalCluster().getCredentials().getUser(Role.READ_ONLY);
        var arguments = new ArrayList<>(List.of(
                "migrate",
                SOURCE.getClusterFile().getSite("east").connectionString(),
                "--source-username=" + user.username(),
                "--quiet-period=1s"));
        arguments.addAll(List.of(options));
        ProcessBuilder command = TARGET.createTwinsiteCommand(arguments.toArray(String[]::new));
        command.environment().put("TWINSITE_SOURCE_PASSWORD", user.password());
        return command;
    }

    private static void writeKeys(String body) {
        for (int index = 0; index < KEY_COUNT; index++) {
            String key = "key-" + index;
            Conditions.waitUntilAsserted(() -> SOURCE.putDocument("east", key, body));
        }
    }
}
