package io.twinsite.distribution.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import io.netty.channel.EventLoopGroup;
import io.twinsite.distribution.fixture.CommandResult;
import io.twinsite.distribution.fixture.Commands;
import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.files.Directories;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.protocol.http.ApiHeaders;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.LockResult;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.protocol.kv.PathSpec;
import io.twinsite.testing.ExpectedFailure;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.backup.BackupSummary;
import io.twinsite.tools.backup.OtherSiteGuard;
import io.twinsite.tools.kv.KvClient;
import io.twinsite.tools.kv.KvRequest;
import io.twinsite.tools.load.ContentClient;
import io.twinsite.tools.load.ContentWrite;
import io.twinsite.tools.load.WriteOutcome;
import io.twinsite.tools.local.LocalCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Recovers from a mass delete and from the loss of both sites. Documents are checked through the client ports. */
class BackupIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private static final int SHIPMENT_COUNT = 50_000;
    private static final int BATCH_SIZE = 1000;
    private static final Key BINARY_KEY = new Key(new byte[] {-1, '/', 0});

    @TempDir
    Path directory;

    /** A document as a client reads it; {@code attributes} is the text of its metadata from that field on. */
    private record DocumentState(ByteBuffer body, String flags, String attributes) {}

    @Test
    void restoreSkipsDocumentWithWriteQueuedAtOtherSite() {
        ApiClient west = CLUSTER.getClient("west");
        long cas = CLUSTER.putDocument("east", "queued", "mistake").cas();
        CLUSTER.waitForDocument("west", "queued", "mistake");
        var lock =
                west.fetchJson(ApiRequest.post(ApiPaths.LOCK, "queued").setParameter("ttl", "30s"), LockResult.class);
        west.fetchBytes(
                ApiRequest.put(ApiPaths.DOCUMENT, "queued").setBody("scanned").setHeader("Prefer", "respond-async"));

        try (var client = new ContentClient(CLUSTER.getClusterFile(), "east")) {
            var guard = new OtherSiteGuard(CLUSTER.getClient("east"), "east", client::sendWrite);
            var write =
                    new ContentWrite(Key.of("queued"), Content.ofRaw(0, new byte[1]), ContentWrite.Mode.REPLACE, cas);

            assertThat(guard.sendWrite(write).join().status()).isEqualTo(WriteOutcome.Status.REJECTED);
        }
        west.fetchBytes(
                ApiRequest.delete(ApiPaths.LOCK, "queued").setHeader("Lock-Token", String.valueOf(lock.token())));
        CLUSTER.waitForDocument("east", "queued", "scanned");
    }

    @Test
    void restoreSkipsDeletedDocumentWithWriteQueuedAtOtherSite() {
        ApiClient west = CLUSTER.getClient("west");
        String key = "queued-after-delete";
        CLUSTER.putDocument("east", key, "backed up");
        CLUSTER.waitForDocument("west", key, "backed up");
        var lock = west.fetchJson(ApiRequest.post(ApiPaths.LOCK, key).setParameter("ttl", "30s"), LockResult.class);
        CLUSTER.getClient("east").fetchBytes(ApiRequest.delete(ApiPaths.DOCUMENT, key));
        west.fetchBytes(
                ApiRequest.put(ApiPaths.DOCUMENT, key).setBody("scanned").setHeader("Prefer", "respond-async"));

        try (var client = new ContentClient(CLUSTER.getClusterFile(), "east")) {
            var guard = new OtherSiteGuard(CLUSTER.getClient("east"), "east", client::sendWrite);
            var write = new ContentWrite(Key.of(key), Content.ofRaw(0, new byte[1]), ContentWrite.Mode.INSERT);

            assertThat(guard.sendWrite(write).join().status()).isEqualTo(WriteOutcome.Status.REJECTED);
        } finally {
            west.fetchBytes(
                    ApiRequest.delete(ApiPaths.LOCK, key).setHeader("Lock-Token", String.valueOf(lock.token())));
        }
        CLUSTER.waitForDocument("east", key, "scanned");
    }

    @Test
    void restoreReplacesDocumentWhoseOwnWriteIsQueuedAtOtherSite() {
        ApiClient west = CLUSTER.getClient("west");
        String key = "queued-mistake";
        CLUSTER.putDocument("east", key, "backed up");
        createBackup();
        CLUSTER.waitForDocument("west", key, "backed up");
        var lock = west.fetchJson(ApiRequest.post(ApiPaths.LOCK, key).setParameter("ttl", "30s"), LockResult.class);
        CLUSTER.putDocument("east", key, "mistake");

        try {
            runBackup("restore", "--site=east", "--key-prefix=" + key, "--yes").assertSuccess();
        } finally {
            west.fetchBytes(
                    ApiRequest.delete(ApiPaths.LOCK, key).setHeader("Lock-Token", String.valueOf(lock.token())));
        }
        CLUSTER.assertDocument("east", key, "backed up");
    }

    @Test
    void restoreContinuesAfterDocumentWithOversizedAttributes() {
        List<Key> keys = IntStream.range(0, 20)
                .mapToObj(index -> Key.of("oversized-" + index))
                .toList();
        String largeJson = '"' + "x".repeat(40_000) + '"';
        keys.forEach(key -> CLUSTER.putDocument("east", key.toString(), "backed up"));
        keys.forEach(key -> putAttribute(key, "user", largeJson));
        createBackup();
        keys.forEach(key -> CLUSTER.putDocument("east", key.toString(), "mistake"));
        keys.subList(0, 12).forEach(key -> putAttribute(key, "_import", largeJson));

        assertThat(runBackup("restore", "--site=east", "--key-prefix=oversized-", "--yes")
                        .assertExitCode(1)
                        .stderr())
                .contains("skipped 12 documents whose attributes", "oversized-0");
        keys.subList(12, 20).forEach(key -> CLUSTER.assertDocument("east", key.toString(), "backed up"));
    }

    @Test
    void restoreNamesConcurrentWriteThatLostToIt() {
        OtherSiteGuard guard = restoreDuringWriteAtWest("named");

        assertThatThrownBy(guard::checkWrites).hasMessageContaining("write_count=1, first_ids=[bmFtZWQ.west.");
    }

    @Test
    @ExpectedFailure(messagePattern = "body after a concurrent restore")
    void restoreSkipsConcurrentWriteAtOtherSite() {
        restoreDuringWriteAtWest("concurrent");

        assertThat(CLUSTER.getDocument("west", "concurrent"))
                .as("body after a concurrent restore")
                .isEqualTo("scanned");
    }

    // A backup counts the conflict records of earlier tests too.
    @AfterEach
    void purgeConflicts() {
        CLUSTER.runTwinsite("conflicts", "purge", "--site=east", "--until=" + Instant.now(), "--yes")
                .assertSuccess();
    }

    @Test
    void loadRejectsExportThatFailedBeforeItsScan() throws IOException {
        CommandResult export =
                Commands.runTwinsite("--directory=" + directory, "export").assertExitCode(1);
        Path exportFile = Files.writeString(directory.resolve("failed.jsonl"), export.stdout());

        CLUSTER.runTwinsite("load", exportFile.toString()).assertExitCode(1);
    }

    @Test
    void restoreNeverReplacesWriteThatHasNotArrived() {
        CLUSTER.putDocument("east", "transit", "backed up");
        createBackup();
        CLUSTER.putDocument("east", "transit", "mistake");
        CLUSTER.runTwinsite("replication", "pause").assertSuccess();
        try {
            CLUSTER.putDocument("west", "transit", "scanned");

            assertThat(runBackup("restore", "--site=east", "--key-prefix=transit", "--yes")
                            .assertExitCode(1)
                            .stderr())
                    .contains("nothing was restored");
        } finally {
            CLUSTER.runTwinsite("replication", "resume").assertSuccess();
        }
        CLUSTER.waitForDocument("east", "transit", "scanned");
    }

    @Test
    void restoreWithEmptyPlanWaitsForMistakeInTransit() {
        CLUSTER.putDocument("east", "lagging", "backed up");
        createBackup();
        CLUSTER.waitForDocument("west", "lagging", "backed up");
        CLUSTER.runTwinsite("replication", "pause").assertSuccess();
        CLUSTER.putDocument("west", "lagging", "mistake");
        var resumption = CompletableFuture.runAsync(
                () -> CLUSTER.runTwinsite("replication", "resume").assertSuccess(),
                CompletableFuture.delayedExecutor(8, TimeUnit.SECONDS));

        CommandResult result = runBackup("restore", "--site=east", "--key-prefix=lagging", "--yes");
        resumption.join();

        // On a slow machine the mistake arrives before the plan, which then replaces it.
        assertThat(result.stdout() + result.stderr()).containsAnyOf("skipped 1 documents", "replaced 1 from");
    }

    @Test
    void undoesMassDeleteAtBothSites() throws IOException {
        sendShipmentRequests("east", key -> KvRequest.ofUpsert(key, getShipmentBody(key)));
        CLUSTER.putDocument("east", "truck-1", "old");
        createBackup();
        sendShipmentRequests("east", KvRequest::ofRemove);
        CLUSTER.putDocument("east", "shipment-7", "overwritten");
        CLUSTER.putDocument("east", "shipment-new", "new");
        CLUSTER.putDocument("east", "truck-1", "new");
        CLUSTER.getNode("east-1").kill();
        BackupSummary increment = createBackup();
        CLUSTER.startNodes("east-1");
        CLUSTER.assertSitesIdentical();

        String plan = runBackup("restore", "--backup=1", "--key-prefix=shipment-", "--dry-run")
                .assertSuccess()
                .stdout();
        String refusal = runBackup("restore", "--backup=1", "--key-prefix=shipment-")
                .assertExitCode(1)
                .stderr();
        CommandResult restore = runBackup("restore", "--backup=1", "--key-prefix=shipment-", "--site=west", "--yes")
                .assertSuccess();

        assertThat(increment.requiredIds()).containsExactly(1);
        assertThat(increment.deletedCount()).isEqualTo(SHIPMENT_COUNT - 1);
        assertThat(plan)
                .contains("create  49,999", "replace 1 documents that differ: shipment-7", "1 that the backup lacks");
        assertThat(refusal).contains(plan, "--yes");
        assertThat(restore.stdout()).contains("Created 49,999 documents and replaced 1");
        CLUSTER.assertSitesIdentical();
        sendShipmentRequests("east", KvRequest::ofGet)
                .forEach((key, body) -> assertThat(body).isEqualTo(getShipmentBody(key)));
        CLUSTER.assertDocument("east", "shipment-new", "new");
        CLUSTER.assertDocument("east", "truck-1", "new");
    }

    @Test
    void restoresExactDocumentsFromBackupAndExportAfterLossOfBothSites() throws IOException {
        List<Key> keys = writeUnusualDocuments();
        CLUSTER.getLink().cutLink();
        CLUSTER.putDocument("east", "contested", "loser");
        putAttribute(Key.of("contested"), "route", "{\"stop\":1.10}");
        putAttribute(Key.of("contested"), "dock", "null");
        CLUSTER.putDocument("west", "contested", "winner");
        CLUSTER.getLink().healLink();
        CLUSTER.assertSitesIdentical();
        List<DocumentState> expectedStates = readDocuments("east", keys);
        String expectedConflicts = readConflicts();
        assertThat(createBackup().conflictCount()).isEqualTo(3);
        String exportFile = directory.resolve("export.jsonl").toString();
        CLUSTER.runTwinsite("export", "--output", exportFile).assertSuccess();
        CLUSTER.runTwinsite("export", "--output", exportFile).assertExitCode(1);

        LocalCluster cluster = CLUSTER.getLocalCluster();
        Stream.of("west-1", "west-2", "west-3")
                .forEach(name -> CLUSTER.getNode(name).kill());
        assertThat(runBackup("create").assertExitCode(1).stdout())
                .contains("incomplete", "conflict records may be missing");
        Stream.of("east-1", "east-2").forEach(name -> CLUSTER.getNode(name).kill());
        assertThat(runBackup("create", "--timeout=0s").assertExitCode(1).stderr())
                .contains("cannot read partition");
        cluster.kill();
        assertThat(runBackup("list", "--verify").assertSuccess().stdout()).containsPattern("3 +unfinished");
        cluster.getNodeNames().forEach(name -> Directories.deleteRecursively(cluster.getDataDirectory(name)));
        cluster.start(LocalCluster.DEFAULT_START_TIMEOUT);
        runBackup("restore", "--yes").assertSuccess();

        CLUSTER.assertSitesIdentical();
        assertThat(readDocuments("west", keys)).isEqualTo(expectedStates);
        CLUSTER.assertDocument("west", "contested", "winner");
        assertThat(readConflicts()).isEqualTo(expectedConflicts);
        assertThat(runBackup("restore", "--conflicts-only").assertSuccess().stdout())
                .contains("Put back 0 conflict records");
        try (var conflicts = new ZstdInputStreamNoFinalizer(
                Files.newInputStream(directory.resolve("backup-000001/conflicts.jsonl.zst")))) {
            assertThat(conflicts.readAllBytes())
                    .asString(UTF_8)
                    .contains(Base64.getEncoder().encodeToString("loser".getBytes(UTF_8)));
        }

        keys.forEach(key -> putAttribute(key, "stale", "1"));
        CLUSTER.runTwinsite("load", exportFile, "--overwrite").assertSuccess();
        assertThat(readDocuments("east", keys)).isEqualTo(expectedStates);

        CLUSTER.runTwinsite("conflicts", "purge", "--site=west", "--until=" + Instant.now(), "--yes")
                .assertSuccess();
        runBackup("restore", "--backup=1", "--key-prefix=contested").assertSuccess();
        createBackup();
        keys.forEach(key -> putAttribute(key, "stale", "1"));
        runBackup("restore", "--yes").assertSuccess();
        assertThat(readConflicts()).doesNotContain("contested");
        assertThat(readDocuments("east", keys)).isEqualTo(expectedStates);
    }

    private static OtherSiteGuard restoreDuringWriteAtWest(String key) {
        try (var client = new ContentClient(CLUSTER.getClusterFile(), "east")) {
            var guard = new OtherSiteGuard(CLUSTER.getClient("east"), "east", write -> {
                CLUSTER.getLink().cutLink();
                CLUSTER.putDocument("west", key, "scanned");
                return client.sendWrite(write);
            });
            guard.sendWrite(new ContentWrite(Key.of(key), Content.ofRaw(0, new byte[1]), ContentWrite.Mode.INSERT))
                    .join();
            CLUSTER.getLink().healLink();
            CLUSTER.assertSitesIdentical();
            return guard;
        }
    }

    /** Returns the records of the key {@code contested} without their detection times, which a restore renews. */
    private static String readConflicts() {
        var request = ApiRequest.get(ApiPaths.CONFLICTS).setParameter("key", "contested");
        return new String(CLUSTER.getClient("east").fetchBytes(request), UTF_8)
                .replaceAll("\"detected_at\":\"[^\"]*\"", "");
    }

    private BackupSummary createBackup() {
        return runBackup("create", "--json").assertSuccess().parseJson(BackupSummary.class);
    }

    private CommandResult runBackup(String subcommand, String... options) {
        return CLUSTER.runTwinsite(
                Stream.concat(Stream.of("backup", subcommand, directory.toString()), Stream.of(options))
                        .toArray(String[]::new));
    }

    private static List<Key> writeUnusualDocuments() {
        byte[] largestBody = new byte[Limits.MAX_BODY_BYTES];
        new SplittableRandom(1).nextBytes(largestBody);
        Map<Key, byte[]> bodies = Map.of(
                Key.of("largest"),
                largestBody,
                Key.of("empty"),
                new byte[0],
                Key.of("Köln \"1\""),
                "{ \"dock\":\r\n1.10 }\n".getBytes(UTF_8),
                BINARY_KEY,
                new byte[] {0, -1, '\n'});
        bodies.forEach((key, body) -> CLUSTER.getClient("east")
                .fetchBytes(ApiRequest.put(getPath(key))
                        .setHeader(ApiHeaders.DOCUMENT_FLAGS, Integer.toUnsignedString(-body.length))
                        .setBody(body)));
        putAttribute(Key.of("largest"), "route", "{ \"stop\": 1.10 }");
        putAttribute(BINARY_KEY, "%60a.b%60", " [\n1]");
        IntStream.rangeClosed(0, PathSpec.MAX_SPEC_COUNT)
                .forEach(index -> putAttribute(BINARY_KEY, "name" + index, "null"));
        Key jsonKey = Key.of("json");
        CLUSTER.getClient("east").fetchBytes(ApiRequest.put(getPath(jsonKey)).setJsonBody(Map.of("dock", 1)));
        putAttribute(jsonKey, "route", " [\n1.10]");
        return Stream.concat(bodies.keySet().stream(), Stream.of(jsonKey)).toList();
    }

    private static void putAttribute(Key key, String encodedName, String json) {
        CLUSTER.getClient("east")
                .fetchBytes(ApiRequest.put(getPath(key) + "/attributes/" + encodedName)
                        .setBody(json));
    }

    private static List<DocumentState> readDocuments(String site, List<Key> keys) {
        ApiClient client = CLUSTER.getClient(site);
        return keys.stream()
                .map(key -> {
                    var response = client.fetchResponse(ApiRequest.get(getPath(key)));
                    var metadata = new String(client.fetchBytes(ApiRequest.get(getPath(key) + "/metadata")), UTF_8);
                    return new DocumentState(
                            ByteBuffer.wrap(response.body()),
                            response.headers()
                                    .firstValue(ApiHeaders.DOCUMENT_FLAGS)
                                    .orElseThrow(),
                            metadata.substring(metadata.indexOf("\"attributes\"")));
                })
                .toList();
    }

    private static String getPath(Key key) {
        return ApiPaths.DOCUMENT.replace("{key}", HexFormat.of().withPrefix("%").formatHex(key.getBytes()));
    }

    private static byte[] getShipmentBody(Key key) {
        return ("{\"id\":\"" + key + "\",\"note\":\"" + "fragile ".repeat(40) + "\"}").getBytes(UTF_8);
    }

    /** Sends one request per shipment, asserts its success and returns the responses' values. */
    private static Map<Key, byte[]> sendShipmentRequests(String site, Function<Key, KvRequest> requestFactory) {
        var values = new HashMap<Key, byte[]>();
        EventLoopGroup eventLoops = KvClient.createEventLoops(1);
        try (var client = KvClient.connect(eventLoops.next(), CLUSTER.getClusterFile(), site)) {
            for (int startIndex = 0; startIndex < SHIPMENT_COUNT; startIndex += BATCH_SIZE) {
                IntStream.range(startIndex, startIndex + BATCH_SIZE)
                        .mapToObj(index -> Key.of("shipment-" + index))
                        .collect(Collectors.toMap(
                                key -> key, key -> client.submitRequest(requestFactory.apply(key), Conditions.TIMEOUT)))
                        .forEach((key, response) -> {
                            assertThat(response.join().partitionOrStatus()).isEqualTo(KvStatus.SUCCESS);
                            values.put(key, response.join().value());
                        });
            }
        } finally {
            KvClient.shutDownEventLoops(eventLoops);
        }
        return values;
    }
}
