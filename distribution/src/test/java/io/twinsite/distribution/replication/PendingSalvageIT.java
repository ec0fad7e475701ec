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
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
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
        waitForRemovalOrTimeout();

        Path directory = CLUSTER.getLocalCluster().getDataDirectory(NodeName.parse("west-1"));
        assertThat(findPendingFile(directory)).exists();
        assertThat(scenario.readState())
                .as("state of a node with pending salvage files")
                .isEqualTo(MemberState.LEAVING);
        assertThat(Placements.describeWaitReasons(Placements.readPlacement(CLUSTER.getClient("west"))))
                .contains("salvage files on west-1");

        CLUSTER.getNode("west-1").kill();
        CLUSTER.startNodes("west-1");
        assertThat(scenario.readState()).as("state after the node's restart").isEqualTo(MemberState.LEAVING);

        // Only west-3 and west-4 can remember the files, and west-2 becomes the coordinator.
        CLUSTER.getNode("west-1").kill();
        for (String name : List.of("west-2", "west-3", "west-4")) {
            CLUSTER.getNode(name).kill();
        }
        CLUSTER.killAndEditDisk("west-2", "rm -f \"$1/salvage-holders.json\"");
        CLUSTER.startNodes("west-2", "west-3", "west-4");
        waitForRemovalOrTimeout();
        assertThat(scenario.readState())
                .as("state after the other nodes' restart")
                .isEqualTo(MemberState.LEAVING);
        assertThat(CLUSTER.runTwinsite("cluster", "remove-node", "west-1")
                        .assertExitCode(1)
                        .stderr())
                .contains("may exist nowhere else", "--yes");
        // Without --url, the command would also forbid the node's start.
        String url = "--url="
                + CLUSTER.getClusterFile().getNode(NodeName.parse("west-3")).httpUrl();
        assertThat(CLUSTER.runTwinsite("cluster", "remove-node", "west-1", "--yes", url)
                        .assertSuccess()
                        .stderr())
                .contains("its disk is unchecked");
        Conditions.waitUntilAsserted(() -> assertThat(scenario.readState()).isEqualTo(MemberState.REMOVED));

        Path pendingFile = findPendingFile(directory);
        byte[] intactBytes = Files.readAllBytes(pendingFile);
        Files.write(pendingFile, Arrays.copyOf(intactBytes, intactBytes.length / 2));
        CLUSTER.startNodes("west-1");
        Conditions.waitUntilAsserted(() -> assertThat(scenario.readState()).isEqualTo(MemberState.LEAVING));

        CLUSTER.getLink().healLink();
        Conditions.waitUntilAsserted(
                () -> assertThat(Placements.describeWaitReasons(Placements.readPlacement(CLUSTER.getClient("west"))))
                        .contains("Cannot read west-1:" + pendingFile));
        Files.move(Files.write(directory.resolve("intact"), intactBytes), pendingFile, StandardCopyOption.ATOMIC_MOVE);
        Conditions.waitUntilAsserted(() -> assertThat(scenario.readState()).isEqualTo(MemberState.REMOVED));
        CLUSTER.waitForDocument("east", "unshipped", "1");
    }

    private void waitForRemovalOrTimeout() throws InterruptedException {
        long deadlineNanos = System.nanoTime() + REMOVAL_TIMEOUT.toNanos();
        while (scenario.readState() != MemberState.REMOVED && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(Duration.ofMillis(200));
        }
    }

    private static Path findPendingFile(Path dataDirectory) throws IOException {
        try (var files = Files.list(dataDirectory.resolve("salvage"))) {
            return files.filter(file -> file.toString().endsWith(".pending"))
                    .findFirst()
                    .orElseThrow();
        }
    }
}
