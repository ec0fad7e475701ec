package io.twinsite.tools.api;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.http.ConflictFeedLine;
import io.twinsite.protocol.http.Problem;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.protocol.http.SiteList;
import io.twinsite.tools.FakeNode;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    @Timeout(60)
    void waitsForEmptiedSite(boolean hasCursor) throws IOException {
        try (var emptyNode =
                        new FakeNode(new Problem("Conflict", 409, ProblemCode.INVALID_STATE, "cluster version 1"));
                var rebuiltNode = new FakeNode(new ConflictFeedLine("east", 0, "7", null, null))) {
            var clusters = List.of(emptyNode.createClusterFile(), rebuiltNode.createClusterFile())
                    .iterator();
            var cursors = new ConflictCursors(null, false);
            if (hasCursor) {
                cursors.advanceCursor(new ConflictFeedLine("west", 0, "3", null, null));
            }
            var follower = new ConflictFollower(clusters::next, cursors, line -> {
                throw new IllegalStateException("received cursor=" + line.cursor());
            });

            assertThatThrownBy(() -> follower.followSites(List.of("east"))).hasMessage("received cursor=7");
        }
    }

    @Test
    @Timeout(60)
    void stopsAtPermanentRefusal() throws IOException {
        try (var node = new FakeNode(new Problem("Not Found", 404, ProblemCode.NOT_FOUND, "no such path"))) {
            var follower = new ConflictFollower(node::createClusterFile, new ConflictCursors(null, false), _ -> {});

            assertThatThrownBy(() -> follower.followSites(List.of("east"))).hasMessageContaining("no such path");
        }
    }

    @Test
    @Timeout(60)
    void asksOtherSiteOnceItsFirstNodeIsRemoved() throws IOException {
        try (var addedNode = new FakeNode(new ConflictFeedLine("east", 0, "7", null, null));
                var westNode = new FakeNode(
                        new SiteList("west", null, addedNode.createClusterFile().sites()))) {
            ClusterFile east;
            try (var removedNode = new FakeNode("")) {
                east = removedNode.createClusterFile();
            }
            var west = ClusterFile.SiteEntry.of(
                    "west", westNode.createClusterFile().getNodes());
            var clusters = Stream.of(new ClusterFile("", "", east.bucket(), null, List.of(east.getSite("east"), west)))
                    .iterator();
            var follower = new ConflictFollower(
                    () -> {
                        if (!clusters.hasNext()) {
                            throw new IllegalArgumentException("unknown url");
                        }
                        return clusters.next();
                    },
                    new ConflictCursors(null, false),
                    line -> {
                        throw new IllegalStateException("received cursor=" + line.cursor());
                    });

            assertThatThrownBy(() -> follower.followSites(List.of("east"))).hasMessage("received cursor=7");
        }
    }
}
