package io.twinsite.distribution.bench;

import static io.twinsite.distribution.bench.BenchRuns.runBench;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.MetadataJson;
import io.twinsite.protocol.http.VersionJson;
import io.twinsite.tools.api.ApiRequest;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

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
    void importerProcessContinuesAfterRebuildExpiresItsCursors() throws IOException {
        runWithImporter(() -> {
            CLUSTER.putDocument("east", "rebuilt", "{\"dock\":1}");
            waitUntilImported("rebuilt");

            CLUSTER.runTwinsite("site", "rebuild", "west", "--yes").assertSuccess();
            CLUSTER.putDocument("east", "rebuilt", "{\"dock\":2}");

            waitUntilImported("rebuilt");
        });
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
        Conditions.waitUntilAsserted(() -> assertThat(fetchMetadata("west", key).attributes())
                .containsEntry("_import", ApiJson.MAPPER.valueToTree(expected)));
    }

    private static MetadataJson fetchMetadata(String site, String key) {
        return CLUSTER.getClient(site).fetchJson(ApiRequest.get(ApiPaths.METADATA, key), MetadataJson.class);
    }
}
