package io.twinsite.tools.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.protocol.http.PartitionList;
import io.twinsite.protocol.http.PartitionSummary;
import io.twinsite.tools.FakeNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SitePagesTest {
    @Test
    void refusesSiteThatListsNoPartition() throws IOException {
        try (var node = new FakeNode(new PartitionList(List.of()))) {
            assertThatThrownBy(() -> new SitePages(node.createClusterFile(), "east", Duration.ZERO).close())
                    .hasMessageContaining("did not report its partitions");
        }
    }

    @Test
    void followsLeaderToAnotherNode() throws IOException {
        try (var first = new FakeNode(listLeader("east-1"));
                var second = new FakeNode(listLeader("east-2"));
                var pages = new SitePages(
                        FakeNode.createClusterFile(List.of(first, second)), "east", Duration.ZERO, Duration.ZERO)) {
            pages.isCursorValid(0, "0");
            assertThat(second.getRequestPaths()).isEmpty();

            first.setResponse(listLeader("east-2"));
            pages.isCursorValid(0, "0");

            assertThat(second.getRequestPaths()).contains("/v1/partitions/0/scan");
        }
    }

    private static PartitionList listLeader(String leader) {
        return new PartitionList(List.of(new PartitionSummary("east", 0, leader, null, 0, 0, 0, 0, 0, false)));
    }
}
