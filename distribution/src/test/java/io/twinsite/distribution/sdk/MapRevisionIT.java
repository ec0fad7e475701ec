package io.twinsite.distribution.sdk;

import static org.assertj.core.api.Assertions.assertThat;

import com.couchbase.client.core.topology.TopologyRevision;
import com.couchbase.client.java.Collection;
import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.config.ClusterFile;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One SDK client stays connected while its site's election counts go back. */
class MapRevisionIT {
    @RegisterExtension
    @Order(SdkClients.CLUSTER_ORDER)
    static final TestCluster CLUSTER = new TestCluster();

    @RegisterExtension
    static final SdkClients SDK = new SdkClients(CLUSTER);

    private static final String[] EAST_NODES = {"east-1", "east-2", "east-3"};

    @Test
    void clientFollowsStartFromEmptyDisksAndRollingRestart() {
        Collection collection = SDK.getCollection("east");
        restartEastNodeByNode();

        TopologyRevision oldRevision = killEastAndEditDisks(collection, "rm -r \"$1\"");
        CLUSTER.startNodes(EAST_NODES);

        waitForNewerMap(collection, oldRevision);
        CLUSTER.assertSitesIdentical();
        try (var writers = new CheckedWriters(collection)) {
            restartEastNodeByNode();
            writers.assertNothingLost(CLUSTER);
        }
    }

    @Test
    void clientFollowsStartFromOldDisksWithoutLink() {
        Collection collection = SDK.getCollection("east");
        killEastAndEditDisks(collection, "cp -a \"$1\" \"$1.copy\"");
        CLUSTER.startNodes(EAST_NODES);
        restartEastNodeByNode();

        CLUSTER.getLink().cutLink();
        TopologyRevision oldRevision = killEastAndEditDisks(collection, "rm -r \"$1\" && mv \"$1.copy\" \"$1\"");
        CLUSTER.startNodes(EAST_NODES);

        waitForNewerMap(collection, oldRevision);
        CLUSTER.getLink().healLink();
        CLUSTER.assertSitesIdentical();
    }

    /** Such a site cannot negotiate a cluster version. */
    @Test
    void clientFollowsStartFromEmptyDisksWithoutLink() {
        Collection collection = SDK.getCollection("east");
        CLUSTER.getLink().cutLink();

        TopologyRevision oldRevision = killEastAndEditDisks(collection, "rm -r \"$1\"");
        CLUSTER.startNodes(EAST_NODES);

        waitForNewerMap(collection, oldRevision);
        CLUSTER.getLink().healLink();
        CLUSTER.assertSitesIdentical();
    }

    /** Returns the revision that the client holds once the site is down. */
    private static TopologyRevision killEastAndEditDisks(Collection collection, String script) {
        Stream.of(EAST_NODES).forEach(name -> CLUSTER.getNode(name).kill());
        Stream.of(EAST_NODES).forEach(name -> CLUSTER.killAndEditDisk(name, script));
        return getRevision(collection);
    }

    private static void restartEastNodeByNode() {
        for (String name : List.of(EAST_NODES)) {
            CLUSTER.runTwinsite("cluster", "ok-to-stop", name, "--wait=60s").assertSuccess();
            CLUSTER.getNode(name).stop();
            CLUSTER.startNodes(name);
        }
    }

    private static void waitForNewerMap(Collection collection, TopologyRevision oldRevision) {
        Conditions.waitUntilAsserted(() -> assertThat(getRevision(collection)).isGreaterThan(oldRevision));
    }

    private static TopologyRevision getRevision(Collection collection) {
        return collection.core().clusterConfig().bucketTopologyRevision(ClusterFile.DEFAULT_BUCKET);
    }
}
