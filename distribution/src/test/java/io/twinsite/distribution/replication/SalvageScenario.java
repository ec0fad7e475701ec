package io.twinsite.distribution.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.MemberState;
import io.twinsite.protocol.http.SitePlacement;
import io.twinsite.tools.api.ApiRequest;
import java.util.List;

/** The steps that leave west-1 with the only copy of a write. */
record SalvageScenario(TestCluster cluster) {
    /** Leaves the link cut, and west-1 and west-2 down with the write of the key {@code unshipped}. */
    void recoverWithoutUnshippedWrite() {
        cluster.runTwinsite("cluster", "ok-to-stop", "west-3", "--wait=60s").assertSuccess();
        cluster.getLink().cutLink();
        cluster.getNode("west-3").kill();
        Conditions.waitUntilAsserted(() -> cluster.putDocument("west", "unshipped", "1"));
        List.of("west-1", "west-2").forEach(name -> cluster.getNode(name).kill());
        cluster.startNodes("west-3");
        Conditions.waitUntilAsserted(() -> assertThat(
                        cluster.runTwinsite("cluster", "recover", "--site=west").stderr())
                .contains("16 partitions of west cannot serve"));
        cluster.runTwinsite("cluster", "recover", "--site=west", "--yes", "--single-copy")
                .assertSuccess();
    }

    MemberState readState() {
        return cluster.getClient("west")
                .fetchJson(ApiRequest.get(ApiPaths.CLUSTER_NODES), SitePlacement.class)
                .findNode("west-1")
                .orElseThrow()
                .state();
    }
}
