package io.twinsite.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.protocol.config.Member;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.http.MemberState;
import io.twinsite.server.peer.ClusterMembers;
import io.twinsite.shard.peer.NodeId;
import java.time.Duration;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ExitingNodesTest {
    private static final Member MEMBER = new Member(NodeName.parse("east-1"), "host", 1, 2, 3, "rack", null, true);

    @Test
    void listsRemovedNodeOnlyWhileItIsConnected() {
        var connected = new ExitingNodes(_ -> true, Duration.ofDays(1));

        assertThat(connected.listNodes(createTable(MemberState.LEAVING))).isEmpty();
        assertThat(connected.listNodes(createTable(MemberState.REMOVED))).containsExactly(MEMBER);
        assertThat(new ExitingNodes(_ -> false, Duration.ofDays(1)).listNodes(createTable(MemberState.REMOVED)))
                .isEmpty();
    }

    @Test
    void omitsConnectedNodeAfterExitTimeout() {
        assertThat(new ExitingNodes(_ -> true, Duration.ZERO).listNodes(createTable(MemberState.REMOVED)))
                .isEmpty();
    }

    private static SortedMap<NodeId, MemberTable.Entry> createTable(MemberState state) {
        return new TreeMap<>(Map.of(ClusterMembers.toNodeId(MEMBER.name()), new MemberTable.Entry(MEMBER, state, 1)));
    }
}
