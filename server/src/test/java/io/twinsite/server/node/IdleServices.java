package io.twinsite.server.node;

import io.netty.channel.embedded.EmbeddedChannel;
import io.twinsite.model.ClusterVersion;
import io.twinsite.model.Site;
import io.twinsite.protocol.config.Address;
import io.twinsite.protocol.config.Credentials;
import io.twinsite.protocol.config.Member;
import io.twinsite.protocol.config.NodeConfig;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.config.Tuning;
import io.twinsite.server.buffer.NodeMemory;
import io.twinsite.server.peer.ClusterMembers;
import io.twinsite.server.peer.ClusterRpc;
import io.twinsite.server.peer.PeerIdentity;
import io.twinsite.server.security.Authenticator;
import io.twinsite.server.shard.ShardGroup;
import io.twinsite.shard.routing.LeaderDirectory;
import java.nio.file.Path;
import java.util.List;

/** A fixture for tests of the front ends. */
public final class IdleServices {
    private IdleServices() {}

    /** Returns the services of a node that has no shards, storage or sockets. */
    public static NodeServices createIdleServices() {
        var member = new Member(NodeName.parse("east-1"), Address.LOOPBACK_HOST, 1, 2, 3, "rack-1", null, true);
        var config = new NodeConfig(
                member.name(),
                "test",
                /* bucket= */ null,
                Path.of("unused"),
                member.host(),
                1,
                1,
                null,
                null,
                List.of(member),
                Path.of("unused"),
                null,
                false,
                Tuning.DEFAULTS);
        var credentials = Credentials.generate();
        var identity = PeerIdentity.fromConfig(config, credentials, ClusterVersion.createLatest());
        var members = new ClusterMembers(config.members());
        return new NodeServices(
                config,
                identity.self(),
                new SystemClock("localhost"),
                new Authenticator(credentials),
                members,
                new LeaderDirectory(Site.EAST, 1),
                new ClusterRpc(new EmbeddedChannel().eventLoop(), identity, members),
                null,
                new HealthState(),
                new NodeMemory(Runtime.getRuntime().maxMemory(), 1, 0, () -> 0),
                new ShardGroup(List.of(), 1));
    }
}
