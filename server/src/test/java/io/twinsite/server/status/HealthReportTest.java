package io.twinsite.server.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Site;
import io.twinsite.protocol.http.Alert;
import io.twinsite.shard.health.HealthStatus;
import io.twinsite.shard.peer.NodeId;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class HealthReportTest {
    private static final NodeId FIRST_NODE = new NodeId(Site.EAST, 1);
    private static final NodeId SECOND_NODE = new NodeId(Site.EAST, 2);

    @Test
    void reportsDisconnectedPeerOnlyIfItIsRunning() {
        var healthByNode = new TreeMap<NodeId, HealthReport>();
        healthByNode.put(FIRST_NODE, new HealthReport(HealthStatus.INITIAL, List.of(SECOND_NODE)));
        assertThat(HealthReport.findAlerts(healthByNode)).isEmpty();

        healthByNode.put(SECOND_NODE, new HealthReport(HealthStatus.INITIAL, List.of()));

        assertThat(HealthReport.findAlerts(healthByNode)).singleElement().satisfies(alert -> {
            assertThat(alert.cause()).isEqualTo(Alert.Cause.PEER_UNREACHABLE);
            assertThat(alert.message()).startsWith("east-1").endsWith("first_node=east-2");
        });
    }
}
