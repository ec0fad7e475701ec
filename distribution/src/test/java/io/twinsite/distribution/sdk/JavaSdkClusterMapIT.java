package io.twinsite.distribution.sdk;

import static org.assertj.core.api.Assertions.assertThat;

import com.couchbase.client.core.node.Node;
import com.couchbase.client.core.service.ServiceType;
import com.couchbase.client.java.Cluster;
import com.couchbase.client.java.Collection;
import com.couchbase.client.java.kv.ExistsResult;
import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.config.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import reactor.core.scheduler.Schedulers;

/** The Java SDK routes with a new map at once, but updates its set of nodes later, on its scheduler. */
class JavaSdkClusterMapIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    /** Enough that every partition has one. */
    private static final int KEY_COUNT = 128;

    @Test
    void routesToReturnedNodeBeforeSdkUpdatesItsNodes() {
        var user = CLUSTER.getLocalCluster().getCredentials().getUser(Role.APPLICATION);
        try (var scheduler = Executors.newSingleThreadScheduledExecutor();
                Cluster connection = SdkClients.openConnection(
                        CLUSTER,
                        "east",
                        user,
                        environment -> environment.scheduler(Schedulers.fromExecutorService(scheduler)))) {
            Collection collection =
                    connection.bucket(ClusterFile.DEFAULT_BUCKET).defaultCollection();
            CLUSTER.runTwinsite("node", "stop", "east-1").assertSuccess();
            collection.exists("key");
            // The SDK sends the health check of waitUntilReady to any manager, so a failed node must not be one.
            Conditions.waitUntilAsserted(() -> assertThat(collection.core().nodes())
                    .filteredOn(JavaSdkClusterMapIT::receivesRequests)
                    .hasSize(2));

            var responses = new ArrayList<CompletableFuture<ExistsResult>>();
            var schedulerRelease = new CompletableFuture<Void>();
            scheduler.execute(schedulerRelease::join);
            try {
                CLUSTER.runTwinsite("node", "start", "east-1").assertSuccess();
                CLUSTER.runTwinsite("cluster", "ok-to-stop", "east-2", "--wait=60s")
                        .assertSuccess();
                CLUSTER.runTwinsite("node", "stop", "east-2").assertSuccess();
                Conditions.waitUntilAsserted(() -> {
                    responses.addAll(sendRequests(collection));
                    assertThat(getMappedKvPorts(collection)).containsExactly(getKvPort(0), getKvPort(2));
                });
                responses.addAll(sendRequests(collection));
            } finally {
                schedulerRelease.complete(null);
            }

            assertThat(responses).noneMatch(response -> response.join().exists());
        }
    }

    private static boolean receivesRequests(Node node) {
        return node.serviceEnabled(ServiceType.KV) || node.serviceEnabled(ServiceType.MANAGER);
    }

    private static List<CompletableFuture<ExistsResult>> sendRequests(Collection collection) {
        return IntStream.range(0, KEY_COUNT)
                .mapToObj(index -> collection.async().exists("key-" + index))
                .toList();
    }

    private static List<Integer> getMappedKvPorts(Collection collection) {
        return collection.core().clusterConfig().bucketTopology(ClusterFile.DEFAULT_BUCKET).bucket().nodes().stream()
                .map(node -> node.ports().get(ServiceType.KV))
                .toList();
    }

    private static int getKvPort(int nodeIndex) {
        return CLUSTER.getClusterFile()
                .getSite("east")
                .nodes()
                .get(nodeIndex)
                .kvAddress()
                .port();
    }
}
