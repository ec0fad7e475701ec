package io.twinsite.distribution.bench;

import static io.twinsite.distribution.bench.BenchRuns.runBench;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.model.Key;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.MetadataJson;
import io.twinsite.protocol.http.VersionJson;
import io.twinsite.tools.Share;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.importer.Importer;
import io.twinsite.tools.importer.ImporterSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class ImporterIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    @Test
    void importsNeverCrossLink() {
        assertThat(runBench(CLUSTER, "--scenario=import-echo").figures().get("import_count"))
                .isPositive();
    }

    @Test
    void importerProcessSurvivesFailoverAndImportsEachVersionOnce() throws IOException {
        List<String> keys =
                IntStream.range(0, 20).mapToObj(index -> "pallet-" + index).toList();
        keys.forEach(key -> CLUSTER.putDocument("east", key, "{\"dock\":1}"));
        runWithImporter(() -> {
            keys.forEach(ImporterIT::waitUntilImported);
            CLUSTER.getNode("west-2").kill();
            keys.forEach(key -> CLUSTER.putDocument("east", key, "{\"dock\":2}"));
            keys.forEach(ImporterIT::waitUntilImported);
        });
        List<MetadataJson> expected =
                keys.stream().map(key -> fetchMetadata("west", key)).toList();

        runWithImporter(() -> {
            CLUSTER.putDocument("east", "pallet-new", "{}");
            waitUntilImported("pallet-new");
        });

        assertThat(keys.stream().map(key -> fetchMetadata("west", key))).isEqualTo(expected);
        assertThat(fetchMetadata("east", "pallet-0").attributes()).isEmpty();
    }

    @Test
    void resumesFromCheckpointWithItsPendingKeysAndLaterChangesOnly(@TempDir Path directory) {
        Path file = directory.resolve("checkpoint.json");
        CLUSTER.putDocument("west", "before-start", "{}");
        try (var importer = startCheckpointedImporter(file, Duration.ofHours(1))) {
            CLUSTER.putDocument("west", "pending", "{}");
            Conditions.waitUntilAsserted(
                    () -> assertThat(importer.getStatistics().pendingCount()).isOne());
            CLUSTER.putDocument("west", "pending", "{}");
            Conditions.waitUntilAsserted(
                    () -> assertThat(importer.getStatistics().changeCount()).isEqualTo(2));
            Conditions.waitUntilAsserted(() -> {
                assertThatCode(importer::saveCheckpoint).doesNotThrowAnyException();
                assertThat(file).content().contains(Base64.getEncoder().encodeToString("pending".getBytes(UTF_8)));
            });
        }
        CLUSTER.putDocument("west", "while-stopped", "{}");
        CLUSTER.waitForDocument("east", "while-stopped", "{}");

        try (var importer = startCheckpointedImporter(file, Duration.ZERO)) {
            List.of("pending", "while-stopped").forEach(ImporterIT::waitUntilImported);

            assertThat(importer.getStatistics().changeCount()).isOne();
            assertThat(fetchMetadata("west", "before-start").attributes()).isEmpty();
        }
    }

    @Test
    void importerProcessContinuesAfterRebuildExpiresItsCursors() throws IOException {
        runWithImporter(() -> {
            CLUSTER.putDocument("east", "rebuilt", "{\"dock\":1}");
            waitUntilImported("rebuilt");

            CLUSTER.runTwinsite("site", "rebuild", "west", "--yes").assertSuccess();
            CLUSTER.putDocument("east", "rebuilt", "{\"dock\":2}");

            waitUntilImported("rebuilt");
        });
    }

    @Test
    void importsKeysThatAreNotUtf8() throws IOException {
        List<String> keys = List.of("%FF".repeat(250), "m%FCller");
        keys.forEach(key -> CLUSTER.getClient("west")
                .fetchBytes(
                        ApiRequest.put(ApiPaths.DOCUMENT.replace("{key}", key)).setBody("{}")));

        runWithImporter(() -> Conditions.waitUntilAsserted(() -> assertThat(keys)
                .allSatisfy(key -> assertThat(CLUSTER.getClient("west")
                                .fetchJson(ApiRequest.get(ApiPaths.METADATA.replace("{key}", key)), MetadataJson.class)
                                .attributes())
                        .containsKey("_import"))));
    }

    @Test
    void importsWriteWhoseOtherLocalAttributeChangesWithinDelay() {
        try (var _ = startImporter(Share.WHOLE, false)) {
            CLUSTER.putDocument("west", "scanned", "{}");
            CLUSTER.getClient("west")
                    .fetchBytes(ApiRequest.put(ApiPaths.ATTRIBUTE, "scanned", "_scanned")
                            .setBody("1"));
            CLUSTER.waitForDocument("east", "scanned", "{}");

            waitUntilImported("scanned");
        }
    }

    @Test
    void importerFromNowImportsItsShareOfWritesDuringFailover() {
        Map<Boolean, List<String>> keysByShare = IntStream.range(0, 64)
                .mapToObj(index -> "failover-" + index)
                .collect(Collectors.partitioningBy(key -> Key.of(key).getPartition(16) % 2 == 0));
        try (var _ = startImporter(new Share(0, 2), true)) {
            CLUSTER.getNode("west-2").kill();
            List.of(true, false)
                    .forEach(isInShare -> keysByShare.get(isInShare).forEach(ImporterIT::putAcrossFailover));
            keysByShare.get(true).forEach(key -> CLUSTER.waitForDocument("east", key, "{}"));

            keysByShare.get(true).forEach(ImporterIT::waitUntilImported);
            assertThat(keysByShare.get(false))
                    .allMatch(key -> fetchMetadata("west", key).attributes().isEmpty());
        }
    }

    private static void putAcrossFailover(String key) {
        Conditions.waitUntilAsserted(() -> assertThat(CLUSTER.getClient("west")
                        .sendRequest(ApiRequest.put(ApiPaths.DOCUMENT, key).setBody("{}"))
                        .statusCode())
                .isEqualTo(200));
    }

    private static Importer startImporter(Share share, boolean startsAtEnd) {
        return new Importer(
                CLUSTER.getClusterFile(),
                new ImporterSettings("west", share, startsAtEnd, false, ImporterSettings.DEFAULT_DELAY));
    }

    private static Importer startCheckpointedImporter(Path file, Duration delay) {
        return new Importer(
                CLUSTER.getClusterFile(), new ImporterSettings("west", Share.WHOLE, true, false, delay), file);
    }

    private static void runWithImporter(Runnable action) throws IOException {
        Process importer = CLUSTER.createTwinsiteCommand("importer", "--site=west", "--delay=0s")
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            action.run();
        } finally {
            importer.destroyForcibly();
        }
    }

    private static void waitUntilImported(String key) {
        VersionJson expected = fetchMetadata("east", key).version();
        Conditions.waitUntilAsserted(
                () -> assertThat(fetchMetadata("west", key).attributes().get("_import"))
                        .hasToString(ApiJson.MAPPER.valueToTree(expected).toString()));
    }

    private static MetadataJson fetchMetadata(String site, String key) {
        return CLUSTER.getClient(site).fetchJson(ApiRequest.get(ApiPaths.METADATA, key), MetadataJson.class);
    }
}
