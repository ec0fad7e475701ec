package io.twinsite.distribution.cli;

import static io.twinsite.distribution.fixture.Commands.runCommand;
import static io.twinsite.distribution.fixture.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinsite.distribution.fixture.CommandResult;
import io.twinsite.distribution.fixture.Commands;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.config.Role;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ConflictFeedLine;
import io.twinsite.protocol.http.ConflictJson;
import io.twinsite.protocol.http.ConflictPage;
import io.twinsite.protocol.http.LockResult;
import io.twinsite.protocol.http.WriteResult;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.load.LoadResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The {@code document}, {@code load} and {@code conflicts} commands. */
class DocumentCommandsIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    @TempDir
    Path directory;

    @Test
    void roundTripsBinaryBodyThroughStandardStreams() throws IOException {
        String key = "@dock/ä 100%?";
        byte[] body = new byte[100_000];
        new SplittableRandom(1).nextBytes(body);
        Path input = Files.write(directory.resolve("input"), body);
        Path output = directory.resolve("output");

        runCommand(CLUSTER.createTwinsiteCommand("document", "put", key).redirectInput(input.toFile()))
                .assertSuccess();
        runCommand(CLUSTER.createTwinsiteCommand("document", "get", key).redirectOutput(output.toFile()))
                .assertSuccess();

        assertThat(output).hasBinaryContent(body);
    }

    @Test
    void appliesWriteConditions() {
        long cas = runSuccessfully("document", "put", "conditional", "v1", "--json")
                .parseJson(WriteResult.class)
                .cas();

        CLUSTER.runTwinsite("document", "put", "conditional", "v2", "--if-absent")
                .assertExitCode(1);
        CLUSTER.runTwinsite("document", "delete", "conditional", "--cas=" + (cas + 1))
                .assertExitCode(1);
        JsonNode document =
                runSuccessfully("document", "get", "conditional", "--json").parseJson(JsonNode.class);
        runSuccessfully(
                "document",
                "delete",
                "conditional",
                "--cas=" + document.get("cas").textValue());

        assertThat(document.get("body").textValue()).isEqualTo("v1");
        CLUSTER.runTwinsite("document", "get", "conditional").assertExitCode(1);
    }

    @Test
    void authenticatesToUrlWithEnvironmentVariables() {
        var reader = CLUSTER.getLocalCluster().getCredentials().getUser(Role.READ_ONLY);
        var command = Commands.createTwinsiteCommand("document", "put", "denied", "v", getWestUrlOption());
        command.environment().put("TWINSITE_USERNAME", reader.username());
        command.environment().put("TWINSITE_PASSWORD", reader.password());

        assertThat(runCommand(command).assertExitCode(1).stderr()).contains("HTTP 403");
    }

    @Test
    void loadsWithoutReplacingUnlessOverwriteIsGiven() throws IOException {
        CLUSTER.putDocument("west", "load-7", "original");
        List<String> lines = IntStream.range(0, 5100)
                .mapToObj(index -> "{\"key\":\"load-%d\",\"body\":[%d]}".formatted(index % 5000, index))
                .toList();
        String file = Files.write(directory.resolve("load.jsonl"), lines).toString();

        var inserted =
                runSuccessfully("load", file, getWestUrlOption(), "--json").parseJson(LoadResult.class);
        String bodyAfterInsert = CLUSTER.getDocument("west", "load-7");
        runSuccessfully("load", file, "--site=west", "--overwrite");

        assertThat(inserted.loadedCount()).isEqualTo(4999);
        assertThat(inserted.skippedCount()).isEqualTo(101);
        assertThat(bodyAfterInsert).isEqualTo("original");
        CLUSTER.waitForDocument("east", "load-7", "[5007]");
    }

    @Test
    void stopsLoadAtBadRecord() throws IOException {
        Path file = Files.writeString(directory.resolve("bad.jsonl"), "{\"id\":\"before\"}\n{}\n{\"id\":\"after\"}\n");

        var result =
                CLUSTER.runTwinsite("load", file.toString(), "--key-field=id").assertExitCode(1);

        assertThat(result.stderr()).contains("bad.jsonl: line 2");
        assertThat(CLUSTER.getDocument("east", "before")).isEqualTo("{\"id\":\"before\"}");
        CLUSTER.runTwinsite("document", "get", "after").assertExitCode(1);
    }

    @Test
    void escapesControlCharactersInKeysAndBodies() {
        String key = "escape-\033[2J";
        createConflict(key, "\033]0;title\007");

        for (String output : List.of(
                runSuccessfully("conflicts", "list", "--key-prefix=escape-").stdout(),
                runSuccessfully("document", "explain", key).stdout())) {
            assertThat(output)
                    .contains("escape-\\u001b[2J", "lost at west", "title\\u0007")
                    .doesNotContain("\033");
        }
    }

    @Test
    void restoresLosingWriteOnlyWhenConfirmed() {
        ConflictJson conflict = createConflict("restored", "loser");
        assertThat(listConflicts("restored", "--site=east")).isEmpty();
        assertThat(listConflicts("restored", "--origin=west")).isEmpty();

        CLUSTER.runTwinsite("conflicts", "restore", conflict.id()).assertExitCode(1);
        assertThat(CLUSTER.getDocument("east", "restored")).isEqualTo("winner");
        runSuccessfully("conflicts", "restore", conflict.id(), "--yes");

        CLUSTER.waitForDocument("west", "restored", "loser");
    }

    @Test
    void savesReplacedDocumentBeforeRestore() throws IOException {
        ConflictJson conflict = createConflict("saved", "loser");
        String casOption =
                "--cas=" + CLUSTER.putDocument("east", "saved", "later").cas();
        Path file = Files.writeString(directory.resolve("replaced.json"), "other data");
        String[] arguments = {"conflicts", "restore", conflict.id(), "--yes", casOption, "--save-replaced=" + file};

        CLUSTER.runTwinsite(arguments).assertExitCode(1);
        assertThat(CLUSTER.getDocument("east", "saved")).isEqualTo("later");
        Files.delete(file);
        runSuccessfully(arguments);

        var replaced = ApiJson.fromBytes(Files.readAllBytes(file), ConflictJson.Winner.class);
        assertThat(Base64.getDecoder().decode(replaced.bodyBase64())).asString().isEqualTo("later");
        assertThat(CLUSTER.getDocument("east", "saved")).isEqualTo("loser");
    }

    @Test
    void followsConflictsAndResumesFromCursorFile() throws Exception {
        Path file = directory.resolve("cursors.json");
        createConflict("followed-1", "loser");
        followUntilKey(file, "followed-1");

        createConflict("followed-2", "loser");

        assertThat(followUntilKey(file, "followed-2")).doesNotContain("followed-1");
    }

    @Test
    void followsAndExportsAttributeWithLineBreaks() throws Exception {
        CLUSTER.putDocument("east", "indented", "{}");
        CLUSTER.waitForDocument("west", "indented", "{}");
        CLUSTER.getLink().cutLink();
        CLUSTER.getClient("east")
                .fetchBytes(
                        ApiRequest.put(ApiPaths.ATTRIBUTE, "indented", "route").setBody("[\r\n\t1.10]\n"));
        CLUSTER.putDocument("west", "indented", "winner");
        CLUSTER.getLink().healLink();
        CLUSTER.assertSitesIdentical();

        assertThat(runSuccessfully("conflicts", "export", "--key=indented").stdout())
                .hasLineCount(2)
                .contains("\"route\":[   1.10] ");
        assertThat(followUntilKey(directory.resolve("cursors.json"), "indented"))
                .contains("\"route\":[1.10]");
    }

    @Test
    void followerSavesItsStartBeforePrintingAnyRecord() throws Exception {
        Path cursorFile = directory.resolve("cursors.json");
        var outputFile = directory.resolve("output.jsonl").toFile();
        var client = CLUSTER.getClient("east");
        CLUSTER.putDocument("east", "early", "{}");
        Process process = CLUSTER.createTwinsiteCommand(
                        "conflicts", "follow", "--site=east", "--cursor-file=" + cursorFile)
                .redirectOutput(outputFile)
                .start();
        try {
            waitUntil("a record is printed", () -> {
                var lock = client.fetchJson(ApiRequest.post(ApiPaths.LOCK, "early"), LockResult.class);
                client.fetchBytes(ApiRequest.put(ApiPaths.DOCUMENT, "early")
                        .setBody("loser")
                        .setHeader("Prefer", "respond-async"));
                client.fetchBytes(ApiRequest.put(ApiPaths.DOCUMENT, "early")
                        .setBody("winner")
                        .setHeader("Lock-Token", String.valueOf(lock.token())));
                return outputFile.length() > 0;
            });
        } finally {
            process.destroyForcibly().waitFor();
        }

        assertThat(ApiJson.MAPPER
                        .readTree(cursorFile.toFile())
                        .at("/cursors_by_site/east")
                        .size())
                .isEqualTo(16);
    }

    @Test
    void exportsRecordsAndDeclaresPurgedRanges() throws IOException {
        ConflictJson conflict = createConflict("purged", "loser");
        Path file = directory.resolve("export.jsonl");

        CLUSTER.runTwinsite("conflicts", "purge", "--until=0s").assertExitCode(1);
        runSuccessfully("conflicts", "export", "--output=" + file);
        runSuccessfully("conflicts", "purge", "--until=0s", "--yes");
        CLUSTER.runTwinsite("conflicts", "export", "--output=" + file).assertExitCode(1);

        assertThat(Files.readString(file)).contains(conflict.id(), "\"complete\":true");
        assertThat(runSuccessfully("conflicts", "export").stdout())
                .contains("\"purged_ranges\":[{")
                .doesNotContain(conflict.id());
    }

    /** Returns the output up to the record of {@code key}, once {@code cursorFile} holds its cursor. */
    private static String followUntilKey(Path cursorFile, String key) throws Exception {
        Path outputFile = cursorFile.resolveSibling(key + ".jsonl");
        Process process = CLUSTER.createTwinsiteCommand(
                        "conflicts", "follow", "--json", "--from-start", "--cursor-file=" + cursorFile)
                .redirectOutput(outputFile.toFile())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try {
            waitUntil("the cursor is saved", () -> {
                // The last line of the output may be incomplete.
                String cursors = Files.exists(cursorFile) ? contentOf(cursorFile.toFile()) : "";
                return contentOf(outputFile.toFile())
                        .lines()
                        .filter(line -> line.contains(key) && line.endsWith("}}}}"))
                        .anyMatch(line -> cursors.contains('"'
                                + ApiJson.fromString(line, ConflictFeedLine.class)
                                        .cursor()
                                + '"'));
            });
            return Files.readString(outputFile);
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    private static String getWestUrlOption() {
        return "--url="
                + CLUSTER.getClusterFile().getSite("west").nodes().getFirst().httpUrl();
    }

    private static ConflictJson createConflict(String key, String losingBody) {
        CLUSTER.getLink().cutLink();
        CLUSTER.putDocument("east", key, losingBody);
        CLUSTER.putDocument("west", key, "winner");
        CLUSTER.getLink().healLink();
        CLUSTER.assertSitesIdentical();
        List<ConflictJson> conflicts = listConflicts(key, "--since=1h");
        assertThat(conflicts).hasSize(1);
        return conflicts.getFirst();
    }

    private static List<ConflictJson> listConflicts(String key, String filter) {
        return runSuccessfully("conflicts", "list", "--json", "--key=" + key, filter)
                .parseJson(ConflictPage.class)
                .conflicts();
    }

    private static CommandResult runSuccessfully(String... arguments) {
        return CLUSTER.runTwinsite(arguments).assertSuccess();
    }
}
