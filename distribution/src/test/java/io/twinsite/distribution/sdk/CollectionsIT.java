package io.twinsite.distribution.sdk;

import static com.couchbase.client.java.manager.collection.CreateCollectionSettings.createCollectionSettings;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.couchbase.client.core.error.CollectionExistsException;
import com.couchbase.client.core.error.CouchbaseException;
import com.couchbase.client.core.error.FeatureNotAvailableException;
import com.couchbase.client.core.error.ScopeExistsException;
import com.couchbase.client.core.error.ScopeNotFoundException;
import com.couchbase.client.java.Bucket;
import com.couchbase.client.java.Cluster;
import com.couchbase.client.java.Collection;
import com.couchbase.client.java.kv.LookupInSpec;
import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.model.CollectionName;
import io.twinsite.protocol.config.Role;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.CollectionList;
import io.twinsite.protocol.http.ConflictJson;
import io.twinsite.protocol.http.ConflictPage;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.tools.api.ApiException;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.api.CollectionClient;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.data.annotation.Id;
import org.springframework.data.couchbase.SimpleCouchbaseClientFactory;
import org.springframework.data.couchbase.core.CouchbaseTemplate;
import org.springframework.data.couchbase.core.convert.MappingCouchbaseConverter;
import org.springframework.data.couchbase.repository.Scope;

/** Collections in a bucket with another name, through the SDKs, HTTP and the command line. */
class CollectionsIT {
    private static final String BUCKET = "vireo.freight";
    private static final String KEY = "pallet-7";

    @RegisterExtension
    @Order(SdkClients.CLUSTER_ORDER)
    static final TestCluster CLUSTER = new TestCluster("--bucket=" + BUCKET);

    @RegisterExtension
    static final SdkClients SDK = new SdkClients(CLUSTER);

    /** A Spring Data entity. */
    @Scope("spring")
    @org.springframework.data.couchbase.repository.Collection("pallets")
    static final class Pallet {
        @Id
        String id = "spring-7";

        int dock = 4;
    }

    @Test
    void reportsManagerErrorsByType() {
        var manager = openBucket("east").collections();
        manager.createScope("java");
        manager.createCollection("java", "pallets");
        var expiring = createCollectionSettings().maxExpiry(Duration.ofHours(1));

        assertThrows(ScopeExistsException.class, () -> manager.createScope("java"));
        assertThrows(CollectionExistsException.class, () -> manager.createCollection("java", "pallets"));
        assertThrows(ScopeNotFoundException.class, () -> manager.createCollection("absent", "pallets"));
        assertThrows(CouchbaseException.class, () -> manager.createCollection("java", "expiring", expiring));
        assertThrows(FeatureNotAvailableException.class, () -> manager.dropCollection("java", "pallets"));
        assertThat(listCollections("east", "java")).containsExactly("pallets");
    }

    @Test
    void worksWithNodeSdk() {
        Examples.runNodeSdkTests(CLUSTER, "collections.test.js").assertSuccess();
    }

    @Test
    void savesSpringDataEntityInItsCollection() {
        createCollection("spring.pallets");
        var converter = new MappingCouchbaseConverter();
        converter.afterPropertiesSet();
        var template =
                new CouchbaseTemplate(new SimpleCouchbaseClientFactory(connectToSite("east"), BUCKET, null), converter);

        template.save(new Pallet());

        assertThat(template.findById(Pallet.class).one("spring-7").dock).isEqualTo(4);
        assertThat(readDocument("east", "spring.pallets", "spring-7")).contains("\"dock\":4");
        assertThat(openBucket("east").defaultCollection().exists("spring-7").exists())
                .isFalse();
    }

    @Test
    void agreesAfterBothSitesCreateCollectionsDuringLinkCut() {
        CLUSTER.getLink().cutLink();
        for (String site : List.of("east", "west")) {
            openBucket(site).collections().createScope("cut");
            for (String name : List.of("shared", site)) {
                openBucket(site).collections().createCollection("cut", name);
                openCollection(site, "cut." + name).upsert(KEY, site);
            }
        }

        CLUSTER.getLink().healLink();

        for (String site : List.of("east", "west")) {
            Conditions.waitUntilAsserted(
                    () -> assertThat(listCollections(site, "cut")).containsExactly("east", "shared", "west"));
        }
        CLUSTER.assertSitesIdentical();
        assertThat(openCollection("west", "cut.east").get(KEY).contentAs(String.class))
                .isEqualTo("east");
        assertThat(readDocument("east", "cut.shared", KEY)).isEqualTo("\"west\"");
        ConflictJson conflict = listConflicts("cut.shared").getFirst();
        assertThat(conflict.collection()).isEqualTo("cut.shared");
        assertThat(listConflicts("cut.east")).isEmpty();
        assertThat(listConflicts("_system._manifest")).isEmpty();

        CLUSTER.getClient("east").fetchBytes(ApiRequest.post(ApiPaths.CONFLICT_RESTORE, conflict.id()));

        assertThat(readDocument("east", "cut.shared", KEY)).isEqualTo("\"east\"");
    }

    @Test
    void refusesHttpRequestToUnknownOrSystemCollection() {
        for (String collection : List.of("absent", "_system._manifest")) {
            var request = ApiRequest.put(ApiPaths.DOCUMENT, KEY)
                    .setParameter("collection", collection)
                    .setBody("1");

            var failure = assertThrows(
                    ApiException.class, () -> CLUSTER.getClient("east").fetchBytes(request));

            assertThat(failure.getCode()).isEqualTo(ProblemCode.UNKNOWN_COLLECTION);
        }
    }

    @Test
    void importsChangeThatFeedReportsInCollection() throws IOException {
        createCollection("imported");
        openCollection("east", "imported").upsert(KEY, 1);

        Process importer = CLUSTER.createTwinsiteCommand("importer", "--site=west")
                .inheritIO()
                .start();

        try {
            List<LookupInSpec> specs = List.of(LookupInSpec.exists("_import").xattr());
            Collection west = openCollection("west", "imported");
            Conditions.waitUntil(
                    "the import",
                    () -> west.exists(KEY).exists() && west.lookupIn(KEY, specs).exists(0));
        } finally {
            importer.destroy();
            importer.onExit().join();
        }
        assertThat(CLUSTER.getClient("west").fetchBytes(ApiRequest.get(ApiPaths.CHANGES)))
                .asString(StandardCharsets.UTF_8)
                .contains("\"collection\":\"_default.imported\",\"key\":\"pallet-7\"")
                .doesNotContain("_manifest");
    }

    @Test
    void keepsWritesAndCollectionsThroughLossOfNodeAndDisk() {
        createCollection("faults.pallets");
        try (var writers = new CheckedWriters(openCollection("east", "faults.pallets"))) {
            CLUSTER.killAndEditDisk("east-1", "rm -r \"$1\"");
            writers.waitForWrites();
            createCollection("faults.scans");
            CLUSTER.startNodes("east-1");
            CLUSTER.waitUntilHealthy();

            writers.assertNothingLost(CLUSTER);
        }
        try (var writers = new CheckedWriters(openCollection("east", "faults.scans"))) {
            writers.assertNothingLost(CLUSTER);
        }
    }

    @Test
    void restoresBackupAndLoadsExportByCollection(@TempDir Path directory) throws IOException {
        Path input = Files.writeString(directory.resolve("input.jsonl"), """
                {"collection":"copy.a","key":"copied","body":1}
                {"collection":"copy.b","key":"copied","body":2,"flags":7,"attributes":{"seal":1}}
                {"key":"copied","body":3}
                """);
        CLUSTER.runTwinsite("load", input.toString()).assertSuccess();
        String backups = directory.resolve("backups").toString();
        CLUSTER.runTwinsite("backup", "create", backups).assertSuccess();
        CLUSTER.runTwinsite("document", "delete", "--collection=copy.a", "copied")
                .assertSuccess();
        openCollection("east", "copy.b").upsert("copied", 5);
        CLUSTER.putDocument("east", "copied", "6");

        CLUSTER.runTwinsite("backup", "restore", "--collection=copy.b", "--yes", backups)
                .assertSuccess();

        assertThat(CLUSTER.runTwinsite("export").assertSuccess().stdout().lines())
                .filteredOn(line -> line.contains("copied"))
                .map(line -> line.replaceAll("\\s", ""))
                .containsExactlyInAnyOrder(
                        "{\"collection\":\"copy.b\",\"key\":\"copied\",\"flags\":7,\"attributes\":{\"seal\":1},\"body\":2}",
                        "{\"key\":\"copied\",\"flags\":0,\"body\":6}");
        assertThat(CLUSTER.runTwinsite("export", "--collection=copy.absent").stderr())
                .contains("does not exist");
    }

    private static Cluster connectToSite(String site) {
        return SDK.getConnection(
                site, CLUSTER.getLocalCluster().getCredentials().getUser(Role.ADMIN));
    }

    private static Bucket openBucket(String site) {
        return connectToSite(site).bucket(BUCKET);
    }

    private static Collection openCollection(String site, String text) {
        var collection = CollectionName.parse(text);
        return openBucket(site).scope(collection.getScope()).collection(collection.getName());
    }

    private static void createCollection(String text) {
        new CollectionClient(CLUSTER.getClient("east"))
                .createCollections(CollectionList.ofCollection(CollectionName.parse(text)));
    }

    private static List<String> listCollections(String site, String scopeName) {
        return openBucket(site).collections().getAllScopes().stream()
                .filter(scope -> scope.name().equals(scopeName))
                .flatMap(scope -> scope.collections().stream())
                .map(collection -> collection.name())
                .sorted()
                .toList();
    }

    private static String readDocument(String site, String collection, String key) {
        var request = ApiRequest.get(ApiPaths.DOCUMENT, key).setParameter("collection", collection);
        return new String(CLUSTER.getClient(site).fetchBytes(request), StandardCharsets.UTF_8);
    }

    private static List<ConflictJson> listConflicts(String collection) {
        var request = ApiRequest.get(ApiPaths.CONFLICTS).setParameter("collection", collection);
        return CLUSTER.getClient("east").fetchJson(request, ConflictPage.class).conflicts();
    }
}
