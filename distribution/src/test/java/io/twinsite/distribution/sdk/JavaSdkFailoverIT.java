package io.twinsite.distribution.sdk;

import static com.couchbase.client.java.kv.ReplaceOptions.replaceOptions;
import static org.assertj.core.api.Assertions.assertThat;

import com.couchbase.client.core.error.DurabilityAmbiguousException;
import com.couchbase.client.core.error.RequestCanceledException;
import com.couchbase.client.java.Collection;
import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.config.Role;
import io.twinsite.protocol.kv.KvFrame;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class JavaSdkFailoverIT {
    @RegisterExtension
    @Order(SdkClients.CLUSTER_ORDER)
    static final TestCluster CLUSTER = new TestCluster();

    @RegisterExtension
    static final SdkClients SDK = new SdkClients(CLUSTER);

    /** Enough that every node leads some of them. */
    private static final int KEY_COUNT = 64;

    private final List<String> keys =
            Stream.generate(() -> UUID.randomUUID().toString()).limit(KEY_COUNT).toList();
    private Collection east;

    @BeforeEach
    void createDocuments() {
        east = SDK.getCollection("east");
        writeAllKeys(1);
    }

    @Test
    void reroutesAfterNodeIsKilledAndAfterItReturns() {
        CLUSTER.getNode("east-1").kill();

        assertAllKeys(east, 1);
        writeAllKeys(2);
        // A new client, whose first seed node is down.
        assertAllKeys(SDK.getCollection("east", Role.READ_ONLY), 2);

        CLUSTER.startNodes("east-1");
        CLUSTER.waitUntilHealthy();
        writeAllKeys(3);
        assertAllKeys(east, 3);
    }

    @Test
    void reroutesAroundPausedNode() {
        CLUSTER.getNode("east-2").pause();

        // Concurrent reads reach the surviving nodes too, which answer with the new map.
        var reads = keys.stream().map(key -> east.async().get(key)).toList();

        assertThat(reads).allMatch(read -> read.join().contentAs(Integer.class) == 1);
        writeAllKeys(2);
        assertAllKeys(east, 2);
    }

    @Test
    void acceptsLockTokenAtTheNewLeader() {
        var tokensByKey = new HashMap<String, Long>();
        for (String key : keys) {
            repeatWhileAmbiguous(() -> tokensByKey.put(
                    key, east.getAndLock(key, Duration.ofSeconds(30)).cas()));
        }

        CLUSTER.getNode("east-3").kill();

        assertThat(keys).allMatch(key -> east.exists(key).cas() == KvFrame.LOCKED_CAS);
        tokensByKey.forEach(
                (key, token) -> east.replace(key, 2, replaceOptions().cas(token)));
        assertAllKeys(east, 2);
    }

    private void writeAllKeys(int value) {
        keys.forEach(key -> repeatWhileAmbiguous(() -> east.upsert(key, value)));
    }

    // The SDK does not retry a write that was in flight during a leader change.
    private static void repeatWhileAmbiguous(Runnable request) {
        Conditions.waitUntil("the request has a definite outcome", () -> {
            try {
                request.run();
                return true;
            } catch (DurabilityAmbiguousException | RequestCanceledException _) {
                return false;
            }
        });
    }

    private void assertAllKeys(Collection collection, int expected) {
        assertThat(keys)
                .map(key -> collection.get(key).contentAs(Integer.class))
                .containsOnly(expected);
    }
}
