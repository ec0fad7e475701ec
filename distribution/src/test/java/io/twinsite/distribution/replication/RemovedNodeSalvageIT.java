package io.twinsite.distribution.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.MemberState;
import io.twinsite.protocol.http.SitePlacement;
import io.twinsite.tools.api.ApiRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RemovedNodeSalvageIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private final SalvageScenario scenario = new SalvageScenario(CLUSTER);

    @Test
    void salvagesNodeThatReturnsAfterItsRemovalAndThenExits() {
        scenario.recoverWithoutUnshippedWrite();
        CLUSTER.killAndEditDisk("west-2", "rm -r \"$1\"");
        CLUSTER.startNodes("west-2");
        CLUSTER.getLink().healLink();
        CLUSTER.runTwinsite("cluster", "add-node", "west-4").assertSuccess();
        CLUSTER.getClient("west").fetchJson(ApiRequest.post(ApiPaths.NODE_REMOVE, "west-1"), SitePlacement.class);
        Conditions.waitUntilAsserted(() -> assertThat(scenario.readState()).isEqualTo(MemberState.REMOVED));

        CLUSTER.startNodes("west-1");

        CLUSTER.waitForDocument("east", "unshipped", "1");
        Conditions.waitUntil(
                "west-1 has exited", () -> !CLUSTER.getNode("west-1").isRunning());
    }
}
