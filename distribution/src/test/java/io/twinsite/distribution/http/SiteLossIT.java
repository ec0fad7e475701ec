package io.twinsite.distribution.http;

import static io.twinsite.distribution.http.ApiAssertions.assertProblem;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ConflictPage;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.protocol.http.SitePlacement;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What clients see of a site whose initial nodes start from empty disks. */
class SiteLossIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private static final List<String> KEYS =
            IntStream.range(0, 64).mapToObj(index -> "pallet-" + index).toList();

    @Test
    void emptiedSiteReportsNoAbsenceBeforeOrAfterLinkReturns() {
        KEYS.forEach(key -> CLUSTER.putDocument("west", key, "original"));
        long timestamp = CLUSTER.putDocument("east", "own", "1").version().timestamp();
        CLUSTER.assertSitesIdentical();
        ApiClient east = CLUSTER.getClient("east");

        CLUSTER.getLink().cutLink();
        wipeNodes("east-1", "east-2", "east-3");
        Conditions.waitUntilAsserted(
                () -> assertThat(CLUSTER.runTwinsite("status", "--site=east").stdout())
                        .containsPattern("partition_waiting \\[east].*partition_count=16"));

        Stream.of(
                        ApiRequest.get(ApiPaths.DOCUMENT, KEYS.getFirst()),
                        createInsert(KEYS.getFirst()),
                        ApiRequest.get(ApiPaths.CHANGES),
                        ApiRequest.get(ApiPaths.VERDICT, "own").setParameter("timestamp", Long.toString(timestamp)))
                .parallel()
                .forEach(request -> assertThat(east.sendRequest(request).statusCode())
                        .as("%s", request)
                        .isEqualTo(ProblemCode.UNAVAILABLE.getHttpStatus()));
        assertThat(assertProblem(
                        east,
                        ApiRequest.get(ApiPaths.CONFLICTS).setParameter("scope", "site"),
                        ProblemCode.UNAVAILABLE))
                .contains("started empty");

        CLUSTER.getLink().healLink();

        KEYS.forEach(key -> CLUSTER.assertDocument("east", key, "original"));
        assertProblem(east, createInsert(KEYS.getFirst()), ProblemCode.PRECONDITION_FAILED);
        CLUSTER.assertSitesIdentical();
        assertThat(east.fetchJson(ApiRequest.get(ApiPaths.CONFLICTS), ConflictPage.class)
                        .conflicts())
                .isEmpty();
    }

    @Test
    void emptiedInitialNodesWaitForLostAddedNodeUntilRecoveryIsConfirmed() throws InterruptedException {
        CLUSTER.runTwinsite("cluster", "add-node", "west-4").assertSuccess();
        CLUSTER.waitUntilHealthy();
        CLUSTER.putDocument("east", "copied", "1");
        CLUSTER.getNode("west-4").kill();

        CLUSTER.getLink().cutLink();
        wipeNodes("west-1", "west-2", "west-3");

        // Without the link, nothing tells the empty nodes of west-4, so no waiting time may start a history.
        Thread.sleep(Duration.ofSeconds(8));
        SitePlacement placement =
                CLUSTER.getClient("west").fetchJson(ApiRequest.get(ApiPaths.CLUSTER_NODES), SitePlacement.class);
        CLUSTER.getLink().healLink();
        assertThat(placement.leaderlessCount()).isEqualTo(placement.partitionCount());

        Conditions.waitUntilAsserted(() -> assertThat(
                        CLUSTER.runTwinsite("status", "--site=west").stdout())
                .containsPattern("partition_count=16.*waiting for west-4|waiting for west-4.*partition_count=16"));
        Conditions.waitUntilAsserted(() -> CLUSTER.runTwinsite("cluster", "recover", "--site=west", "--yes")
                .assertSuccess());
        CLUSTER.runTwinsite("cluster", "remove-node", "west-4").assertSuccess();
        CLUSTER.assertDocument("west", "copied", "1");
        CLUSTER.assertSitesIdentical();
    }

    private static ApiRequest createInsert(String key) {
        return ApiRequest.put(ApiPaths.DOCUMENT, key)
                .setHeader("If-None-Match", "*")
                .setBody("inserted");
    }

    private static void wipeNodes(String... names) {
        Stream.of(names).forEach(name -> CLUSTER.killAndEditDisk(name, "rm -r \"$1\""));
        CLUSTER.startNodes(names);
    }
}
