package io.twinsite.distribution.sdk;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.config.ConfigFiles;
import io.twinsite.protocol.config.NodeConfig;
import io.twinsite.tools.report.Placements;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RollingRestartIT {
    @RegisterExtension
    @Order(SdkClients.CLUSTER_ORDER)
    static final TestCluster CLUSTER = new TestCluster();

    @RegisterExtension
    static final SdkClients SDK = new SdkClients(CLUSTER);

    @Test
    void failsNoWriteWhileEachNodeOfSiteRestartsWithAnotherShardCount() {
        try (var clients = new HandoverClients(CLUSTER, SDK, "east")) {
            List<Integer> shardCounts = List.of(4, NodeConfig.AUTOMATIC_SHARD_COUNT, 3);
            for (int index = 0; index < shardCounts.size(); index++) {
                String name = "east-" + (index + 1);
                CLUSTER.runTwinsite("cluster", "ok-to-stop", name, "--wait=60s").assertSuccess();
                String nextName = "east-" + ((index + 1) % shardCounts.size() + 1);
                clients.assertQueuedWritesAreAnswered(
                        name,
                        CLUSTER.getNode(name)::stop,
                        () -> CLUSTER.runTwinsite("cluster", "ok-to-stop", nextName)
                                .assertExitCode(1));
                Path configFile = CLUSTER.getLocalCluster().getDirectory().resolve(name, "node.json");
                ConfigFiles.write(configFile, NodeConfig.read(configFile).withShardCount(shardCounts.get(index)));
                CLUSTER.startNodes(name);
            }

            clients.assertEveryOutcomeKnown();
        }
    }

    @Test
    void drainSurvivesRestartAndSecondStopIsRefused() {
        try (var clients = new HandoverClients(CLUSTER, SDK, "west")) {
            clients.assertQueuedWritesAreAnswered(
                    "west-2",
                    () -> CLUSTER.runTwinsite("cluster", "drain", "west-2").assertSuccess());
            clients.assertEveryOutcomeKnown();
        }
        CLUSTER.getNode("west-2").kill();

        assertThat(CLUSTER.runTwinsite("cluster", "ok-to-stop", "west-3")
                        .assertExitCode(1)
                        .stderr())
                .contains("partition_count=16");
        CLUSTER.startNodes("west-2");
        CLUSTER.waitUntilHealthy();
        assertThat(CLUSTER.runTwinsite("cluster", "nodes").assertSuccess().stdout())
                .containsPattern("west-2 +rack-2 +drained +yes +16 +0");

        CLUSTER.runTwinsite("cluster", "drain", "west-2", "--undo").assertSuccess();
        Conditions.waitUntilAsserted(() -> assertThat(
                        Placements.readPlacement(CLUSTER.getClient("west")).nodes())
                .allMatch(node -> node.leaderCount() >= 5));
    }
}
