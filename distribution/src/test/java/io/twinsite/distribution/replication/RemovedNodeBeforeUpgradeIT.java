package io.twinsite.distribution.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.MemberState;
import io.twinsite.protocol.http.SitePlacement;
import io.twinsite.tools.api.ApiRequest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The cut link keeps west at cluster version 2. */
class RemovedNodeBeforeUpgradeIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private static final String SET_VERSION_2 =
            "cd \"$1\" && rm identity.properties.copy && sed -i s/format_version=3/format_version=2/ identity.properties";

    private final SalvageScenario scenario = new SalvageScenario(CLUSTER);

    @Test
    void salvagesRemovedNodeThatReturnsBeforeClusterVersion3() {
        CLUSTER.getLink().cutLink();
        List.of("west-1", "west-2", "west-3").forEach(name -> CLUSTER.killAndEditDisk(name, SET_VERSION_2));
        CLUSTER.startNodes("west-1", "west-2", "west-3");
        scenario.recoverWithoutUnshippedWrite();
        CLUSTER.killAndEditDisk("west-2", "rm -r \"$1\"");
        CLUSTER.startNodes("west-2");
        CLUSTER.runTwinsite("cluster", "add-node", "west-4").assertSuccess();
        CLUSTER.getClient("west").fetchJson(ApiRequest.post(ApiPaths.NODE_REMOVE, "west-1"), SitePlacement.class);
        Conditions.waitUntilAsserted(() -> assertThat(scenario.readState()).isEqualTo(MemberState.REMOVED));

        CLUSTER.startNodes("west-1");

        Conditions.waitUntilAsserted(() -> assertThat(scenario.readState()).isEqualTo(MemberState.LEAVING));
        CLUSTER.getLink().healLink();
        CLUSTER.waitForDocument("east", "unshipped", "1");
        Conditions.waitUntil(
                "west-1 has exited", () -> !CLUSTER.getNode("west-1").isRunning());
    }
}
