package io.twinsite.distribution.sdk;

import static org.assertj.core.api.Assertions.assertThat;

import com.couchbase.client.dcp.Client;
import com.couchbase.client.dcp.StreamFrom;
import com.couchbase.client.dcp.StreamTo;
import com.couchbase.client.dcp.config.DcpControl;
import com.couchbase.client.dcp.highlevel.Deletion;
import com.couchbase.client.dcp.highlevel.Mutation;
import com.couchbase.client.dcp.highlevel.StreamOffset;
import com.couchbase.client.dcp.message.StreamFlag;
import com.couchbase.client.java.Collection;
import com.couchbase.client.java.kv.GetOptions;
import com.couchbase.client.java.kv.MutateInSpec;
import com.couchbase.client.java.kv.UpsertOptions;
import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.config.Role;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ChangeJson;
import io.twinsite.tools.api.ApiRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The official Java DCP client, over TLS. */
class DcpIT {
    private static final int PARTITION_COUNT = 8;
    private static final int KEY_COUNT = 40;

    @RegisterExtension
    @Order(SdkClients.CLUSTER_ORDER)
    static final TestCluster CLUSTER = new TestCluster("--tls", "--partitions=" + PARTITION_COUNT);

    @RegisterExtension
    static final SdkClients SDK = new SdkClients(CLUSTER);

    @Test
    void streamsEveryKindOfChangeWithSettingsOfKafkaConnector() {
        Collection east = SDK.getCollection("east");
        east.upsert("kind-existing", 1);
        east.upsert("kind-deleted", 1);
        String largeBody = "\"" + "x".repeat(3 << 20) + "\"";

        try (var consumer = createConsumer(builder -> builder.optionalControlParam("change_streams", true)
                .optionalStreamFlags(Set.of(StreamFlag.IGNORE_PURGED_TOMBSTONES))
                .controlParam(DcpControl.Names.ENABLE_EXPIRY_OPCODE, true)
                .xattrs(true)
                .mitigateRollbacks(100, TimeUnit.MILLISECONDS))) {
            consumer.startStreams(StreamFrom.BEGINNING, StreamTo.INFINITY);
            east.remove("kind-deleted");
            east.upsert("kind-expired", 1, UpsertOptions.upsertOptions().expiry(Duration.ofSeconds(1)));
            east.upsert("kind-expiring", 2, UpsertOptions.upsertOptions().expiry(Duration.ofDays(1)));
            long cas = east.mutateIn(
                            "kind-existing",
                            List.of(MutateInSpec.upsert("_import", 7).xattr()))
                    .cas();
            CLUSTER.putDocument("west", "kind-large", largeBody);

            consumer.waitForBodies(
                    "kind-", Map.of("kind-existing", "1", "kind-expiring", "2", "kind-large", largeBody));
            Conditions.waitUntilAsserted(() -> {
                assertThat(consumer.changesByKey.get("kind-existing").getCas()).isEqualTo(cas);
                assertThat(consumer.changesByKey.get("kind-expired"))
                        .matches(change -> change instanceof Deletion deletion && deletion.isDueToExpiration());
            });
            assertThat(consumer.changesByKey.get("kind-existing").getXattrs()).isEqualTo(Map.of("_import", "7"));
            assertThat(((Mutation) consumer.changesByKey.get("kind-expiring")).getExpiry())
                    .isEqualTo(readExpiry(east));
            assertThat(((Deletion) consumer.changesByKey.get("kind-deleted")).isDueToExpiration())
                    .isFalse();
        }
    }

    @Test
    void filtersCollectionsAndAnnouncesNewOnes() {
        try (var all = createConsumer(_ -> {}).startStreams(StreamFrom.NOW, StreamTo.INFINITY)) {
            for (String collection : List.of("yard.trucks", "yard.docks")) {
                CLUSTER.runTwinsite("collection", "create", collection, "--site=west")
                        .assertSuccess();
                CLUSTER.getClient("west")
                        .fetchBytes(ApiRequest.put(ApiPaths.DOCUMENT, "7")
                                .setParameter("collection", collection)
                                .setBody("1"));
            }
            all.waitForBodies("", Map.of("yard.trucks.7", "1", "yard.docks.7", "1"));
        }
        CLUSTER.putDocument("east", "7", "1");

        assertThat(readBodies(builder -> builder.collectionNames("yard.docks"))).containsOnlyKeys("yard.docks.7");
        assertThat(readBodies(builder -> builder.scopeName("yard"))).containsOnlyKeys("yard.docks.7", "yard.trucks.7");
        assertThat(readBodies(builder -> builder.collectionsAware(false)))
                .containsKey("7")
                .doesNotContainKey("yard.docks.7");
        var lines = new ArrayList<ChangeJson>();
        CLUSTER.getClient("east")
                .streamJsonLines(
                        ApiRequest.get(ApiPaths.CHANGES).setParameter("collections", "yard.docks"),
                        ChangeJson.class,
                        lines::add);
        assertThat(lines).extracting(ChangeJson::collection).containsExactly("yard.docks");
    }

    @Test
    void stopsAtWindowOfStalledConsumerAndServesOthers() {
        try (var stalled = createConsumer(_ -> {}).startStreams(StreamFrom.NOW, StreamTo.INFINITY);
                var other = createConsumer(_ -> {}).startStreams(StreamFrom.NOW, StreamTo.INFINITY)) {
            stalled.setPaused(true);

            Map<String, String> bodies = writeKeys("window-", "1".repeat(DcpConsumer.BUFFER_BYTES / 2));

            other.waitForBodies("window-", bodies);
            // Each of the three connections fills its window with two documents.
            assertThat(stalled.getBodies("window-")).hasSizeLessThanOrEqualTo(6);
            stalled.setPaused(false);
            stalled.waitForBodies("window-", bodies);
        }
    }

    @Test
    void missesNothingThroughKillAndHandoverAndRollsBackAfterRebuild() {
        Map<Integer, StreamOffset> offsets;
        try (var consumer = createConsumer(_ -> {}).startStreams(StreamFrom.NOW, StreamTo.INFINITY)) {
            consumer.waitForBodies("fault-", writeKeys("fault-", "1"));
            CLUSTER.getNode("east-1").kill();
            consumer.waitForBodies("fault-", writeKeys("fault-", "2"));
            CLUSTER.startNodes("east-1");
            CLUSTER.waitUntilHealthy();
            CLUSTER.getNode("east-2").stop();
            consumer.waitForBodies("fault-", writeKeys("fault-", "3"));
            assertThat(consumer.rolledBackPartitions).isEmpty();
            offsets = Map.copyOf(consumer.offsets);
        }
        Map<String, String> offlineBodies = writeKeys("fault-offline-", "4");
        for (String node : List.of("east-1", "east-2", "east-3")) {
            CLUSTER.killAndDeleteRecentChanges(node);
        }
        CLUSTER.startNodes("east-1", "east-2", "east-3");

        try (var consumer = createConsumer(_ -> {}).resumeStreams(offsets)) {
            consumer.waitForBodies("fault-", offlineBodies);
            assertThat(consumer.rolledBackPartitions).isEmpty();

            CLUSTER.runTwinsite("site", "rebuild", "east", "--yes").assertSuccess();

            Conditions.waitUntilAsserted(() -> {
                assertThat(consumer.rolledBackPartitions).hasSize(PARTITION_COUNT);
                assertThat(consumer.getBodies("fault-")).hasSize(2 * KEY_COUNT);
            });
        }
        CLUSTER.waitUntilHealthy();
    }

    private static int readExpiry(Collection collection) {
        var options = GetOptions.getOptions().withExpiry(true);
        return (int) collection
                .get("kind-expiring", options)
                .expiryTime()
                .orElseThrow()
                .getEpochSecond();
    }

    private static DcpConsumer createConsumer(Consumer<Client.Builder> customizer) {
        return new DcpConsumer(CLUSTER, Role.READ_ONLY, customizer);
    }

    private static Map<String, String> readBodies(Consumer<Client.Builder> customizer) {
        try (var consumer = createConsumer(customizer).startStreams(StreamFrom.BEGINNING, StreamTo.NOW)) {
            Conditions.waitUntilAsserted(
                    () -> assertThat(consumer.completedPartitions).hasSize(PARTITION_COUNT));
            return consumer.getBodies("");
        }
    }

    private static Map<String, String> writeKeys(String prefix, String body) {
        var bodies = new HashMap<String, String>();
        IntStream.range(0, KEY_COUNT).forEach(index -> bodies.put(prefix + index, body));
        bodies.keySet().forEach(key -> Conditions.waitUntilAsserted(() -> CLUSTER.putDocument("east", key, body)));
        return bodies;
    }
}
