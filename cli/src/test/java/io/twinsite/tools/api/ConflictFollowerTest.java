package io.twinsite.tools.api;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.http.ConflictFeedLine;
import io.twinsite.tools.FakeNode;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ConflictFollowerTest {
    @Test
    @Timeout(60)
    void followsSiteWhoseNodesWereReplaced() throws IOException {
        try (var addedNode = new FakeNode(new ConflictFeedLine("east", 0, "7", null, null))) {
            ClusterFile oldCluster;
            try (var removedNode = new FakeNode("")) {
                oldCluster = removedNode.createClusterFile();
            }
            var clusters = List.of(oldCluster, addedNode.createClusterFile()).iterator();
            var follower = new ConflictFollower(clusters::next, new ConflictCursors(null, false), line -> {
                throw new IllegalStateException("received cursor=" + line.cursor());
            });

            assertThatThrownBy(() -> follower.followSites(List.of("east"))).hasMessage("received cursor=7");
        }
    }
}
