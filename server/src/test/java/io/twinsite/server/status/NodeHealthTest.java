package io.twinsite.server.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Site;
import io.twinsite.protocol.http.Alert;
import io.twinsite.shard.NodeId;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class NodeHealthTest {
    private static final NodeId FIRST_NODE = new NodeId(Site.EAST, 1);
    private static final NodeId SECOND_NODE = new NodeId(Site.EAST, 2);

    @Test
    void reportsDisconnectedPeerOnlyIfItIsRunning() {
        var healthByNode = new TreeMap<NodeId, NodeHealth>();
        healthByNode.put(FIRST_NODE, new NodeHealth(0, List.of(SECOND_NODE)));
        assertThat(NodeHealth.findAlerts(healthByNode)).isEmpty();

        healthByNode.put(SECOND_NODE, new NodeHealth(0, List.of()));

        assertThat(NodeHealth.findAlerts(healthByNode)).singleElement().satisfies(alert -> {
            assertThat(alert.cause()).isEqualTo(Alert.Cause.PEER_UNREACHABLE);
            assertThat(alert.message()).startsWith("east-1").endsWith("first_node=east-2");
        });
    }
}
