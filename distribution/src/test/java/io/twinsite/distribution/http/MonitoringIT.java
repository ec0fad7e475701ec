package io.twinsite.distribution.http;

import static io.twinsite.distribution.http.ApiAssertions.assertProblem;
import static io.twinsite.distribution.http.StatusAssertions.waitForAlert;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinsite.distribution.fixture.Commands;
import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.model.Key;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.config.Role;
import io.twinsite.protocol.http.Alert;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ClockOffset;
import io.twinsite.protocol.http.PartitionSummary;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.protocol.http.SiteStatus;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MonitoringIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private final ApiClient client = ApiClient.forNode(CLUSTER.getClusterFile(), NodeName.parse("east-1"));

    @AfterEach
    void closeClient() {
        client.close();
    }

    @Test
    void namesStalledLinkAndShowsRisingLag() {
        CLUSTER.getLink().cutLink();
        CLUSTER.putDocument("east", "stalled", "{}");

        waitForAlert(CLUSTER, Alert.Cause.LINK_STALLED, "replication to west");
        waitForAlert(CLUSTER, Alert.Cause.SITE_UNREACHABLE, "no node");

        SiteStatus east = CLUSTER.getStatus().sites().getFirst();
        assertThat(east.replication().lagMillis()).isGreaterThan(1000);
        assertThat(east.worstPartitions())
                .extracting(PartitionSummary::partition)
                .containsExactly(Key.of("stalled").getPartition(east.partitionCount()));
        assertThat(client.fetchBytes(ApiRequest.get(ApiPaths.METRICS)))
                .asString(UTF_8)
                .containsPattern("twinsite_replication_stalled_streams\\{.*} [1-9]")
                .contains("process_cpu_seconds_total");
    }

    @Test
    void namesNodesThatBlockedPartitionsAwait() {
        CLUSTER.getNode("east-2").kill();
        CLUSTER.getNode("east-3").kill();

        waitForAlert(CLUSTER, Alert.Cause.PARTITION_BLOCKED, "waiting for east-2, east-3");

        JsonNode east = client.fetchJson(ApiRequest.get(ApiPaths.STATUS), JsonNode.class)
                .at("/sites/0");
        assertThat(List.of("/lock_count", "/replication/drain_seconds", "/nodes/1/disk_free_bytes"))
                .allMatch(pointer -> east.at(pointer).isNull());
        assertThat(CLUSTER.runTwinsite("status").stdout()).containsPattern("east -> west +\\w+ +unknown +unknown");
        assertThat(client.fetchBytes(ApiRequest.get(ApiPaths.METRICS)))
                .asString(UTF_8)
                .containsPattern("twinsite_locks\\{.*} NaN");
        assertProblem(client, ApiRequest.get(ApiPaths.READY), ProblemCode.UNAVAILABLE);
        assertThat(client.sendRequest(ApiRequest.get(ApiPaths.HEALTH)).statusCode())
                .isEqualTo(200);
    }

    @Test
    void restartedSiteIsUnreadyUntilItsInboundBacklogHasArrived() {
        var lagProbe = ApiRequest.get(ApiPaths.READY).setParameter("max_inbound_lag", "3s");
        var startupProbe = ApiRequest.get(ApiPaths.READY)
                .setParameter("max_inbound_lag", "3s")
                .setParameter("startup_only", "true");
        CLUSTER.putDocument("west", "truck", "old load");
        CLUSTER.waitForDocument("east", "truck", "old load");
        CLUSTER.runTwinsite("replication", "pause", "--from=west").assertSuccess();
        List.of("east-1", "east-2", "east-3")
                .forEach(name -> CLUSTER.getNode(name).kill());
        CLUSTER.putDocument("west", "truck", "new load");
        Conditions.waitUntilAsserted(() -> assertThat(
                        CLUSTER.getStatus().sites().getLast().replication().lagMillis())
                .isGreaterThan(3000));

        CLUSTER.startNodes("east-1", "east-2", "east-3");
        CLUSTER.assertDocument("east", "truck", "old load");
        Conditions.waitUntilAsserted(() -> assertThat(assertProblem(client, lagProbe, ProblemCode.UNAVAILABLE))
                .contains("inbound_lag_millis="));
        assertProblem(client, startupProbe, ProblemCode.UNAVAILABLE);
        client.fetchBytes(ApiRequest.get(ApiPaths.READY));

        CLUSTER.runTwinsite("replication", "resume").assertSuccess();
        Conditions.waitUntilAsserted(() -> client.fetchBytes(startupProbe));
        assertThat(CLUSTER.getDocument("east", "truck")).isEqualTo("new load");

        CLUSTER.getLink().cutLink();
        Conditions.waitUntilAsserted(() -> assertProblem(client, lagProbe, ProblemCode.UNAVAILABLE));
        client.fetchBytes(startupProbe);
        client.fetchBytes(ApiRequest.get(ApiPaths.READY));
    }

    @ParameterizedTest
    @CsvSource({"max_inbound_lag, 10ms", "max_inbound_lag, soon", "startup_only, true"})
    void refusesInvalidReadinessParameter(String name, String value) {
        assertThat(assertProblem(
                        client, ApiRequest.get(ApiPaths.READY).setParameter(name, value), ProblemCode.INVALID_REQUEST))
                .contains(name);
    }

    @Test
    void showsClusterVersionOfEveryNode() {
        Conditions.waitUntilAsserted(() -> assertThat(CLUSTER.getStatus().sites())
                .flatMap(SiteStatus::nodes)
                .hasSize(6)
                .allMatch(node -> node.clusterVersion() == 4));
    }

    @Test
    void namesNodeWithSkewedClock() {
        client.fetchBytes(ApiRequest.put(ApiPaths.CLOCK_FAULT).setJsonBody(new ClockOffset(-90_000)));

        waitForAlert(CLUSTER, Alert.Cause.CLOCK_SKEW, "east-1");

        client.fetchBytes(ApiRequest.put(ApiPaths.CLOCK_FAULT).setJsonBody(new ClockOffset(0)));
        CLUSTER.waitUntilHealthy();
    }

    @Test
    void monitorRoleReadsStatusAndMetricsButNoDocuments() {
        ClusterFile cluster = CLUSTER.getClusterFile();
        var user = CLUSTER.getLocalCluster().getCredentials().getUser(Role.MONITOR);
        String url = cluster.sites().getFirst().nodes().getFirst().httpUrl().toString();

        assertThat(List.of(
                        "/metrics", "/v1/status", "/", "/v1/sites", "/v1/documents/a", "/v1/conflicts", "/v1/changes"))
                .map(path -> Commands.runCommand(Commands.createCommand(
                                "curl",
                                "-so/dev/null",
                                "-w%{http_code}",
                                "-u",
                                user.username() + ":" + user.password(),
                                url + path))
                        .stdout())
                .containsExactly("200", "200", "200", "200", "403", "403", "403");
    }
}
