package io.twinsite.distribution.sdk;

import static com.couchbase.client.java.kv.GetOptions.getOptions;
import static com.couchbase.client.java.kv.IncrementOptions.incrementOptions;
import static com.couchbase.client.java.kv.MutateInOptions.mutateInOptions;
import static com.couchbase.client.java.kv.ReplaceOptions.replaceOptions;
import static com.couchbase.client.java.kv.UpsertOptions.upsertOptions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.couchbase.client.core.error.DocumentNotFoundException;
import com.couchbase.client.core.msg.kv.DurabilityLevel;
import com.couchbase.client.java.Collection;
import com.couchbase.client.java.json.JsonObject;
import com.couchbase.client.java.kv.MutateInSpec;
import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.config.Role;
import io.twinsite.protocol.http.ApiHeaders;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ConflictJson;
import io.twinsite.protocol.http.ConflictPage;
import io.twinsite.tools.api.ApiException;
import io.twinsite.tools.api.ApiRequest;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.data.annotation.Id;
import org.springframework.data.couchbase.SimpleCouchbaseClientFactory;
import org.springframework.data.couchbase.core.CouchbaseTemplate;
import org.springframework.data.couchbase.core.convert.MappingCouchbaseConverter;
import org.springframework.data.couchbase.core.mapping.Document;

/** Expiry through the SDKs, HTTP and the command line. */
class ExpiryIT {
    private static final Instant TIME = Instant.parse("2060-01-01T00:00:00Z");
    private static final Instant LATER_TIME = TIME.plus(1, ChronoUnit.DAYS);
    private static final Instant NEVER = Instant.MAX;
    private static final Duration SECOND = Duration.ofSeconds(1);

    @RegisterExtension
    @Order(SdkClients.CLUSTER_ORDER)
    static final TestCluster CLUSTER = new TestCluster();

    @RegisterExtension
    static final SdkClients SDK = new SdkClients(CLUSTER);

    private final Collection east = SDK.getCollection("east");
    private final Collection west = SDK.getCollection("west");
    private final String key = UUID.randomUUID().toString();

    /** A Spring Data entity. */
    @Document(expiry = 2, expiryUnit = TimeUnit.DAYS)
    static final class Session {
        @Id
        String id = "session-7";
    }

    @Test
    void setsPreservesAndRemovesExpiryWithJavaSdk() {
        List<MutateInSpec> edit = List.of(MutateInSpec.increment("dock", 1));
        east.upsert(key, JsonObject.create(), upsertOptions().expiry(TIME));
        east.replace(
                key, JsonObject.create(), replaceOptions().preserveExpiry(true).durability(DurabilityLevel.MAJORITY));
        east.mutateIn(key, edit, mutateInOptions().preserveExpiry(true));
        east.mutateIn(key, List.of(MutateInSpec.upsert("_import", 1).xattr()));
        waitForExpiry(west, TIME);

        east.touch(key, LATER_TIME);
        waitForExpiry(west, LATER_TIME);
        var touched = east.getAndTouch(key, TIME);
        assertThat(touched.contentAsObject().getInt("dock")).isOne();
        assertThat(getExpiry(east, key)).isEqualTo(TIME);
        east.mutateIn(key, edit, mutateInOptions().cas(touched.cas()));

        waitForExpiry(west, NEVER);
    }

    @Test
    void appliesExpiryOnlyToNewCounter() {
        east.binary().increment(key, incrementOptions().initial(1).expiry(TIME));

        east.binary().increment(key, incrementOptions().initial(1).expiry(LATER_TIME));

        assertThat(getExpiry(east, key)).isEqualTo(TIME);
    }

    @Test
    void savesSpringDataEntityWithItsExpiry() {
        var converter = new MappingCouchbaseConverter();
        converter.afterPropertiesSet();
        var connection = SDK.getConnection(
                "east", CLUSTER.getLocalCluster().getCredentials().getUser(Role.APPLICATION));
        var template =
                new CouchbaseTemplate(new SimpleCouchbaseClientFactory(connection, east.bucketName(), null), converter);

        template.save(new Session());

        assertThat(getExpiry(east, "session-7"))
                .isCloseTo(Instant.now().plus(2, ChronoUnit.DAYS), within(1, ChronoUnit.HOURS));
    }

    @Test
    void answersGetAndTouchAfterLockEnds() {
        east.upsert(key, 1, upsertOptions().expiry(TIME));
        long token = east.getAndLock(key, Duration.ofSeconds(30)).cas();
        var touched = east.async().getAndTouch(key, LATER_TIME);
        Conditions.waitUntil(
                "the touch is queued",
                () -> CLUSTER.runTwinsite("document", "explain", key).stdout().contains("queued writes  1"));

        east.unlock(key, token);

        assertThat(touched.join().contentAs(Integer.class)).isOne();
        assertThat(getExpiry(east, key)).isEqualTo(LATER_TIME);
    }

    @Test
    void reportsExpiryInFeedAndExplanationWithoutConflict() {
        east.upsert(key, 1, upsertOptions().expiry(SECOND));

        for (String site : List.of("east", "west")) {
            var request = ApiRequest.get(ApiPaths.CHANGES).setParameter("kinds", "delete");
            Conditions.waitUntilAsserted(
                    () -> assertThat(CLUSTER.getClient(site).fetchBytes(request))
                            .asString(StandardCharsets.UTF_8)
                            .contains("\"key\":\"%s\",\"kind\":\"delete\",\"expired\":true".formatted(key)));
        }

        assertThrows(DocumentNotFoundException.class, () -> west.getAndTouch(key, TIME));
        assertThat(CLUSTER.runTwinsite("document", "explain", key)
                        .assertSuccess()
                        .stdout())
                .contains("Both sites hold the expired write", "Conflict records: none");
    }

    @Test
    void keepsOtherSitesWriteThroughLinkCutAndLossOfDisk() {
        east.upsert(key, 1);
        CLUSTER.waitForDocument("west", key, "1");
        CLUSTER.getLink().cutLink();
        east.touch(key, Duration.ofSeconds(3));
        west.upsert(key, 2, upsertOptions().expiry(TIME));

        CLUSTER.killAndEditDisk("east-1", "rm -r \"$1\"");
        Conditions.waitUntil("the document expires", () -> !east.exists(key).exists());
        Examples.runNodeSdkTests(CLUSTER, "expiry.test.js").assertSuccess();
        CLUSTER.startNodes("east-1");
        CLUSTER.getLink().healLink();
        CLUSTER.waitUntilHealthy();

        waitForExpiry(east, TIME);
        CLUSTER.assertSitesIdentical();
        ConflictJson conflict = CLUSTER.getClient("east")
                .fetchJson(ApiRequest.get(ApiPaths.CONFLICTS).setParameter("key", key), ConflictPage.class)
                .conflicts()
                .getFirst();
        assertThat(conflict.winner().expiresAt()).isEqualTo(TIME.toString());
        var restore = ApiRequest.post(ApiPaths.CONFLICT_RESTORE, conflict.id());
        assertThat(assertThrows(
                        ApiException.class, () -> CLUSTER.getClient("west").fetchBytes(restore)))
                .hasMessageContaining("the loser has expired");
    }

    @Test
    void setsExpiryOverHttpAndCommandLine() {
        var client = CLUSTER.getClient("east");
        CLUSTER.runTwinsite("document", "put", "--expiry=" + TIME, key, "1").assertSuccess();
        client.fetchBytes(ApiRequest.put(ApiPaths.DOCUMENT, key)
                .setParameter("expiry", "preserve")
                .setBody("2"));
        assertThat(client.fetchResponse(ApiRequest.get(ApiPaths.DOCUMENT, key))
                        .headers()
                        .firstValue(ApiHeaders.EXPIRES_AT))
                .contains(TIME.toString());

        CLUSTER.runTwinsite("document", "touch", key, "never").assertSuccess();

        assertThat(getExpiry(east, key)).isEqualTo(NEVER);
        var invalid = ApiRequest.post(ApiPaths.TOUCH, key).setParameter("expiry", "-1s");
        assertThat(assertThrows(ApiException.class, () -> client.fetchBytes(invalid)))
                .hasMessageContaining("-1s");
    }

    @Test
    void keepsExpiryThroughLoadBackupAndExport(@TempDir Path directory) throws IOException {
        Path input = Files.writeString(directory.resolve("input.jsonl"), """
                {"key":"copied-a","expires_at":"%1$s","body":1}
                {"key":"copied-b","flags":7,"expires_at":"%1$s","attributes":{"seal":1},"body":2}
                """.formatted(TIME));
        CLUSTER.runTwinsite("load", input.toString()).assertSuccess();
        String backups = directory.resolve("backups").toString();
        CLUSTER.runTwinsite("backup", "create", backups).assertSuccess();
        east.touch("copied-a", LATER_TIME);
        east.touch("copied-b", SECOND);
        Conditions.waitUntil(
                "the document expires", () -> !east.exists("copied-b").exists());

        CLUSTER.runTwinsite("backup", "restore", "--key-prefix=copied-", "--yes", backups)
                .assertSuccess();

        assertThat(CLUSTER.runTwinsite("export", "--key-prefix=copied-")
                        .assertSuccess()
                        .stdout()
                        .lines())
                .filteredOn(line -> line.contains("\"key\""))
                .hasSize(2)
                .allMatch(line -> line.contains("\"expires_at\":\"" + TIME + '"'));
    }

    private void waitForExpiry(Collection collection, Instant expectedTime) {
        Conditions.waitUntil(
                "the expiry is " + expectedTime,
                () -> collection.exists(key).exists()
                        && getExpiry(collection, key).equals(expectedTime));
    }

    private static Instant getExpiry(Collection collection, String documentKey) {
        return collection
                .get(documentKey, getOptions().withExpiry(true))
                .expiryTime()
                .orElse(NEVER);
    }
}
