package io.twinsite.server.kv;

import static io.twinsite.server.node.IdleServices.createIdleServices;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ShardId;
import io.twinsite.protocol.config.Member;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.kv.ClusterMap;
import io.twinsite.server.node.NodeServices;
import io.twinsite.shard.peer.PeerShards;
import io.twinsite.shard.routing.LeaderAnnouncer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Both SDKs request new maps only from the KV ports of their current map, and never return to their seed nodes. */
class NodeBackendTest {
    private final NodeServices services = createIdleServices();

    @Test
    void listsKvPortOfRunningNodeThatLeadsNothing() {
        var peerShards = new PeerShards(ShardId.SINGLE, (_, _, _, _, _) -> {});
        var announcer = new LeaderAnnouncer(services.self(), services.clock(), peerShards, services.leaders());
        announcer.recordLeader(0, 3, 1);
        announcer.tick();

        assertThat(listKvHostsInMapOfFirstNode()).as("hosts with a KV port").containsExactly("east-1", "east-3");
    }

    @Test
    void listsKvPortOfAnotherNodeWhileIsolated() {
        assertThat(listKvHostsInMapOfFirstNode()).as("hosts with a KV port").containsAnyOf("east-2", "east-3");
    }

    private List<String> listKvHostsInMapOfFirstNode() {
        services.members()
                .replaceMembers(
                        Stream.of("east-1", "east-2", "east-3")
                                .map(name -> new Member(NodeName.parse(name), name, 1, 2, 3, name, null, true))
                                .toList(),
                        List.of());
        byte[] config = new NodeBackend(services, null, null, null, List.of())
                .createClusterMap()
                .encodeBucketConfig("shipments");
        return ClusterMap.parseJson(config).nodes().stream()
                .map(ClusterMap.Node::host)
                .toList();
    }
}
