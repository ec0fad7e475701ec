package io.twinsite.distribution.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.http.Alert;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.NodeFaults;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Commands must not report success while a site lacks a node. */
class SafetyChecksIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    @Test
    void stopIsUnsafeBesideFullNode() {
        CLUSTER.runTwinsite("cluster", "ok-to-stop", "west-2", "--wait=60s").assertSuccess();
        try (var client = ApiClient.forNode(CLUSTER.getClusterFile(), NodeName.parse("west-3"))) {
            client.fetchBytes(ApiRequest.put(ApiPaths.NODE_FAULTS).setJsonBody(new NodeFaults(0, 0, List.of(), true)));
            Conditions.waitUntilAsserted(() ->
                    assertThat(CLUSTER.getStatus().alerts()).anyMatch(alert -> alert.cause() == Alert.Cause.DISK_FULL));

            var result = CLUSTER.runTwinsite("cluster", "ok-to-stop", "west-2");

            client.fetchBytes(ApiRequest.put(ApiPaths.NODE_FAULTS).setJsonBody(NodeFaults.NONE));
            assertThat(result.assertExitCode(1).stdout()).contains("not safe");
        }
    }

    @Test
    void verifyIsIncompleteWithFiveReplicas() {
        CLUSTER.getNode("west-3").kill();
        CLUSTER.getNode("west-2").kill();
        CLUSTER.startNodes("west-2");
        Conditions.waitUntilAsserted(() -> assertThat(
                        CLUSTER.runTwinsite("cluster", "recover", "--site=west").stderr())
                .contains("16 partitions of west cannot serve"));
        Conditions.waitUntilAsserted(() -> CLUSTER.runTwinsite("cluster", "recover", "--site=west", "--yes")
                .assertSuccess());

        var result = CLUSTER.runTwinsite("verify", "--timeout=10s", "--json").assertExitCode(1);

        assertThat(result.stdout()).contains("fewer than 3 replicas");
    }

    @Test
    void addNodeFailsWhileUnreachableNodePreventsItsShare() {
        CLUSTER.getNode("east-3").kill();

        assertThat(CLUSTER.runTwinsite("cluster", "add-node", "east-4")
                        .assertExitCode(1)
                        .stderr())
                .contains("unreachable_nodes=[east-3]");

        CLUSTER.startNodes("east-3");
        CLUSTER.waitUntilHealthy();
        CLUSTER.runTwinsite("cluster", "add-node", "east-4").assertSuccess();
    }
}
