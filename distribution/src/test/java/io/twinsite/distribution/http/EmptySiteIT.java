package io.twinsite.distribution.http;

import static io.twinsite.distribution.http.ApiAssertions.assertProblem;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.http.Alert;
import io.twinsite.protocol.http.ApiHeaders;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ConflictJson;
import io.twinsite.protocol.http.ConflictPage;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** What an operator sees and does while a site with empty disks cannot reach the other. */
class EmptySiteIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private static final String[] EAST_NODES = {"east-1", "east-2", "east-3"};
    private static final String[] WEST_NODES = {"west-1", "west-2", "west-3"};

    @Test
    void emptySiteServesOnlyAfterConfirmedOverrideAndRecordsWhatItReplaced() {
        CLUSTER.putDocument("east", "replaced", "original");
        CLUSTER.putDocument("east", "untouched", "original");
        CLUSTER.assertSitesIdentical();
        CLUSTER.getLink().cutLink();
        wipeNodes(WEST_NODES);
        CLUSTER.startNodes(WEST_NODES);
        ApiClient west = CLUSTER.getClient("west");

        Conditions.waitUntilAsserted(
                () -> assertThat(CLUSTER.runTwinsite("status", "--site=west").stdout())
                        .containsPattern("partition_waiting \\[west].*partition_count=16")
                        .containsPattern("west +3/3 +0/16"));
        assertThat(CLUSTER.runTwinsite("site", "serve-empty", "west")
                        .assertExitCode(1)
                        .stderr())
                .contains("16 partitions of west wait for east, which does not answer", "as absent");
        assertProblem(
                west,
                ApiRequest.post(ApiPaths.SITE_SERVE_EMPTY).setParameter("site", "east"),
                ProblemCode.INVALID_REQUEST);
        try (var node = ApiClient.forNode(CLUSTER.getClusterFile(), NodeName.parse("west-1"))) {
            assertThat(assertProblem(node, ApiRequest.get(ApiPaths.READY), ProblemCode.UNAVAILABLE))
                    .contains("waiting_replica_count=16");
            assertThat(node.fetchBytes(ApiRequest.get(ApiPaths.METRICS)))
                    .asString(UTF_8)
                    .containsPattern("twinsite_waiting_replicas\\{.*} 16");
        }

        CLUSTER.runTwinsite("site", "serve-empty", "west", "--yes").assertSuccess();

        CLUSTER.putDocument("west", "replaced", "inserted");
        Conditions.waitUntilAsserted(() -> west.fetchBytes(ApiRequest.get(ApiPaths.READY)));
        CLUSTER.getLink().healLink();
        CLUSTER.assertSitesIdentical();
        CLUSTER.assertDocument("west", "untouched", "original");
        CLUSTER.assertDocument("east", "replaced", "inserted");
        assertThat(CLUSTER.runTwinsite("conflicts", "list", "--json")
                        .parseJson(ConflictPage.class)
                        .conflicts())
                .extracting(ConflictJson::key)
                .containsExactly("replaced");
    }

    @Test
    void firstSiteServesAloneAndSecondSiteJoinsWithoutCommand(@TempDir Path backups) {
        ApiClient east = CLUSTER.getClient("east");
        east.fetchBytes(
                ApiRequest.put(ApiPaths.DOCUMENT, "label").setBody("%PDF").setHeader(ApiHeaders.DOCUMENT_FLAGS, "7"));
        east.fetchBytes(ApiRequest.put(ApiPaths.ATTRIBUTE, "label", "carrier").setBody("1"));
        CLUSTER.runTwinsite("backup", "create", backups.toString()).assertSuccess();
        wipeNodes(EAST_NODES);
        wipeNodes(WEST_NODES);
        CLUSTER.startNodes(EAST_NODES);
        StatusAssertions.waitForAlert(CLUSTER, Alert.Cause.PARTITION_WAITING, "partition_count=16");

        CLUSTER.runTwinsite("site", "serve-empty", "east", "--yes").assertSuccess();
        CLUSTER.putDocument("east", "early", "v1");
        CLUSTER.runTwinsite("backup", "restore", backups.toString(), "--yes").assertSuccess();
        assertThat(east.fetchResponse(ApiRequest.get(ApiPaths.DOCUMENT, "label"))
                        .headers()
                        .firstValue(ApiHeaders.DOCUMENT_FLAGS))
                .hasValue("7");
        CLUSTER.startNodes(WEST_NODES);

        CLUSTER.assertDocument("west", "early", "v1");
        CLUSTER.waitUntilHealthy();
        assertThat(CLUSTER.runTwinsite("site", "serve-empty", "west")
                        .assertSuccess()
                        .stdout())
                .contains("No partition of west waits");
        CLUSTER.assertSitesIdentical();
    }

    private static void wipeNodes(String... names) {
        Stream.of(names).forEach(name -> CLUSTER.killAndEditDisk(name, "rm -r \"$1\""));
    }
}
