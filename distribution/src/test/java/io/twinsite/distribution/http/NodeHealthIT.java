package io.twinsite.distribution.http;

import static io.twinsite.distribution.http.StatusAssertions.waitForAlert;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.http.Alert;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.NodeFaults;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import java.util.List;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class NodeHealthIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    /** A write to a FIFO without a reader blocks, as on a hung disk. */
    private static final String BLOCK_PROBE = "rm -f \"$1/probe\" && mkfifo \"$1/probe\"";

    @Test
    void forwardsRequestsAroundBrokenPathToLeaderThatItNeverHeardOf() {
        CLUSTER.runTwinsite("cluster", "drain", "east-2").assertSuccess();
        setFaults("east-1", new NodeFaults(0, 0, List.of("east-2"), false));
        setFaults("east-2", new NodeFaults(0, 0, List.of("east-1"), false));
        try (var client = connectToNode("east-1")) {
            waitForAlert(CLUSTER, Alert.Cause.PEER_UNREACHABLE, "east-1 has no connection");
            CLUSTER.runTwinsite("cluster", "drain", "east-2", "--undo").assertSuccess();
            Conditions.waitUntil(
                    "east-2 leads",
                    () -> CLUSTER.getStatus().getSite("east").nodes().get(1).leaderCount() > 0);

            for (int index = 0; index < 100; index++) {
                byte[] body = ("dock=" + index).getBytes(UTF_8);
                client.fetchBytes(
                        ApiRequest.put(ApiPaths.DOCUMENT, "pallet-" + index).setBody(body));
                assertThat(client.fetchBytes(ApiRequest.get(ApiPaths.DOCUMENT, "pallet-" + index)))
                        .isEqualTo(body);
            }
        } finally {
            setFaults("east-1", NodeFaults.NONE);
            setFaults("east-2", NodeFaults.NONE);
        }
    }

    @Test
    void refusesInvalidFaults() {
        assertThatThrownBy(() -> setFaults("east-1", new NodeFaults(-1, 0, List.of(), false)))
                .hasMessageContaining("sync_delay_millis=-1");
        assertThatThrownBy(() -> setFaults("east-1", new NodeFaults(0, 0, List.of("east-9"), false)))
                .hasMessageContaining("name=east-9");
    }

    private static void setFaults(String node, NodeFaults faults) {
        try (var client = connectToNode(node)) {
            client.fetchBytes(ApiRequest.put(ApiPaths.NODE_FAULTS).setJsonBody(faults));
        }
    }

    private static ApiClient connectToNode(String node) {
        return ApiClient.forNode(CLUSTER.getClusterFile(), NodeName.parse(node));
    }

    // The disk stays stalled, so this test runs last.
    @Test
    @Order(Integer.MAX_VALUE)
    void namesIdleNodeWithStalledDiskAndRefusesToStopAnother() {
        CLUSTER.killAndEditDisk("east-2", BLOCK_PROBE);
        CLUSTER.startNodes("east-2");

        CLUSTER.runTwinsite("cluster", "ok-to-stop", "east-2", "--wait=60s").assertSuccess();
        Conditions.waitUntilAsserted(
                () -> assertThat(CLUSTER.getStatus().getSite("east").nodes())
                        .allMatch(node -> node.recoveringReplicaCount() == 0));

        waitForAlert(CLUSTER, Alert.Cause.DISK_STALLED, "east-2");
        waitForAlert(CLUSTER, Alert.Cause.NODE_UNHEALTHY, "east-2 is unhealthy (slow_disk)");
        assertThat(CLUSTER.runTwinsite("cluster", "ok-to-stop", "east-1")
                        .assertExitCode(1)
                        .stderr())
                .contains("partition_count=16");
        try (var node = connectToNode("east-2")) {
            assertThat(node.fetchBytes(ApiRequest.get(ApiPaths.METRICS)))
                    .asString(UTF_8)
                    .containsPattern("twinsite_disk_stall_seconds\\{.*} [1-9]")
                    .containsPattern("twinsite_node_unhealthy\\{.*slow_disk.*} 1");
        }
    }
}
