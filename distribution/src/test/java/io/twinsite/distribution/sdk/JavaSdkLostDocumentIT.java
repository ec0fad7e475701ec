package io.twinsite.distribution.sdk;

import static com.couchbase.client.java.kv.GetOptions.getOptions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.couchbase.client.core.error.CouchbaseException;
import com.couchbase.client.java.Collection;
import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.SegmentFiles;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.tools.api.ApiRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class JavaSdkLostDocumentIT {
    @RegisterExtension
    @Order(SdkClients.CLUSTER_ORDER)
    static final TestCluster CLUSTER = new TestCluster();

    @RegisterExtension
    static final SdkClients SDK = new SdkClients(CLUSTER);

    private static final String LOST_KEY = "photo-1";
    private static final String LOST_BODY = "{\"load\":\"body without a copy\"}";
    private static final List<String> ALL_NODES = List.of("east-1", "east-2", "east-3", "west-1", "west-2", "west-3");

    /** Enough that every node leads some of them. */
    private static final int KEY_COUNT = 60;

    @Test
    void failsReadOfLostDocumentWithoutCancelingOtherRequests() {
        damageAllCopies();
        Collection east = SDK.getCollection("east");
        List<String> keys = IntStream.range(0, KEY_COUNT)
                .mapToObj(index -> "pallet-" + index)
                .toList();
        keys.forEach(key -> east.upsert(key, 0));
        List<Long> tokens = keys.stream()
                .map(key -> east.getAndLock(key, Duration.ofSeconds(30)).cas())
                .toList();
        var upserts = keys.stream().map(key -> east.async().upsert(key, 1)).toList();

        assertThatThrownBy(() -> east.get(LOST_KEY, getOptions().timeout(Duration.ofSeconds(10))))
                .isExactlyInstanceOf(CouchbaseException.class)
                .hasMessageContaining("DATA_LOST");

        assertThat(upserts).noneMatch(CompletableFuture::isDone);
        IntStream.range(0, KEY_COUNT).forEach(index -> east.unlock(keys.get(index), tokens.get(index)));
        upserts.forEach(CompletableFuture::join);
        assertThat(keys).allMatch(key -> east.get(key).contentAs(Integer.class) == 1);
    }

    private static void damageAllCopies() {
        CLUSTER.putDocument("east", LOST_KEY, LOST_BODY);
        var segments = new SegmentFiles(CLUSTER);
        segments.waitForFlush("east", ALL_NODES);
        ALL_NODES.forEach(node -> CLUSTER.getNode(node).kill());
        ALL_NODES.forEach(node -> segments.flipBit(node, LOST_BODY));
        CLUSTER.startNodes(ALL_NODES.toArray(String[]::new));
        Conditions.waitUntilAsserted(() -> assertThat(CLUSTER.getClient("east")
                        .sendRequest(ApiRequest.get(ApiPaths.DOCUMENT, LOST_KEY))
                        .body())
                .asString()
                .contains("data_lost"));
    }
}
