package io.twinsite.distribution.http;

import static io.twinsite.distribution.fixture.Conditions.waitUntilAsserted;
import static io.twinsite.distribution.http.ApiAssertions.assertProblem;
import static io.twinsite.distribution.http.ApiAssertions.fetchLines;
import static io.twinsite.distribution.http.StatusAssertions.waitForAlert;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.SegmentFiles;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.http.Alert;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ChangeJson;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.protocol.http.ScrubStatus;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** What an operator sees and does when every copy of a document at a site is damaged. */
class LostDocumentIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private static final String DAMAGED_KEY = "key-with-lost-metadata";
    private static final List<String> EAST_NODES = List.of("east-1", "east-2", "east-3");
    private static final List<String> ALL_NODES = List.of("east-1", "east-2", "east-3", "west-1", "west-2", "west-3");

    @Test
    void namesLostKeysUntilTheyAreRepairedReplacedOrAccepted(@TempDir Path backupDirectory) {
        List<String> keys = List.of("repaired", "replaced", "accepted", "restored");
        String backups = backupDirectory.toString();
        CLUSTER.putDocument("east", "restored", "saved");
        CLUSTER.getClient("east")
                .fetchBytes(
                        ApiRequest.put(ApiPaths.ATTRIBUTE, "restored", "dock").setBody("1"));
        CLUSTER.runTwinsite("backup", "create", backups).assertSuccess();
        keys.forEach(key -> CLUSTER.putDocument("east", key, getBody(key)));
        CLUSTER.putDocument("west", DAMAGED_KEY, "{}");
        CLUSTER.assertSitesIdentical();
        var segments = new SegmentFiles(CLUSTER);
        segments.waitForFlush("east", ALL_NODES);
        ALL_NODES.forEach(CLUSTER::killAndDeleteRecentChanges);
        EAST_NODES.forEach(node -> segments.flipBit(node, DAMAGED_KEY));
        for (String key : keys) {
            (key.equals("repaired") ? EAST_NODES : ALL_NODES).forEach(node -> segments.flipBit(node, getBody(key)));
        }
        CLUSTER.getLink().cutLink();
        CLUSTER.startNodes(ALL_NODES.toArray(String[]::new));
        ApiClient east = CLUSTER.getClient("east");

        Stream.concat(keys.stream(), Stream.of(DAMAGED_KEY))
                .forEach(key -> waitUntilAsserted(
                        () -> assertProblem(east, ApiRequest.get(ApiPaths.DOCUMENT, key), ProblemCode.DATA_LOST)));
        waitForAlert(CLUSTER, Alert.Cause.DATA_LOST, "document_count=5");
        assertThat(CLUSTER.runTwinsite("status").stdout()).containsPattern("(?m)^repaired +east/\\d+ +west-");
        assertThat(CLUSTER.runTwinsite("document", "accept-loss", "repaired")
                        .assertExitCode(1)
                        .stderr())
                .contains("may hold an intact copy", "at both sites");

        CLUSTER.getLink().healLink();
        CLUSTER.waitForDocument("east", "repaired", getBody("repaired"));
        assertThat(CLUSTER.runTwinsite("document", "accept-loss", "repaired", "--yes")
                        .assertExitCode(1)
                        .stderr())
                .contains("not lost");
        assertThat(CLUSTER.runTwinsite("verify").stdout())
                .contains("key=replaced", "key=accepted", "key=" + DAMAGED_KEY);
        waitUntilAsserted(() -> assertThat(fetchLines(east, ApiRequest.get(ApiPaths.CHANGES), ChangeJson.class))
                .filteredOn(change -> change.kind() == ChangeJson.Kind.LOST)
                .extracting(ChangeJson::key)
                .containsExactly(DAMAGED_KEY));
        assertThat(CLUSTER.runTwinsite("backup", "create", backups)
                        .assertExitCode(1)
                        .stdout())
                .contains("incomplete", "document_count=4", "restored", DAMAGED_KEY);
        assertThat(CLUSTER.runTwinsite("backup", "restore", backups, "--yes")
                        .assertExitCode(1)
                        .stderr())
                .contains("--allow-incomplete");
        CLUSTER.runTwinsite("backup", "restore", backups, "--backup=1", "--yes").assertSuccess();
        CLUSTER.waitForDocument("west", "restored", "saved");
        CLUSTER.putDocument("east", DAMAGED_KEY, "{}");
        CLUSTER.putDocument("east", "replaced", "{}");
        waitUntilAsserted(() -> CLUSTER.runTwinsite("document", "accept-loss", "accepted", "--yes")
                .assertSuccess());

        CLUSTER.assertSitesIdentical();
        CLUSTER.waitUntilHealthy();
        assertProblem(CLUSTER.getClient("west"), ApiRequest.get(ApiPaths.DOCUMENT, "accepted"), ProblemCode.NOT_FOUND);
        assertThat(east.fetchBytes(ApiRequest.get(ApiPaths.METRICS)))
                .asString(UTF_8)
                .containsPattern("twinsite_repaired_records_total\\{.*} 1.0")
                .containsPattern("twinsite_lost_records\\{.*} 0.0");
    }

    @Test
    void refusesToStopNodeThatMayHoldOnlyIntactCopy() {
        CLUSTER.putDocument("east", "last", getBody("last"));
        CLUSTER.assertSitesIdentical();
        var segments = new SegmentFiles(CLUSTER);
        segments.waitForFlush("east", EAST_NODES);
        EAST_NODES.forEach(node -> CLUSTER.getNode(node).kill());
        CLUSTER.startNodes(EAST_NODES.toArray(String[]::new));
        CLUSTER.runTwinsite("cluster", "ok-to-stop", "east-3", "--wait=60s").assertSuccess();

        // A reachable copy would end the repair before the check.
        CLUSTER.getLink().cutLink();
        CLUSTER.getNode("east-3").kill();
        List.of("east-1", "east-2").forEach(node -> segments.flipBit(node, getBody("last")));
        ApiClient east = CLUSTER.getClient("east");
        waitUntilAsserted(() -> assertProblem(east, ApiRequest.get(ApiPaths.DOCUMENT, "last"), ProblemCode.DATA_LOST));
        var stopCheck = CLUSTER.runTwinsite("cluster", "ok-to-stop", "east-3");
        CLUSTER.startNodes("east-3");
        CLUSTER.getLink().healLink();

        assertThat(stopCheck.assertExitCode(1).stderr()).contains("intact");
        CLUSTER.waitForDocument("east", "last", getBody("last"));
        CLUSTER.runTwinsite("cluster", "ok-to-stop", "east-3", "--wait=60s").assertSuccess();
    }

    @Test
    void reportsCompletedPassOfEveryScrub() {
        waitUntilAsserted(() -> assertThat(CLUSTER.getStatus().getSite("east").nodes())
                .flatMap(node -> node.integrity().scrubs())
                .hasSize(EAST_NODES.size() * ScrubStatus.Target.values().length)
                .allMatch(scrub -> scrub.completedPassCount() > 0));
    }

    private static String getBody(String key) {
        return "{\"load\":\"body of %s\"}".formatted(key);
    }
}
