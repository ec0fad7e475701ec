package io.twinsite.protocol.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterFileTest {
    private static final int NODE_COUNT = 6;
    private static final ClusterFile CLUSTER = new ClusterFile(
            "user",
            "password",
            ClusterFile.DEFAULT_BUCKET,
            null,
            Sites.NAMES.stream().map(ClusterFileTest::createSite).toList());

    @Test
    void spreadsClientsEvenlyOverEachSite() {
        for (String site : Sites.NAMES) {
            assertThat(listFirstNodes(site, 3)).containsExactly(1, 3, 5);
            assertThat(listFirstNodes(site, 12)).containsExactly(1, 1, 2, 2, 3, 3, 4, 4, 5, 5, 6, 6);
        }
    }

    @Test
    void keepsEveryNodeForFailover() {
        assertThat(CLUSTER.rotateNodes(1, 2).getNodes()).containsExactlyInAnyOrderElementsOf(CLUSTER.getNodes());
    }

    private static int[] listFirstNodes(String site, int clientCount) {
        return IntStream.range(0, clientCount)
                .map(index -> CLUSTER.rotateNodes(index, clientCount)
                        .getSite(site)
                        .nodes()
                        .getFirst()
                        .name()
                        .number())
                .toArray();
    }

    private static ClusterFile.SiteEntry createSite(String site) {
        return ClusterFile.SiteEntry.of(
                site,
                IntStream.rangeClosed(1, NODE_COUNT)
                        .mapToObj(number -> new ClusterFile.NodeEntry(
                                new NodeName(site, number),
                                new Address("localhost", 1),
                                URI.create("http://localhost:2"),
                                null))
                        .toList());
    }
}
