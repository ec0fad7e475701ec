package io.twinsite.distribution.http;

import static io.twinsite.distribution.fixture.Conditions.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.NodeStatus;
import io.twinsite.tools.api.ApiRequest;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class QuarantineReportIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--set=wal_size=32MiB");

    /** The writes exceed {@code wal_size}, so that the log alone cannot rebuild the engine. */
    @Test
    void showsQuarantineAndCountsReplicasThatNeededSnapshots() {
        byte[] body = new byte[1 << 20];
        new Random(1).nextBytes(body);
        for (int index = 0; index < 96; index++) {
            var request = ApiRequest.put(ApiPaths.DOCUMENT, "large-" + index).setBody(body);
            waitUntilAsserted(() -> CLUSTER.getClient("east").fetchBytes(request));
        }

        CLUSTER.killAndEditDisk("east-2", "cd \"$1\"/current/engine/rocksdb && rm MANIFEST-* parity/MANIFEST-*");
        CLUSTER.startNodes("east-2");

        waitUntilAsserted(() -> assertThat(CLUSTER.getStatus().getSite("east").nodes())
                .filteredOn(node -> node.reachable() && node.integrity().repairedReplicaCount() > 0)
                .map(NodeStatus::name)
                .containsExactly("east-2"));
        CLUSTER.waitUntilHealthy();
        assertThat(CLUSTER.runTwinsite("status").stdout()).containsPattern("(?m)^east-2 .* present ");
    }
}
