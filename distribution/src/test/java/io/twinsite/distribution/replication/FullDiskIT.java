package io.twinsite.distribution.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.SmallVolumes;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.http.Alert;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.NodeStatus;
import io.twinsite.tools.api.ApiRequest;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class FullDiskIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private static final SmallVolumes VOLUMES = new SmallVolumes(CLUSTER);
    private static final String[] EAST_NODES = {"east-1", "east-2", "east-3"};

    /** Half of a volume this small is its reserve. */
    private static final long VOLUME_BYTES = 512L << 20;

    private static final int BODY_BYTES = 256 << 10;

    @BeforeAll
    static void mountVolumes() {
        VOLUMES.mountVolumes(VOLUME_BYTES, EAST_NODES);
        CLUSTER.waitUntilHealthy();
    }

    @AfterEach
    void freeSpace() {
        VOLUMES.setUsableBytes(2 * VOLUME_BYTES, EAST_NODES);
        CLUSTER.waitUntilHealthy();
        CLUSTER.assertSitesIdentical();
    }

    @AfterAll
    static void unmountVolumes() {
        VOLUMES.close();
    }

    @Test
    void refusesOnlyPutsAfterOtherSiteFillsDisks() {
        CLUSTER.putDocument("east", "kept", "1");
        CLUSTER.putDocument("east", "deleted", "2");
        VOLUMES.setUsableBytes(VOLUME_BYTES / 3, EAST_NODES);

        for (int index = 0; index < VOLUME_BYTES * 2 / 3 / BODY_BYTES; index++) {
            byte[] body = new byte[BODY_BYTES];
            new SplittableRandom(index).nextBytes(body);
            CLUSTER.getClient("west")
                    .fetchResponse(
                            ApiRequest.put(ApiPaths.DOCUMENT, "large-" + index).setBody(body));
        }

        waitUntilEastRefusesPuts();
        assertThat(EAST_NODES).allMatch(name -> CLUSTER.getNode(name).isRunning());
        restartEast();
        CLUSTER.assertDocument("east", "kept", "1");
        waitUntilEastRefusesPuts();
        Conditions.waitUntilAsserted(
                () -> CLUSTER.getClient("east").fetchResponse(ApiRequest.delete(ApiPaths.DOCUMENT, "deleted")));
    }

    @Test
    void restartsAndServesReadsWithoutUsableSpace() {
        CLUSTER.putDocument("east", "stored", "1");
        VOLUMES.setUsableBytes(0, EAST_NODES);
        waitUntilEastRefusesPuts();

        restartEast();

        CLUSTER.assertDocument("east", "stored", "1");
    }

    @Test
    void refusesRebuildOfFullSite() {
        VOLUMES.setUsableBytes(0, EAST_NODES);
        waitUntilEastRefusesPuts();

        Conditions.waitUntilAsserted(() -> assertThat(CLUSTER.getClient("east")
                        .sendRequest(ApiRequest.post(ApiPaths.SITE_REBUILD).setParameter("site", "east"))
                        .body())
                .asString()
                .contains("a rebuild needs disk space"));
    }

    @Test
    void refusesNothingWhileOneNodeIsFull() {
        Conditions.waitUntil(
                "east-1 leads partitions", () -> getFirstNodeStatus().leaderCount() > 0);

        VOLUMES.setUsableBytes(0, "east-1");

        Conditions.waitUntilAsserted(() -> {
            assertThat(CLUSTER.getStatus().alerts()).anyMatch(alert -> alert.cause() == Alert.Cause.DISK_FULL);
            assertThat(getFirstNodeStatus())
                    .returns(true, NodeStatus::reachable)
                    .returns(0, NodeStatus::leaderCount);
        });
        for (int index = 0; index < 100; index++) {
            CLUSTER.putDocument("east", "small-" + index, "1");
        }
    }

    private static void waitUntilEastRefusesPuts() {
        Conditions.waitUntilAsserted(() -> assertThat(CLUSTER.getClient("east")
                        .sendRequest(
                                ApiRequest.put(ApiPaths.DOCUMENT, "refused").setBody("1"))
                        .body())
                .asString()
                .contains("disk_full"));
    }

    private static void restartEast() {
        Stream.of(EAST_NODES).forEach(name -> CLUSTER.getNode(name).kill());
        CLUSTER.startNodes(EAST_NODES);
    }

    private static NodeStatus getFirstNodeStatus() {
        return CLUSTER.getStatus().sites().stream()
                .flatMap(site -> site.nodes().stream())
                .filter(node -> node.name().equals("east-1"))
                .findFirst()
                .orElseThrow();
    }
}
