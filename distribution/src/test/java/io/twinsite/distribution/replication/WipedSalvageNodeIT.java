package io.twinsite.distribution.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.http.Alert;
import io.twinsite.tools.report.Placements;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class WipedSalvageNodeIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    @Test
    void alertsIfDiskWithPendingSalvageFilesIsReplaced() {
        replaceSalvageNodeDiskAndRequireAlert(CLUSTER, "mv \"$1\" \"$1.old\"");
        assertThat(CLUSTER.getLocalCluster()
                        .getDataDirectory(NodeName.parse("west-1"))
                        .resolve("salvage/pending-files-missing.ndjson.gz"))
                .exists();

        CLUSTER.killAndEditDisk("west-1", "cp \"$1.old\"/salvage/*.pending \"$1/salvage\"; rm \"$1\"/salvage/*.gz");
        CLUSTER.startNodes("west-1");
        CLUSTER.waitForDocument("east", "unshipped", "1");
        Conditions.waitUntilAsserted(() -> assertThat(CLUSTER.getStatus().alerts())
                .noneMatch(alert -> alert.cause() == Alert.Cause.WRITES_SALVAGED));
    }

    /** Leaves west-1 with pending salvage files, and the link cut. */
    static void createSalvageNode(TestCluster cluster) {
        new SalvageScenario(cluster).recoverWithoutUnshippedWrite();
        cluster.killAndEditDisk("west-2", "rm -r \"$1\"");
        cluster.startNodes("west-1", "west-2");
        cluster.runTwinsite("cluster", "ok-to-stop", "west-1", "--wait=60s").assertSuccess();
        Conditions.waitUntilAsserted(() -> assertThat(listSalvageNodes(cluster)).containsExactly("west-1"));
    }

    static void replaceSalvageNodeDiskAndRequireAlert(TestCluster cluster, String replacementScript) {
        createSalvageNode(cluster);
        cluster.killAndEditDisk("west-1", replacementScript);
        cluster.startNodes("west-1");
        cluster.getLink().healLink();

        Conditions.waitUntilAsserted(() -> assertThat(listSalvageNodes(cluster)).isEmpty());
        Conditions.waitUntilAsserted(() -> assertThat(cluster.getStatus().alerts())
                .map(Alert::cause)
                .as("alerts after the disk's replacement")
                .contains(Alert.Cause.WRITES_SALVAGED));
    }

    private static List<String> listSalvageNodes(TestCluster cluster) {
        return Placements.readPlacement(cluster.getClient("west")).nodesWithPendingSalvage();
    }
}
