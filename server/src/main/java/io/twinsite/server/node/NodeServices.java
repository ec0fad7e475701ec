package io.twinsite.server.node;

import io.netty.handler.ssl.SslContext;
import io.twinsite.protocol.config.NodeConfig;
import io.twinsite.protocol.config.TlsFiles;
import io.twinsite.protocol.tls.TlsContexts;
import io.twinsite.scheduler.MemoryBudget;
import io.twinsite.server.buffer.NodeMemory;
import io.twinsite.server.peer.ClusterMembers;
import io.twinsite.server.peer.ClusterRpc;
import io.twinsite.server.security.Authenticator;
import io.twinsite.server.shard.ShardGroup;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.routing.LeaderDirectory;
import org.jspecify.annotations.Nullable;

/** The parts of a running node that its KV and HTTP front ends use. All are thread-safe. */
public record NodeServices(
        NodeConfig config,
        NodeId self,
        SystemClock clock,
        Authenticator authenticator,
        ClusterMembers members,
        LeaderDirectory leaders,
        ClusterRpc rpc,
        NodeStorage storage,
        HealthState health,
        NodeMemory memory,
        ShardGroup shards) {
    /** Returns the TLS context of the KV and HTTP ports, or null if the node is configured without TLS. */
    public @Nullable SslContext createClientPortTls() {
        TlsFiles tls = config.tls();
        return tls == null ? null : TlsContexts.createServerContext(tls.certificateFile(), tls.keyFile());
    }

    /** See {@link NodeMemory#getPorts}. */
    public MemoryBudget portMemory() {
        return memory.getPorts();
    }
}
