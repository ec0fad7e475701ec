package io.twinsite.server.peer;

import io.netty.handler.ssl.SslContext;
import io.twinsite.model.ClusterVersion;
import io.twinsite.protocol.config.Credentials;
import io.twinsite.protocol.config.NodeConfig;
import io.twinsite.protocol.config.TlsFiles;
import io.twinsite.protocol.tls.TlsContexts;
import io.twinsite.shard.NodeId;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * What a node presents to its peers and requires of them.
 *
 * @param clusterSettings the settings that must be equal on all nodes, as text for error messages
 */
public record PeerIdentity(
        NodeId self,
        String clusterSettings,
        int shardCount,
        ClusterVersion clusterVersion,
        byte[] secret,
        @Nullable SslContext serverTls,
        @Nullable SslContext clientTls) {

    public static PeerIdentity fromConfig(NodeConfig config, Credentials credentials, ClusterVersion clusterVersion) {
        TlsFiles tls = config.tls();
        return new PeerIdentity(
                ClusterMembers.toNodeId(config.name()),
                "cluster_id=%s partition_count=%d".formatted(config.clusterId(), config.partitionCount()),
                config.shardCount(),
                clusterVersion,
                credentials.peerSecret().getBytes(StandardCharsets.UTF_8),
                tls == null
                        ? null
                        : TlsContexts.createPeerServerContext(tls.caFile(), tls.certificateFile(), tls.keyFile()),
                tls == null
                        ? null
                        : TlsContexts.createPeerClientContext(tls.caFile(), tls.certificateFile(), tls.keyFile()));
    }
}
