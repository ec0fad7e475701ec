package io.twinsite.distribution.sdk;

import static org.assertj.core.api.Assertions.assertThat;

import com.couchbase.client.java.Collection;
import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.RecoveryPlan;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.report.Placements;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RecoveryWithSpareIT {
    @RegisterExtension
    @Order(SdkClients.CLUSTER_ORDER)
    static final TestCluster CLUSTER = new TestCluster();

    @RegisterExtension
    static final SdkClients SDK = new SdkClients(CLUSTER);

    @Test
    void recoversEveryPartitionOntoTwoNodesWhileClientStaysConnected() {
        CLUSTER.runTwinsite("cluster", "add-node", "west-4").assertSuccess();
        Collection collection = SDK.getCollection("west");
        CLUSTER.getNode("west-1").kill();
        CLUSTER.getNode("west-2").kill();
        // A partition that had both nodes has one survivor.
        Conditions.waitUntilAsserted(() -> assertThat(CLUSTER.getClient("west")
                        .fetchJson(ApiRequest.get(ApiPaths.CLUSTER_RECOVERY), RecoveryPlan.class)
                        .partitions())
                .isNotEmpty());

        Conditions.waitUntilAsserted(() -> {
            CLUSTER.runTwinsite("cluster", "recover", "--site=west", "--yes").assertSuccess();
            assertThat(Placements.readPlacement(CLUSTER.getClient("west")).leaderlessCount())
                    .isZero();
        });

        for (String name : List.of("west-3", "west-4")) {
            assertThat(Placements.readPlacement(CLUSTER.getClient("west"))
                            .findNode(name)
                            .orElseThrow()
                            .replicaCount())
                    .isEqualTo(16);
        }
        try (var writers = new CheckedWriters(collection)) {
            CLUSTER.startNodes("west-1", "west-2");
            writers.assertNothingLost(CLUSTER);
        }
    }
}
