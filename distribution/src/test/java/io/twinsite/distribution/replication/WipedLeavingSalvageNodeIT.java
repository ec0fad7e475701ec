package io.twinsite.distribution.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.http.Alert;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.SitePlacement;
import io.twinsite.tools.api.ApiRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class WipedLeavingSalvageNodeIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    @Test
    void alertsIfNodeWithPendingSalvageFilesIsWipedDuringItsRemoval() {
        WipedSalvageNodeIT.createSalvageNode(CLUSTER);
        CLUSTER.runTwinsite("cluster", "add-node", "west-4").assertSuccess();
        CLUSTER.killAndEditDisk("west-1", "rm -r \"$1\"");
        CLUSTER.getClient("west").fetchJson(ApiRequest.post(ApiPaths.NODE_REMOVE, "west-1"), SitePlacement.class);
        CLUSTER.getLink().healLink();

        CLUSTER.startNodes("west-1");
        Conditions.waitUntil(
                "west-1 has exited", () -> !CLUSTER.getNode("west-1").isRunning());

        assertThat(CLUSTER.getStatus().alerts())
                .map(Alert::cause)
                .as("alerts after the removal")
                .contains(Alert.Cause.WRITES_SALVAGED);
    }
}
