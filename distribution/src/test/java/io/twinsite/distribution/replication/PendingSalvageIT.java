package io.twinsite.distribution.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.MemberState;
import io.twinsite.protocol.http.SitePlacement;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.report.Placements;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A node's salvage files hold the only copy of a write while the link is down. */
class PendingSalvageIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private static final Duration REMOVAL_TIMEOUT = Duration.ofSeconds(30);

    private final SalvageScenario scenario = new SalvageScenario(CLUSTER);

    @Test
    void removesNoNodeWithPendingSalvageFiles() throws IOException, InterruptedException {
        scenario.recoverWithoutUnshippedWrite();
        CLUSTER.startNodes("west-1", "west-2");
        CLUSTER.runTwinsite("cluster", "add-node", "west-4").assertSuccess();

        CLUSTER.getNode("west-1").stop();
        CLUSTER.getClient("west").fetchJson(ApiRequest.post(ApiPaths.NODE_REMOVE, "west-1"), SitePlacement.class);
        assertThat(Placements.describeWaitReasons(Placements.readPlacement(CLUSTER.getClient("west"))))
                .as("reason to wait for a stopped node")
                .contains("salvage files on west-1");
        CLUSTER.startNodes("west-1");
        long deadlineNanos = System.nanoTime() + REMOVAL_TIMEOUT.toNanos();
        while (scenario.readState() != MemberState.REMOVED && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(Duration.ofMillis(200));
        }

        Path directory = CLUSTER.getLocalCluster().getDataDirectory(NodeName.parse("west-1"));
        try (var files = Files.list(directory.resolve("salvage"))) {
            assertThat(files).anyMatch(file -> file.toString().endsWith(".pending"));
        }
        assertThat(scenario.readState())
                .as("state of a node with pending salvage files")
                .isEqualTo(MemberState.LEAVING);
        assertThat(Placements.describeWaitReasons(Placements.readPlacement(CLUSTER.getClient("west"))))
                .contains("salvage files on west-1");

        CLUSTER.getNode("west-1").kill();
        CLUSTER.startNodes("west-1");
        assertThat(scenario.readState()).as("state after the node's restart").isEqualTo(MemberState.LEAVING);

        // The restarted nodes know of no salvage files.
        CLUSTER.getNode("west-1").kill();
        for (String name : List.of("west-2", "west-3", "west-4")) {
            CLUSTER.getNode(name).kill();
        }
        CLUSTER.startNodes("west-2", "west-3", "west-4");
        Conditions.waitUntilAsserted(() -> assertThat(scenario.readState()).isEqualTo(MemberState.REMOVED));
        CLUSTER.startNodes("west-1");
        Conditions.waitUntilAsserted(() -> assertThat(scenario.readState()).isEqualTo(MemberState.LEAVING));

        CLUSTER.getLink().healLink();
        Conditions.waitUntilAsserted(() -> assertThat(scenario.readState()).isEqualTo(MemberState.REMOVED));
        CLUSTER.waitForDocument("east", "unshipped", "1");
    }
}
