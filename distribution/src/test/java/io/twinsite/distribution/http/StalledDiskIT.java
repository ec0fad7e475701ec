package io.twinsite.distribution.http;

import static io.twinsite.distribution.http.StatusAssertions.waitForAlert;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.http.Alert;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class StalledDiskIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    /** A write to a FIFO without a reader blocks, as on a hung disk. */
    private static final String BLOCK_PROBE = "rm -f \"$1/probe\" && mkfifo \"$1/probe\"";

    @Test
    void namesIdleNodeWithStalledDiskAndRefusesToStopAnother() {
        CLUSTER.killAndEditDisk("east-2", BLOCK_PROBE);
        CLUSTER.startNodes("east-2");

        CLUSTER.runTwinsite("cluster", "ok-to-stop", "east-2", "--wait=60s").assertSuccess();
        Conditions.waitUntilAsserted(
                () -> assertThat(CLUSTER.getStatus().getSite("east").nodes())
                        .allMatch(node -> node.recoveringReplicaCount() == 0));

        waitForAlert(CLUSTER, Alert.Cause.DISK_STALLED, "east-2");
        assertThat(CLUSTER.runTwinsite("cluster", "ok-to-stop", "east-1")
                        .assertExitCode(1)
                        .stderr())
                .contains("partition_count=16");
        try (var node = ApiClient.forNode(CLUSTER.getClusterFile(), NodeName.parse("east-2"))) {
            assertThat(node.fetchBytes(ApiRequest.get(ApiPaths.METRICS)))
                    .asString(UTF_8)
                    .containsPattern("twinsite_disk_stall_seconds\\{.*} [1-9]");
        }
    }
}
