package io.twinsite.tools.scan;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.protocol.http.PartitionList;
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
}
