package io.twinsite.distribution.sdk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.CommandResult;
import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.tools.Polling;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.report.Placements;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class DiskLossIT {
    @RegisterExtension
    @Order(SdkClients.CLUSTER_ORDER)
    static final TestCluster CLUSTER = new TestCluster();

    @RegisterExtension
    static final SdkClients SDK = new SdkClients(CLUSTER);

    private static final int KEY_COUNT = 40;
    private static final String WIPE_DISK = "rm -r \"$1\"";

    @Test
    void oldDiskAndLaggingReplicaDoNotServeUntilCompleteReplicaReturns() {
        CLUSTER.killAndEditDisk("east-2", "cp -a \"$1\" \"$1.copy\"");
        CLUSTER.startNodes("east-2");
        CLUSTER.runTwinsite("cluster", "ok-to-stop", "east-3", "--wait=60s").assertSuccess();
        CLUSTER.getLink().cutLink();
        CLUSTER.getNode("east-3").pause();
        writeKeys("east", "only-on-two");

        CLUSTER.getNode("east-1").kill();
        CLUSTER.killAndEditDisk("east-2", "rm -r \"$1\" && mv \"$1.copy\" \"$1\"");
        CLUSTER.startNodes("east-2");
        CLUSTER.getNode("east-3").resume();

        Conditions.waitUntilAsserted(
                () -> assertThat(CLUSTER.runTwinsite("status").stdout())
                        .contains("cannot trust its disk", "waiting for east-1\n"));
        Conditions.waitUntil(
                "no partition serves",
                () -> Placements.readPlacement(CLUSTER.getClient("east")).leaderlessCount() == 16);
        assertThat(Polling.waitUntil(
                        Duration.ofSeconds(3),
                        () -> Placements.readPlacement(CLUSTER.getClient("east"))
                                        .leaderlessCount()
                                < 16))
                .isFalse();
        CLUSTER.startNodes("east-1");
        waitForKeys("east", "only-on-two");
    }

    @Test
    void recoverStatesPossibleLossAndEndsWithIdenticalSites() {
        CLUSTER.runTwinsite("cluster", "ok-to-stop", "west-3", "--wait=60s").assertSuccess();
        CLUSTER.getNode("west-3").kill();
        writeKeys("west", "missed-by-survivor");
        waitForKeys("east", "missed-by-survivor");
        CLUSTER.killAndEditDisk("west-1", WIPE_DISK);
        CLUSTER.getNode("west-2").kill();
        CLUSTER.startNodes("west-3");

        CommandResult unconfirmed = CLUSTER.runTwinsite("cluster", "recover");
        assertThat(unconfirmed.exitCode()).isNotZero();
        assertThat(unconfirmed.stderr())
                .contains("16 partitions of west cannot serve without west-1,west-2", "will be lost", "single copy");
        assertThat(CLUSTER.runTwinsite("cluster", "recover", "--yes")
                        .assertExitCode(1)
                        .stderr())
                .contains("--single-copy");
        var request = ApiRequest.post(ApiPaths.CLUSTER_RECOVERY).setParameter("lost_nodes", "west-1,west-2");
        assertThat(CLUSTER.getClient("west").sendRequest(request).body())
                .asString(UTF_8)
                .contains("single_copy=true");
        assertThat(Placements.readPlacement(CLUSTER.getClient("west")).leaderlessCount())
                .isEqualTo(16);
        CLUSTER.runTwinsite("cluster", "recover", "--yes", "--single-copy").assertSuccess();

        writeKeys("west", "after-recovery");
        waitForKeys("west", "missed-by-survivor");
        CLUSTER.startNodes("west-1", "west-2");
        CLUSTER.runTwinsite("cluster", "ok-to-stop", "west-3", "--wait=60s").assertSuccess();
        CLUSTER.assertSitesIdentical();
        assertThat(SDK.getCollection("west").get("after-recovery-0").contentAs(Integer.class))
                .isZero();
    }

    private static void writeKeys(String site, String prefix) {
        IntStream.range(0, KEY_COUNT)
                .forEach(index -> Conditions.waitUntilAsserted(
                        () -> CLUSTER.putDocument(site, prefix + "-" + index, Integer.toString(index))));
    }

    private static void waitForKeys(String site, String prefix) {
        IntStream.range(0, KEY_COUNT)
                .forEach(index -> CLUSTER.waitForDocument(site, prefix + "-" + index, Integer.toString(index)));
    }
}
