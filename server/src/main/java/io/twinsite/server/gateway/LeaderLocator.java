package io.twinsite.server.gateway;

import io.twinsite.model.Site;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.peer.RpcException;
import io.twinsite.shard.peer.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the leaders of partitions. A node misses the announcements of a node that it cannot reach, and then also asks a peer. */
final class LeaderLocator {
    private static final Duration TIMEOUT = Duration.ofMillis(500);

    private record Query(Site site, List<Integer> partitions) {}

    private final NodeServices services;
    private final Procedure<Query, int[]> lookup;

    LeaderLocator(NodeServices services) {
        this.services = services;
        this.lookup = new Procedure<>(services, "leaders.lookup", Query.class, int[].class, this::readDirectory);
    }

    /** Groups {@code partitions} by their presumed leader. Every second attempt may use a peer's directory. */
    Map<NodeId, List<Integer>> groupByLeader(Site site, List<Integer> partitions, int attemptIndex) {
        var query = new Query(site, partitions);
        int[] leaderNumbers = attemptIndex % 2 == 0 ? readDirectory(query) : readRelayDirectory(query);
        var partitionsByLeader = new HashMap<NodeId, List<Integer>>();
        for (int index = 0; index < leaderNumbers.length; index++) {
            partitionsByLeader
                    .computeIfAbsent(new NodeId(site, leaderNumbers[index]), _ -> new ArrayList<>())
                    .add(partitions.get(index));
        }
        return partitionsByLeader;
    }

    NodeId findLeader(Site site, int partition, int attemptIndex) {
        return groupByLeader(site, List.of(partition), attemptIndex)
                .keySet()
                .iterator()
                .next();
    }

    private int[] readRelayDirectory(Query query) {
        try {
            return lookup.callNode(
                    services.rpc().getRelay().selectRelay(query.site()).orElse(services.self()), query, TIMEOUT);
        } catch (RpcException _) {
            return readDirectory(query);
        }
    }

    private int[] readDirectory(Query query) {
        return query.partitions().stream()
                .mapToInt(partition -> services.leaders().getLeader(query.site(), partition))
                .toArray();
    }
}
