package io.twinsite.distribution.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.SegmentFiles;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.config.NodeName;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RecordDamageIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private static final List<String> NODES = List.of("east-1", "east-2", "east-3");
    private static final int DOCUMENT_COUNT = 60;

    /** Each document loses its body or its metadata on one node. The writes exist only at east. */
    @Test
    void keepsUnshippedWritesWithFlippedBitsOnEveryNode() {
        CLUSTER.runTwinsite("link", "cut").assertSuccess();
        IntStream.range(0, DOCUMENT_COUNT).forEach(index -> CLUSTER.putDocument("east", getKey(index), getBody(index)));
        var segments = new SegmentFiles(CLUSTER);
        segments.waitForFlush("east", NODES);
        NODES.forEach(node -> CLUSTER.getNode(node).kill());
        for (int index = 0; index < DOCUMENT_COUNT; index++) {
            segments.flipBit(NODES.get(index % NODES.size()), index % 2 == 0 ? getKey(index) : getBody(index));
        }

        CLUSTER.startNodes(NODES.toArray(String[]::new));

        IntStream.range(0, DOCUMENT_COUNT)
                .forEach(index -> CLUSTER.assertDocument("east", getKey(index), getBody(index)));
        CLUSTER.runTwinsite("link", "heal").assertSuccess();
        CLUSTER.assertSitesIdentical();
        assertThat(NODES).noneMatch(node -> Files.exists(getDirectory(node).resolve("quarantine")));
    }

    private static Path getDirectory(String node) {
        return CLUSTER.getLocalCluster().getDataDirectory(NodeName.parse(node));
    }

    private static String getKey(int index) {
        return "pallet-%03d".formatted(index);
    }

    private static String getBody(int index) {
        return "{\"load\":\"crate-%03d\"}".formatted(index);
    }
}
