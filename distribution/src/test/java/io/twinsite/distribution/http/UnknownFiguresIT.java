package io.twinsite.distribution.http;

import static io.twinsite.distribution.http.StatusAssertions.waitForAlert;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.http.Alert;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.VerifyReport;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What the reports say about a site that cannot be reached or has no quorum. */
class UnknownFiguresIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    @Test
    void reportsNothingAboutUnreachableSiteAsZeroOrNone() {
        CLUSTER.getLink().cutLink();
        ApiClient east = CLUSTER.getClient("east");

        JsonNode west =
                east.fetchJson(ApiRequest.get(ApiPaths.STATUS), JsonNode.class).at("/sites/1");

        assertThat(List.of("/serving_partition_count", "/clocks/purges_stopped", "/clocks/future_version_count"))
                .allMatch(pointer -> west.at(pointer).isNull());
        assertThat(CLUSTER.runTwinsite("verify", "--timeout=1s", "--json")
                        .parseJson(VerifyReport.class)
                        .backlogCount())
                .isNull();
        assertThat(CLUSTER.runTwinsite("document", "explain", "key").stdout()).contains("Conflict records: unknown");
    }

    @Test
    void reportsStreamStatesOfSiteWithoutQuorumAsUnknown() {
        CLUSTER.getNode("east-2").kill();
        CLUSTER.getNode("east-3").kill();

        waitForAlert(CLUSTER, Alert.Cause.PARTITION_BLOCKED, "partition_count=16");

        assertThat(CLUSTER.getClient("east").fetchBytes(ApiRequest.get(ApiPaths.METRICS)))
                .asString(UTF_8)
                .containsPattern("twinsite_replication_stalled_streams\\{.*} NaN")
                .containsPattern("twinsite_replication_paused_streams\\{.*} NaN");
        assertThat(CLUSTER.runTwinsite("cluster", "nodes", "--site=east").stdout())
                .containsPattern("east-2 .* unknown");
    }
}
