package io.twinsite.distribution.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.model.Key;
import io.twinsite.model.KeyPrefix;
import io.twinsite.model.Site;
import io.twinsite.protocol.config.Role;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.SiteStatus;
import io.twinsite.protocol.scan.KnownVersions;
import io.twinsite.protocol.scan.PartitionPage;
import io.twinsite.protocol.scan.RecordPage;
import io.twinsite.protocol.scan.RecordQuery;
import io.twinsite.protocol.scan.ScanEntry;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.backup.BackupSummary;
import io.twinsite.tools.scan.SitePages;
import io.twinsite.tools.scan.SiteScanner;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The scans of backups and exports, on compressed, imported and expired documents. */
class RecordScanIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private static final int DOCUMENT_COUNT = 4000;

    /** Such a body is compressed in blocks, without a dictionary. */
    private static final int LARGE_WORD_COUNT = 40_000;

    private static final Path RELEASED_BACKUPS = Path.of("src/test/resources/backups-0.3.0");

    @TempDir
    Path directory;

    @Test
    void restoresChainThatReleaseWrote() {
        String backups = RELEASED_BACKUPS.toAbsolutePath().toString();
        CLUSTER.runTwinsite("backup", "list", backups, "--verify").assertSuccess();

        assertThat(CLUSTER.runTwinsite("backup", "restore", backups, "--yes")
                        .assertSuccess()
                        .stdout())
                .contains("Created 21 documents");

        assertThat(exportLines())
                .contains(
                        "{\"key\":\"pallet-2\",\"flags\":0,\"body\":{\"dock\":\"moved\"}}",
                        "{\"key\":\"pallet-19\",\"body\":{\"dock\":19}}",
                        "{\"key\":\"truck-1\",\"flags\":0,\"body\":{}}",
                        "{\"key_base64\":\"/y8A\",\"flags\":7,\"attributes\":{\"route\":{\"stop\":1.10}},\"body_base64\":\"AP8K\"}")
                .noneMatch(line -> line.contains("\"pallet-1\""));
    }

    @Test
    void sharesCopyCompressedDocumentsAndIncrementHoldsOnlyChanges() throws IOException {
        List<String> lines = IntStream.range(0, DOCUMENT_COUNT)
                .mapToObj(RecordScanIT::formatShipment)
                .toList();
        String file = Files.write(directory.resolve("shipments.jsonl"), lines).toString();
        // The nodes compress once they have trained a dictionary in the background.
        Conditions.waitUntilAsserted(() -> {
            CLUSTER.runTwinsite("load", file, "--overwrite").assertSuccess();
            assertThat(fetchPages(RecordQuery.ofAllDocuments(false)))
                    .anyMatch(page -> !page.dictionaries().isEmpty());
        });
        CLUSTER.getClient("east")
                .fetchBytes(ApiRequest.put(ApiPaths.DOCUMENT.replace("{key}", "shipment-7") + "/attributes/_import")
                        .setBody("\"site-local\""));

        assertThat(createBackup("--share=2/2").state()).isEqualTo(BackupSummary.State.UNFINISHED);
        BackupSummary full = createBackup("--share=1/2");
        CLUSTER.putDocument("east", "shipment-1", "{}");
        BackupSummary increment = createBackup();

        assertThat(full.state()).isEqualTo(BackupSummary.State.COMPLETE);
        assertThat(increment.documentCount()).isEqualTo(full.documentCount());
        assertThat(increment.sizeBytes()).isLessThan(1000);
        try (var files = Files.list(directory.resolve("backup-000001"))) {
            assertThat(files).anyMatch(path -> path.getFileName().toString().startsWith("dictionary-"));
        }
        assertThat(CLUSTER.runTwinsite(
                                "backup",
                                "restore",
                                directory.toString(),
                                "--backup=1",
                                "--key-prefix=shipment-",
                                "--yes")
                        .assertSuccess()
                        .stdout())
                .contains("Created 0 documents and replaced 1 ");
        assertThat(exportLines("--key-prefix=shipment-").stream().sorted())
                .isEqualTo(lines.stream().sorted().toList());
    }

    @Test
    void sendsNoRecordWhoseVersionClientHas() {
        CLUSTER.putDocument("east", "known", "first");
        try (var pages = connectToSite()) {
            int partition = Key.of("known").getPartition(pages.getPartitionCount());
            ScanEntry entry = new ScanEntry()
                    .wrap(pages.fetchPage(partition, null, KeyPrefix.of("known"), RecordQuery.ofAllDocuments(false))
                            .createEntryReader());
            var known = new KnownVersions();
            known.addVersion(entry.getPosition(), entry.getRecord().getTimestamp(), Site.EAST);
            var query = new RecordQuery(false, known, entry.getPosition() + 1, List.of());

            RecordPage unchanged = pages.fetchPage(partition, null, KeyPrefix.of("known"), query);
            CLUSTER.putDocument("east", "known", "second");
            RecordPage changed = pages.fetchPage(partition, null, KeyPrefix.of("known"), query);

            assertThat(unchanged.unchangedIndexes().get(0)).isTrue();
            assertThat(unchanged.entries().hasRemaining()).isFalse();
            assertThat(changed.unchangedIndexes().get(0)).isFalse();
            assertThat(changed.entries().hasRemaining()).isTrue();
        }
    }

    /** The sweep follows up to 2 s after the expiry, so it has left most of the documents when they are scanned. */
    @Test
    void scansAndCountsExpiredDocumentAsTombstoneBeforeSweep() {
        long initialCount = countDocuments();
        Instant expiry = Instant.now().plusSeconds(2).truncatedTo(ChronoUnit.SECONDS);
        try (var pages = connectToSite()) {
            List<Key> keys = IntStream.range(0, 16)
                    .mapToObj(index -> Key.of("session-" + index))
                    .toList();
            keys.forEach(key -> CLUSTER.getClient("east")
                    .fetchBytes(ApiRequest.ofKey("PUT", ApiPaths.DOCUMENT, key)
                            .setParameter("expiry", expiry)
                            .setBody("{}")));
            Conditions.waitUntilAsserted(() -> assertThat(Instant.now()).isAfter(expiry.plusMillis(100)));

            assertThat(countDocuments()).isEqualTo(initialCount);

            for (Key key : keys) {
                var scan = new SiteScanner(pages, 1)
                        .startScan(key.getPartition(pages.getPartitionCount()), KeyPrefix.of("session-"));
                var query = RecordQuery.ofAllDocuments(/* includesTombstones= */ true);
                int tombstoneCount = 0;
                for (ScanEntry entry = scan.readEntry(query); entry != null; entry = scan.readEntry(query)) {
                    assertThat(entry.getRecord().isDeleted())
                            .as("%s", entry.getRecord().getKey())
                            .isTrue();
                    tombstoneCount++;
                }
                assertThat(tombstoneCount).isPositive();
            }
        }
        assertThat(exportLines("--key-prefix=session-")).isEmpty();
    }

    @Test
    void loadsListOfCbexportInSharesAndThenDeletes() throws IOException {
        String list = Files.writeString(directory.resolve("bucket.json"), """
                [
                {"id":"moved","scope":"fleet","collection":"trucks","axles":3},
                {"dock":1.10,"collection":"_default","id":"moved","scope":"_default"}
                ]
                """).toString();
        String deletes =
                Files.writeString(directory.resolve("deletes.jsonl"), """
                {"key":"moved","deleted":true}
                {"key":"moved-never","collection":"fleet.trucks","deleted":true}
                """).toString();

        for (String share : List.of("--share=1/2", "--share=2/2")) {
            assertThat(CLUSTER.runTwinsite(
                                    "load",
                                    list,
                                    "--added-key-field=id",
                                    "--scope-field=scope",
                                    "--collection-field=collection",
                                    share)
                            .assertSuccess()
                            .stdout())
                    .doesNotContain("Skipped");
        }
        CLUSTER.assertDocument("east", "moved", "{\"dock\":1.10}");
        assertThat(CLUSTER.runTwinsite("load", deletes, "--overwrite")
                        .assertSuccess()
                        .stdout())
                .contains("Applied 2 deletes");

        assertThat(exportLines().stream().filter(line -> line.contains("\"key\":\"moved")))
                .containsExactly("{\"collection\":\"fleet.trucks\",\"key\":\"moved\",\"body\":{\"axles\":3}}");
    }

    @Test
    void sendsNeitherRecordsNorDictionariesToRoleWithoutReadAccess() {
        var user = CLUSTER.getLocalCluster().getCredentials().getUser(Role.MONITOR);
        URI url = CLUSTER.getClusterFile().sites().getFirst().nodes().getFirst().httpUrl();
        var request = ApiRequest.post(ApiPaths.PARTITION_RECORDS, "0")
                .setBody(RecordQuery.ofAllDocuments(false).toBytes());

        try (var monitor = new ApiClient(List.of(url), user.username(), user.password(), null)) {
            assertThat(monitor.sendRequest(request).statusCode()).isEqualTo(403);
        }
        assertThat(CLUSTER.getClient("east").sendRequest(request).statusCode()).isEqualTo(200);
        assertThat(CLUSTER.getClient("east")
                        .sendRequest(request.setBody(new byte[] {1, 0, 9}))
                        .statusCode())
                .isEqualTo(400);
    }

    @Test
    void answersCommandLineOfReleaseWithRawBodies() {
        CLUSTER.putDocument("east", "released", "body");
        try (var pages = connectToSite()) {
            String partition = Integer.toString(Key.of("released").getPartition(pages.getPartitionCount()));
            var request = ApiRequest.get(ApiPaths.PARTITION_SCAN, partition).setParameter("key_prefix", "released");

            assertThat(PartitionPage.fromBytes(CLUSTER.getClient("east").fetchBytes(request))
                            .documents())
                    .singleElement()
                    .satisfies(document -> assertThat(document.content().body())
                            .asString(UTF_8)
                            .isEqualTo("body"));
        }
    }

    private static String formatShipment(int index) {
        String note = new SplittableRandom(index)
                .ints(index == 0 ? LARGE_WORD_COUNT : 120, 0, 8)
                .mapToObj(List.of("fragile", "frozen", "pallet", "dock", "route", "express", "customs", "return")::get)
                .collect(Collectors.joining(" "));
        return "{\"key\":\"shipment-%d\",\"body\":{\"note\":\"%s\"}}".formatted(index, note);
    }

    private static long countDocuments() {
        // The count is a lower bound while a leadership moves.
        var site = new AtomicReference<SiteStatus>();
        Conditions.waitUntil("every partition serves", () -> {
            site.set(CLUSTER.getStatus().sites().getFirst());
            return site.get().servingPartitionCount() == site.get().partitionCount();
        });
        return site.get().documentCount();
    }

    private static SitePages connectToSite() {
        return new SitePages(CLUSTER.getClusterFile(), "east", Conditions.TIMEOUT);
    }

    private static List<RecordPage> fetchPages(RecordQuery query) {
        try (var pages = connectToSite()) {
            return IntStream.range(0, pages.getPartitionCount())
                    .mapToObj(partition -> pages.fetchPage(partition, null, null, query))
                    .toList();
        }
    }

    private static List<String> exportLines(String... options) {
        String[] arguments =
                Stream.concat(Stream.of("export"), Stream.of(options)).toArray(String[]::new);
        return CLUSTER.runTwinsite(arguments)
                .assertSuccess()
                .stdout()
                .replace("\t \t", "")
                .lines()
                .toList();
    }

    private BackupSummary createBackup(String... options) {
        String[] arguments = Stream.concat(
                        Stream.of("backup", "create", directory.toString(), "--json"), Stream.of(options))
                .toArray(String[]::new);
        return CLUSTER.runTwinsite(arguments).assertSuccess().parseJson(BackupSummary.class);
    }
}
