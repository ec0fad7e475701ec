package io.twinsite.distribution.sdk;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.MemberState;
import io.twinsite.protocol.http.SitePlacement;
import io.twinsite.protocol.http.SitePlacement.NodePlacement;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.local.LocalCluster;
import io.twinsite.tools.report.Placements;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Each test changes a different site, so their order does not matter. */
class MembershipIT {
    @RegisterExtension
    @Order(SdkClients.CLUSTER_ORDER)
    static final TestCluster CLUSTER = new TestCluster("--set=dead_node_replacement_delay=5s");

    @RegisterExtension
    static final SdkClients SDK = new SdkClients(CLUSTER);

    @Test
    void addsAndRemovesNodesUnderLoadAndRemembersThemAcrossRestart() {
        assertThat(CLUSTER.runTwinsite("cluster", "remove-node", "east-1")
                        .assertExitCode(1)
                        .stderr())
                .contains("at least 3 racks");

        try (var clients = new HandoverClients(CLUSTER, SDK, "east")) {
            NodePlacement added = changeNode("add-node", "east-4");
            clients.assertQueuedWritesAreAnswered("east-1", () -> removeNodeWithoutSignal("east-1"));
            assertThat(changeNode("remove-node", "east-1").state()).isEqualTo(MemberState.REMOVED);

            assertThat(added.replicaCount()).isBetween(11, 12);
            assertThat(readNode("east-4").replicaCount()).isEqualTo(16);
            clients.assertEveryOutcomeKnown();
        }

        CLUSTER.getLocalCluster().kill();
        CLUSTER.getLocalCluster().start(LocalCluster.DEFAULT_START_TIMEOUT);
        CLUSTER.waitUntilHealthy();
        assertThat(new String(
                        CLUSTER.getClient("west").fetchBytes(ApiRequest.get(ApiPaths.SITES)), StandardCharsets.UTF_8))
                .contains("east-4")
                .doesNotContain("east-1");
        Conditions.waitUntilAsserted(
                () -> assertThat(readNode("east-4").leaderCount()).isBetween(5, 6));
    }

    @Test
    void replacesDeadNodeAndUsesItAgainWhenItReturns() {
        changeNode("add-node", "west-4");

        try (var writers = new CheckedWriters(SDK.getCollection("west"))) {
            CLUSTER.getNode("west-1").kill();

            Conditions.waitUntilAsserted(
                    () -> assertThat(readNode("west-1").replicaCount()).isZero());
            CLUSTER.runTwinsite("cluster", "ok-to-stop", "west-2", "--wait=60s").assertSuccess();
            CLUSTER.startNodes("west-1");
            Conditions.waitUntilAsserted(
                    () -> assertThat(readNode("west-1").leaderCount()).isPositive());
            writers.assertNothingLost(CLUSTER);
        }
    }

    /** As on real hosts, the node has clients for 10 s after its removal, and then exits by itself. */
    private static void removeNodeWithoutSignal(String name) {
        CLUSTER.getClient(NodeName.parse(name).site()).fetchBytes(ApiRequest.post(ApiPaths.NODE_REMOVE, name));
        Conditions.waitUntilAsserted(() -> assertThat(readNode(name).state()).isEqualTo(MemberState.REMOVED));
        Conditions.waitUntil(
                "the removed node exits", () -> !CLUSTER.getNode(name).isRunning());
    }

    private static NodePlacement changeNode(String command, String name) {
        return CLUSTER.runTwinsite("cluster", command, name, "--json")
                .assertSuccess()
                .parseJson(SitePlacement.class)
                .findNode(name)
                .orElseThrow();
    }

    private static NodePlacement readNode(String name) {
        return Placements.readPlacement(CLUSTER.getClient(NodeName.parse(name).site()))
                .findNode(name)
                .orElseThrow();
    }
}
