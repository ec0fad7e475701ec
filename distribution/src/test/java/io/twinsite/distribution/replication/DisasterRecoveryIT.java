package io.twinsite.distribution.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.CommandResult;
import io.twinsite.distribution.fixture.Commands;
import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.http.Alert;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.SalvagedWriteJson;
import io.twinsite.tools.local.LocalCluster;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class DisasterRecoveryIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private static final List<NodeName> WEST_NODES =
            Stream.of("west-1", "west-2", "west-3").map(NodeName::parse).toList();
    private static final int KEY_COUNT = 40;

    @Test
    void siteRestoredFromOldDisksMergesAfterWritingPastItsOldPosition() {
        writeKeys("west", "shared", "before the copy");
        CLUSTER.assertSitesIdentical();
        restartWest("cp -a \"$1\" \"$1.copy\"");
        writeKeys("west", "forgotten", "from west");
        writeKeys("east", "shared", "from east");
        CLUSTER.assertSitesIdentical();

        CLUSTER.getLink().cutLink();
        restartWest("rm -r \"$1\" && mv \"$1.copy\" \"$1\"");
        CLUSTER.waitForDocument("west", "shared-0", "before the copy");
        List.of("new-a", "new-b", "new-c").forEach(prefix -> writeKeys("west", prefix, "after the restore"));
        CLUSTER.getLink().healLink();

        CLUSTER.assertSitesIdentical();
        assertKeys("west", "forgotten", "from west");
        assertKeys("west", "shared", "from east");
        assertKeys("east", "new-a", "after the restore");
        assertConflictLogIncomplete();
    }

    @Test
    void siteWithEmptyDisksRebuildsItselfAndDiscardsDiskFromBeforeTheWipe() {
        writeKeys("west", "survivor", "1");
        CLUSTER.assertSitesIdentical();

        restartWest("mv \"$1\" \"$1.before-wipe\"");

        CLUSTER.assertSitesIdentical();
        assertKeys("west", "survivor", "1");
        assertConflictLogIncomplete();
        writeKeys("west", "survivor", "2");
        CLUSTER.waitForDocument("east", "survivor-0", "2");

        waitForFullRedundancy();
        CLUSTER.killAndEditDisk("west-1", "rm -r \"$1\" && mv \"$1.before-wipe\" \"$1\"");
        CLUSTER.startNodes("west-1");

        waitForFullRedundancy();
        CLUSTER.assertSitesIdentical();
        assertKeys("west", "survivor", "2");
    }

    @Test
    void twoEmptyDisksBlockTheSiteUntilRecoveryIsConfirmed() {
        waitForFullRedundancy();
        CLUSTER.getNode("west-3").kill();
        writeKeys("west", "missed-by-survivor", "1");
        waitForKeys("east", "missed-by-survivor", "1");

        CLUSTER.killAndEditDisk("west-1", "rm -r \"$1\"");
        CLUSTER.killAndEditDisk("west-2", "rm -r \"$1\"");
        CLUSTER.startNodes("west-1", "west-2", "west-3");

        Conditions.waitUntilAsserted(() -> assertThat(
                        CLUSTER.runTwinsite("cluster", "recover", "--site=west").stderr())
                .contains("16 partitions of west cannot serve", "will be lost"));
        Conditions.waitUntilAsserted(
                () -> assertThat(CLUSTER.runTwinsite("status").stdout())
                        .contains("a majority of the replicas lost their data"));
        CLUSTER.runTwinsite("cluster", "recover", "--site=west", "--yes").assertSuccess();
        waitForFullRedundancy();
        waitForKeys("west", "missed-by-survivor", "1");
        CLUSTER.assertSitesIdentical();
    }

    @Test
    void returningNodeSavesUnshippedWritesThatRecoveryDropped() {
        waitForFullRedundancy();
        CLUSTER.getLink().cutLink();
        CLUSTER.getNode("west-3").kill();
        writeKeys("west", "dropped", "load");
        List.of("west-1", "west-2").forEach(name -> CLUSTER.getNode(name).kill());
        CLUSTER.getLink().healLink();
        CLUSTER.startNodes("west-3");
        Conditions.waitUntilAsserted(() -> assertThat(
                        CLUSTER.runTwinsite("cluster", "recover", "--site=west").stderr())
                .contains("16 partitions of west cannot serve"));
        CLUSTER.runTwinsite("cluster", "recover", "--site=west", "--yes", "--single-copy")
                .assertSuccess();

        CLUSTER.startNodes("west-1", "west-2");

        Conditions.waitUntilAsserted(() -> assertThat(CLUSTER.getStatus().alerts())
                .anyMatch(alert -> alert.cause() == Alert.Cause.WRITES_SALVAGED));
        waitForFullRedundancy();
        String directory = CLUSTER.getLocalCluster()
                .getDataDirectory(WEST_NODES.getFirst())
                .toString();
        String lines = Commands.runCommand(
                        Commands.createCommand("sh", "-c", "zcat \"$1\"/salvage/*.ndjson.gz", "sh", directory))
                .assertSuccess()
                .stdout();
        assertThat(lines.lines().map(line -> ApiJson.fromString(line, SalvagedWriteJson.class)))
                .filteredOn(write -> write.key().startsWith("dropped-"))
                .hasSizeGreaterThanOrEqualTo(KEY_COUNT)
                .allSatisfy(write -> assertThat(write.bodyBase64())
                        .asBase64Decoded()
                        .asString(UTF_8)
                        .isEqualTo("load"));
        waitForKeys("east", "dropped", "load");
        CLUSTER.assertSitesIdentical();
    }

    @Test
    void rebuildStatesPossibleLossAndNeedsConfirmationAndRunningStreams() {
        writeKeys("west", "kept", "1");

        CommandResult unconfirmed = CLUSTER.runTwinsite("site", "rebuild", "west");
        assertThat(unconfirmed.exitCode()).isNotZero();
        assertThat(unconfirmed.stderr()).contains("will be lost").doesNotContain("has started");

        CLUSTER.runTwinsite("replication", "pause", "--from=east").assertSuccess();
        assertThat(CLUSTER.runTwinsite("site", "rebuild", "west", "--yes")
                        .assertExitCode(1)
                        .stderr())
                .contains("paused_partition_count=16");
        CLUSTER.runTwinsite("replication", "resume").assertSuccess();

        CLUSTER.runTwinsite("site", "rebuild", "west", "--yes").assertSuccess();
        assertKeys("west", "kept", "1");
        CLUSTER.assertSitesIdentical();
    }

    /** Kills west's nodes, runs {@code script} with each data directory as its argument, and starts them. */
    private static void restartWest(String script) {
        LocalCluster cluster = CLUSTER.getLocalCluster();
        WEST_NODES.forEach(name -> cluster.getNodeProcess(name).kill());
        for (NodeName name : WEST_NODES) {
            Commands.runCommand(Commands.createCommand(
                            "sh",
                            "-c",
                            script,
                            "sh",
                            cluster.getDataDirectory(name).toString()))
                    .assertSuccess();
        }
        cluster.startNodes(WEST_NODES);
    }

    private static void assertConflictLogIncomplete() {
        String expectedNote = "records that west detected before \\S+ may be missing";
        CommandResult export = CLUSTER.runTwinsite("conflicts", "export").assertExitCode(1);
        assertThat(export.stdout()).contains("\"complete\":false");
        assertThat(export.stderr()).containsPattern(expectedNote).doesNotContain("east detected");
        assertThat(CLUSTER.runTwinsite("conflicts", "list", "--site=west")
                        .assertSuccess()
                        .stdout())
                .containsPattern(expectedNote);
    }

    private static void waitForFullRedundancy() {
        WEST_NODES.forEach(name -> CLUSTER.runTwinsite("cluster", "ok-to-stop", name.toString(), "--wait=60s")
                .assertSuccess());
    }

    private static void writeKeys(String site, String prefix, String body) {
        IntStream.range(0, KEY_COUNT)
                .forEach(index ->
                        Conditions.waitUntilAsserted(() -> CLUSTER.putDocument(site, prefix + "-" + index, body)));
    }

    private static void assertKeys(String site, String prefix, String expectedBody) {
        IntStream.range(0, KEY_COUNT)
                .forEach(index -> CLUSTER.assertDocument(site, prefix + "-" + index, expectedBody));
    }

    private static void waitForKeys(String site, String prefix, String expectedBody) {
        IntStream.range(0, KEY_COUNT)
                .forEach(index -> CLUSTER.waitForDocument(site, prefix + "-" + index, expectedBody));
    }
}
