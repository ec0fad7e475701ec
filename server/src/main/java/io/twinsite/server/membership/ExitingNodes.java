package io.twinsite.server.membership;

import io.twinsite.protocol.config.Member;
import io.twinsite.protocol.http.MemberState;
import io.twinsite.server.gateway.Deadline;
import io.twinsite.shard.peer.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Predicate;

/**
 * The removed nodes whose process still runs. Such a node forwards its HTTP clients' requests until it exits, so it
 * keeps its connections and learns the leaders.
 */
final class ExitingNodes {
    private final Predicate<NodeId> isConnected;
    private final Duration exitTimeout;
    private final Map<NodeId, Deadline> exitDeadlines = new HashMap<>();

    /** {@code exitTimeout} ends the connections of a node that was paused or lost power. */
    ExitingNodes(Predicate<NodeId> isConnected, Duration exitTimeout) {
        this.isConnected = isConnected;
        this.exitTimeout = exitTimeout;
    }

    List<Member> listNodes(SortedMap<NodeId, MemberTable.Entry> entries) {
        var nodes = new ArrayList<Member>();
        entries.forEach((node, entry) -> {
            if (entry.state() != MemberState.REMOVED) {
                exitDeadlines.remove(node);
                return;
            }
            Deadline deadline = exitDeadlines.computeIfAbsent(node, _ -> Deadline.fromNow(exitTimeout));
            if (isConnected.test(node) && !deadline.hasExpired()) {
                nodes.add(entry.member());
            }
        });
        return nodes;
    }
}
